package io.yardmaster.acceptance.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Checks which values the fields and headers of a Stream Load give the columns. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FieldMappingTest {
  private final CoordinatorClient client = TestCluster.getShared().getClient(0);
  private final String database = "mapping_" + UUID.randomUUID().toString().replace("-", "");

  @BeforeAll
  void createTables() {
    client.executeSql("CREATE DATABASE " + database);
    client.executeSql(
        """
        CREATE TABLE %s.parcels (id BIGINT, kg INT, max_kg INT, price DECIMAL(12,2), flag TINYINT,
          note VARCHAR(30), day DATE, seen DATETIME, doc JSON, temp DOUBLE)
        UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1"""
            .formatted(database));
    client.executeSql(
        """
        CREATE TABLE %s.versioned (id INT, status VARCHAR(9), seen DATETIME)
        UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1
        PROPERTIES ('function_column.sequence_col' = 'seen')"""
            .formatted(database));
  }

  @BeforeEach
  void deleteRows() {
    client.executeSql("TRUNCATE TABLE %s.parcels FORCE".formatted(database));
  }

  @ParameterizedTest
  @CsvFileSource(resources = "accepted-loads.txt", delimiterString = " | ", quoteCharacter = '~')
  void storesRows(String headers, String body, String expectedRows) {
    JsonNode reply = sendLoad("parcels", headers, body);

    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
    assertThat(
            client.executeSql("SELECT * FROM %s.parcels ORDER BY id".formatted(database)).stream()
                .map(FieldMappingTest::formatRow)
                .collect(joining(" ; ")))
        .as(headers)
        .isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "refused-loads.txt", delimiterString = " | ", quoteCharacter = '~')
  void namesCauseOfFailure(String table, String headers, String body, String expectedMessage) {
    JsonNode reply = sendLoad(table, headers, body);

    assertThat(reply.path("Status").asText()).as("%s %s", headers, body).isEqualTo("Fail");
    assertThat(reply.path("Message").asText()).contains(expectedMessage);
  }

  @Test
  void bindsDeeplyNestedNullIf() {
    String expression = "kg";
    for (int excluded = 1; excluded <= 30; excluded++) {
      expression = "nullif(%s,'%d')".formatted(expression, excluded);
    }

    storesRows(
        "columns:id,kg,max_kg=" + expression, "1,07 ; 2,31", "id=1 kg=7 ; id=2 kg=31 max_kg=31");
  }

  private JsonNode sendLoad(String table, String headerList, String body) {
    Map<String, String> headers =
        new HashMap<>(
            Splitter.on(" ; ").withKeyValueSeparator(Splitter.on(':').limit(2)).split(headerList));
    headers.putAll(
        body.startsWith("{") ? Map.of("format", "json") : Map.of("column_separator", ","));
    return client.sendStreamLoad(database, table, headers, body.replace(" ; ", "\n"));
  }

  private static String formatRow(Map<String, String> row) {
    return row.entrySet().stream()
        .filter(column -> !column.getValue().equals("NULL"))
        .map(Object::toString)
        .collect(joining(" "));
  }
}
