package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads with curl through one coordinator, and reads the rows through another. */
class StreamLoadTest {
  private static final String COLUMNS =
      "(id INT NOT NULL, hub VARCHAR(6) DEFAULT 'none', weight DECIMAL(6, 2))";
  private static final String BUCKETS = " DISTRIBUTED BY HASH(id) BUCKETS 2";
  private static final String EVENTS = COLUMNS + " DUPLICATE KEY(id)" + BUCKETS;
  private static final String SHIPMENTS = COLUMNS + " UNIQUE KEY(id)" + BUCKETS;

  private final Curl curl = Curl.ofRoot(TestCluster.getShared().getClient(0));
  private final CoordinatorClient reader = TestCluster.getShared().getClient(1);
  private String database;

  @BeforeEach
  void createDatabase(TestInfo test) {
    database = "load_" + Integer.toHexString(test.getDisplayName().hashCode());
    reader.executeSql("CREATE DATABASE " + database);
  }

  @Test
  void retriedLabelChangesNothing() {
    createTable(EVENTS);

    JsonNode first = loadRows("1,Cork,1.5\n2,\\N,", "label:a");
    JsonNode retry = sendLoad("3,Cork,1", "label:a");

    assertThat(first.get("LoadBytes").asInt()).isEqualTo(16);
    assertThat(retry.get("ExistingJobStatus").asText()).isEqualTo("FINISHED");
    assertThat(retry.get("Message").asText())
        .contains("relate to txn [" + first.get("TxnId") + "]");
    assertThat(reader.fetchLoadState(database, "a")).isEqualTo("VISIBLE");
    assertThat(selectRows()).containsExactly("[1, Cork, 1.50]", "[2, NULL, NULL]");
  }

  @Test
  void requestWithoutBodyOrWithTwoLabelsLeavesLabelFree() {
    createTable(EVENTS);

    JsonNode reply =
        curl.fetchJson("/api/" + database + "/t/_stream_load", "-X", "PUT", "-H", "label:a");
    assertFails("Invalid label=b, a", "1,Cork,1", "label:b", "label:a");

    assertThat(reply.get("data").asText()).contains("Content-Length");
    assertThat(reader.fetchLoadState(database, "a")).isEqualTo("UNKNOWN");
  }

  @Test
  void valueThatDoesNotFitFailsLoadAndLeavesLabelFree() {
    createTable(EVENTS);

    assertFails(
        "Line 2: column id of type int cannot hold the value '3000000000'",
        "1,a,1\n3000000000,a,1",
        "label:a");
    assertFails(
        "column hub of type varchar(6) cannot hold the value 'Limerick'",
        "1,Limerick,1",
        "label:a");
    assertFails("column id is NOT NULL", "\\N,a,1", "label:a");
    assertFails(
        "column weight cannot convert the value 'heavy'",
        "1,heavy",
        "columns:id,grams,weight=grams/1000");
    assertFails(
        "cannot convert the value 'soon'", "1,soon", "columns:id,day,weight=year(date(day))");
    assertFails("unknown column wieght", "1,2", "columns:id,grams,wieght=grams");
    assertFails("The header negative is not supported", "1,a,1", "negative:true");
    assertThat(reader.fetchLoadState(database, "a")).isEqualTo("UNKNOWN");

    loadRows("1,a,heavy", "label:a", "strict_mode:false");
    assertThat(selectRows()).containsExactly("[1, a, NULL]");
  }

  @Test
  void mapsSelectsAndFiltersRows() {
    createTable(EVENTS);

    JsonNode reply =
        loadRows(
            "12000,x,1\n9000,y,2\n15000,z,bad",
            "columns:grams, `code`, id, weight = grams / 1000, hub = concat(upper(code), ',')",
            "where:weight > 10",
            "max_filter_ratio:0.5");

    assertThat(
            Stream.of("Total", "Loaded", "Filtered", "Unselected")
                .map(name -> reply.get("Number" + name + "Rows").asInt()))
        .containsExactly(3, 1, 1, 1);
    assertThat(curl.fetchText(reply.get("ErrorURL").asText()))
        .startsWith("Line 3: column id")
        .endsWith("[15000, z, bad]\n");
    assertThat(selectRows()).containsExactly("[1, X,, 12.00]");
  }

