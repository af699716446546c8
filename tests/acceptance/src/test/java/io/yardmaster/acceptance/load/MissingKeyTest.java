package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Checks loads whose rows lack the nullable key of a UNIQUE table. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MissingKeyTest {
  private static final Map<String, String> CSV_HEADERS = Map.of("format", "csv_with_names");
  private static final Map<String, String> JSON_HEADERS = Map.of("format", "json");
  private static final Map<String, String> JSON_PATH_HEADERS =
      Map.of("format", "json", "jsonpaths", "[\"$.id\",\"$.hub\"]");

  private final CoordinatorClient client = TestCluster.getShared().getClient(0);
  private final String database = "missing_key_" + UUID.randomUUID().toString().replace("-", "");

  @BeforeAll
  void createTable() {
    client.executeSql("CREATE DATABASE " + database);
    client.executeSql(
        "CREATE TABLE %s.parcels (id INT, hub VARCHAR(8)) UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1"
            .formatted(database));
  }

  @AfterAll
  void dropDatabase() {
    client.executeSql("DROP DATABASE %s FORCE".formatted(database));
  }

  @Test
  void refusesSeveralRowsAfterHeaderRowWithoutKey() {
    assertFailure(sendLoad(CSV_HEADERS, "hub\ncork\nmayo\n"), "lacks the key column id");
  }

  @Test
  void refusesKeyThatDiffersFromItsPathInLetterCase() {
    assertFailure(sendLoad(JSON_PATH_HEADERS, "{'ID':1,'hub':'cork'}"), "letter case");
  }

  @Test
  void acceptsNullKeysAndOmittedFields() {
    String rows = "{'id':null,'ID':1}{'hub':'cork','x':1}{'hub':'mayo'}{'id':2,'HUB':'bray'}";

    assertSuccess(sendLoad(JSON_PATH_HEADERS, rows));
    assertSuccess(sendLoad(JSON_HEADERS, "{'hub':'cork','x':1}{'id':null,'x':2}{'hub':'mayo'}"));
    assertSuccess(sendLoad(CSV_HEADERS, "id\n\\N\n\\N\n"));
    assertSuccess(sendLoad(CSV_HEADERS, "hub\ncork\n"));
  }

  @Test
  void refusesRowsWithKeyUnderUnrelatedName() {
    assertFailure(
        sendLoad(JSON_HEADERS, "{'shipment_id':1,'hub':'cork'}{'shipment_id':2,'hub':'mayo'}"),
        "column id");
  }

  @Test
  void refusesRowsThatAllHavePartOfTheKeyUnderUnrelatedName() {
    client.executeSql(
        "CREATE TABLE %s.stops (hub VARCHAR(8), id INT) UNIQUE KEY (hub, id) DISTRIBUTED BY HASH (hub) BUCKETS 1"
            .formatted(database));
    String rows = "{\"hub\":\"cork\",\"stop\":1}{\"hub\":\"cork\",\"stop\":2}";

    assertFailure(client.sendStreamLoad(database, "stops", JSON_HEADERS, rows), "column id");
    assertSuccess(client.sendStreamLoad(database, "stops", JSON_HEADERS, rows + "{\"id\":3}"));
  }

  @Test
  void acceptsRowsThatAllOmitPartOfTheKeyWithPaths() {
    client.executeSql(
        "CREATE TABLE %s.lanes (id INT, hub VARCHAR(8)) UNIQUE KEY (id, hub) DISTRIBUTED BY HASH (id) BUCKETS 1"
            .formatted(database));
    String rows = "{\"id\":1,\"trace\":7}{\"id\":2,\"trace\":8}";

    assertSuccess(client.sendStreamLoad(database, "lanes", JSON_PATH_HEADERS, rows));
  }

  private JsonNode sendLoad(Map<String, String> headers, String body) {
    return client.sendStreamLoad(database, "parcels", headers, body.replace('\'', '"'));
  }

  private static void assertSuccess(JsonNode reply) {
    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
  }

  private static void assertFailure(JsonNode reply, String expectedMessage) {
    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Fail");
    assertThat(reply.path("Message").asText()).contains(expectedMessage);
  }
}