  /** The body exceeds the size from which workers convert its blocks. */
  @Test
  void largeLoadKeepsOrderOfRowsAndOfErrors() {
    createTable("(id INT, revision INT) UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 4");
    StringBuilder body = new StringBuilder();
    List<String> expectedErrors = new ArrayList<>();
    for (int line = 1; line <= 1_000_000; line++) {
      if (line % 50_000 == 7 || line % 50_000 == 9) {
        // The conversion rejects the first of these lines, and the reader the second.
        body.append(line % 10 == 7 ? "1,bad\n" : "1\n");
        expectedErrors.add("Line " + line);
      } else {
        body.append(line % 3_000).append(',').append(line).append('\n');
      }
    }

    JsonNode reply = loadRows(body.toString(), "max_filter_ratio:0.1");

    assertThat(curl.fetchText(reply.get("ErrorURL").asText()).lines())
        .map(line -> line.substring(0, line.indexOf(':')))
        .isEqualTo(expectedErrors);
    assertThat(selectRows())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(997_001, 1_000_000)
                .mapToObj(line -> "[%d, %d]".formatted(line % 3_000, line))
                .toList());
  }

  @Test
  void missingJsonKeyTakesDefaultAndNullDoesNot() {
    createTable(EVENTS);

    loadRows("{\"ID\":1}\n{\"id\":2,\"hub\":null}", "format:json", "read_json_by_line:true");

    assertThat(selectRows()).containsExactly("[1, none, NULL]", "[2, NULL, NULL]");
  }

  @Test
  void deletesAndPartiallyUpdatesKeys() {
    createTable(SHIPMENTS);
    loadRows("1,a,1\n2,b,2\n3,c,3\n4,d,4");

    loadRows("1", "columns:id", "merge_type:DELETE");
    loadRows("2,b,2,1\n5,e,5,0", "columns:id,hub,weight,flag", "merge_type:MERGE", "delete:flag=1");
    loadRows("3,c,3,1", "hidden_columns:__DORIS_DELETE_SIGN__");
    loadRows("4,40\n1,10", "columns:id,weight", "partial_columns:true");

    assertThat(selectRows()).containsExactly("[1, none, 10.00]", "[4, d, 40.00]", "[5, e, 5.00]");
  }

  @Test
  void sequenceColumnOrdersVersionsOfKey() {
    createTable(SHIPMENTS + " PROPERTIES('function_column.sequence_type' = 'bigint')");
    String[] headers = {"columns:id,hub,revision", "function_column.sequence_col:revision"};

    loadRows("1,new,9", headers);
    loadRows("1,old,8", headers);

    assertThat(selectRows()).containsExactly("[1, new, NULL]");
    assertFails("lacks the table's sequence column", "1,a,1");
  }

  @Test
  void createsAutomaticPartitionsInLoadsTimeZone() {
    createTable(
        "(id INT, scanned DATETIME NOT NULL) DUPLICATE KEY(id)"
            + " AUTO PARTITION BY RANGE(date_trunc(scanned, 'month')) () DISTRIBUTED BY RANDOM BUCKETS 2");

    loadRows("1,2026-01-31T23:30:00Z\n2,2026/3/5 8:00", "timezone:+02:00");

    assertThat(selectRows())
        .containsExactly("[1, 2026-02-01 01:30:00]", "[2, 2026-03-05 08:00:00]");
    assertFails(
        "belongs to partition 'p20260301000000'", "3,2026-03-01", "partitions:p20260201000000");
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, LoadDatabase.STREAMED_ROW_COUNT})
  void largeLoadTakesEffectWhollyOrNotAtAll(long rowCount) {
    createTable(EVENTS);
    String rows =
        LongStream.range(0, rowCount)
            .mapToObj(id -> id + ",Cork,1\n")
            .collect(Collectors.joining());

    assertFails("Line " + (rowCount + 1), rows + "last,Cork,1", "label:large");
    loadRows(rows, "label:large");

    assertThat(
            reader
                .executeSql("SELECT count(*), sum(id) FROM %s.t".formatted(database))
                .getFirst()
                .values())
        .map(Long::parseLong)
        .containsExactly(rowCount, rowCount * (rowCount - 1) / 2);
  }

  @Test
  void twoPhaseLoadIsVisibleOnlyAfterCommitAndAbortFreesItsLabel() {
    createTable(EVENTS);
    JsonNode abortedId = loadRows("1,a,1", "label:a", "two_phase_commit:true").get("TxnId");
    assertThat(sendLoad("", "label:a", "two_phase_commit:true").get("ExistingJobStatus").asText())
        .isEqualTo("PRECOMMITTED");
    assertThat(finishTransaction("label:a", "abort")).startsWith("Success");
    JsonNode txnId = loadRows("2,b,2", "label:a", "two_phase_commit:true").get("TxnId");
    assertThat(selectRows()).isEmpty();

    assertThat(finishTransaction("txn_id:" + txnId, "commit"))
        .isEqualTo("Success transaction [%s] commit successfully.", txnId);

    assertThat(selectRows()).containsExactly("[2, b, 2.00]");
    assertThat(finishTransaction("txn_id:" + txnId, "commit"))
        .isEqualTo("Success transaction [%s] is already VISIBLE, not pre-committed.", txnId);
    assertThat(finishTransaction("txn_id:" + txnId, "abort"))
        .isEqualTo("Fail transaction [%s] is already VISIBLE, could not abort.", txnId);
    assertThat(finishTransaction("txn_id:" + abortedId, "commit"))
        .startsWith("Fail")
        .contains("is already aborted");
    assertThat(finishTransaction("txn_id:0", "abort")).isEqualTo("Fail transaction [0] not found");
  }

  private void createTable(String definition) {
    reader.executeSql("CREATE TABLE %s.t %s".formatted(database, definition));
  }

  private JsonNode sendLoad(String body, String... headers) {
    return curl.sendPut(
        "/api/%s/t/_stream_load".formatted(database),
        body,
        ObjectArrays.concat("column_separator:,", headers));
  }

  @CanIgnoreReturnValue
  private JsonNode loadRows(String body, String... headers) {
    JsonNode reply = sendLoad(body, headers);
    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
    return reply;
  }

  private void assertFails(String expectedMessage, String body, String... headers) {
    JsonNode reply = sendLoad(body, headers);
    assertThat(reply.get("Message").asText()).contains(expectedMessage);
    assertThat(reply.get("Status").asText()).isEqualTo("Fail");
  }

  private String finishTransaction(String reference, String operation) {
    JsonNode reply =
        Curl.ofRoot(reader)
            .sendPut(
                "/api/%s/_stream_load_2pc".formatted(database),
                "",
                reference,
                "txn_operation:" + operation);
    return reply.get("status").asText() + " " + reply.get("msg").asText();
  }

  private List<String> selectRows() {
    return Lists.transform(
        reader.executeSql("SELECT * FROM %s.t ORDER BY id".formatted(database)),
        row -> row.values().toString());
  }
}
