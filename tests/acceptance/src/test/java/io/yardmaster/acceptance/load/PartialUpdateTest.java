package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.testing.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partial updates that omit a column for which storage nodes have no default. */
class PartialUpdateTest {
  /** Several chunks, so that the load is streamed. */
  private static final int LARGE_ROW_COUNT = 100_000;

  private static final String PARTIAL = "partial_columns:true";

  private LoadDatabase database = new LoadDatabase();

  @ParameterizedTest
  @ValueSource(strings = {"", "PROPERTIES ('function_column.sequence_col' = 'made')"})
  void newKeyGetsTimeOfLoadAndExistingKeyKeepsItsOwn(String properties) {
    createTable(properties);

    database.loadRows("t", "1,b\n2,b\n\\N,b\n2,c", PARTIAL, "columns:id,status", "timezone:+08:00");
    database.loadRows("t", "\\N,d", PARTIAL, "columns:id,status");

    assertThat(database.executeSql("SELECT id, kg, status FROM $db.t WHERE made = '2020-01-01'"))
        .containsExactly("[1, 10, b]");
    assertThat(
            database.executeSql(
                "SELECT id, status FROM $db.t WHERE made > now() + INTERVAL 7 HOUR"))
        .containsExactlyInAnyOrder("[2, c]", "[NULL, d]");
  }

  @Test
  void keyThatIsDeletedAndWrittenInOneLoadIsNew() {
    createTable("");

    database.assertLoadFails(
        "column status",
        "t",
        "1,5,1\n1,6,0",
        PARTIAL,
        "columns:id,kg,gone",
        "merge_type:MERGE",
        "delete:gone=1");
    database.loadRows(
        "t",
        "1,b,1\n1,c,0\n7,c,1",
        PARTIAL,
        "columns:id,status,gone",
        "merge_type:MERGE",
        "delete:gone=1");

    assertThat(database.executeSql("SELECT id, kg, status FROM $db.t WHERE made > '2021-01-01'"))
        .containsExactly("[1, NULL, c]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeOrTwoPhaseLoadCannotRewriteKeyThatItDeleted(boolean twoPhase) {
    createTable("");

    database.assertLoadFails(
        "deletes the key and writes it again",
        "t",
        "1,b,1\n".repeat(twoPhase ? 1 : 2 * LARGE_ROW_COUNT) + "1,c,0",
        PARTIAL,
        "columns:id,status,gone",
        "merge_type:MERGE",
        "delete:gone=1",
        "two_phase_commit:" + twoPhase);

    assertThat(database.executeSql("SELECT * FROM $db.t"))
        .containsExactly("[1, 10, a, 2020-01-01 00:00:00]");
  }

  @Test
  void newKeyWithoutNotNullColumnIsRejected() {
    createTable("");

    database.assertLoadFails("Line 2: the key is new", "t", "1,11\n2,20", PARTIAL, "columns:id,kg");
    JsonNode reply =
        database.loadRows("t", "1,12\n2,20", PARTIAL, "columns:id,kg", "max_filter_ratio:0.5");

    assertThat(reply.get("NumberFilteredRows").asInt()).isEqualTo(1);
    assertThat(database.executeSql("SELECT * FROM $db.t"))
        .containsExactly("[1, 12, a, 2020-01-01 00:00:00]");
  }

  @Test
  void twoPhaseLoadUpdatesOnlyExistingKeys() {
    createTable("");

    database.assertLoadFails(
        "column made", "t", "2,b", PARTIAL, "columns:id,status", "two_phase_commit:true");
    database.loadRows("t", "1,b", PARTIAL, "columns:id,status", "two_phase_commit:true", "label:a");
    database.executeSql("UPDATE $db.t SET made = '2022-01-01' WHERE id = 1");
    database.commitLabel("a");

    assertThat(database.executeSql("SELECT * FROM $db.t"))
        .containsExactly("[1, 10, b, 2022-01-01 00:00:00]");
  }

  @Test
  void largeLoadCreatesAndUpdatesKeys() {
    createTable("");

    for (String status : List.of("b", "c")) {
      setStatusInLargeLoad(status);

      assertThat(
              database.executeSql(
                  "SELECT status, count(made), count(if(made < '2021-01-01', 1, NULL)) FROM $db.t GROUP BY 1"))
          .containsExactly("[%s, %d, 1]".formatted(status, LARGE_ROW_COUNT));
    }
  }

  @Test
  void concurrentUpdatesOfOmittedColumnAreNotLost() {
    createTable("");
    int updateCount = 15;

    CompletableFuture<Void> updates =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 0; index < updateCount; index++) {
                database.executeSql("UPDATE $db.t SET made = made + INTERVAL 1 DAY WHERE id = 1");
              }
            });
    for (int id = 2; id < 2 + updateCount; id++) {
      database.loadRows("t", "1,b\n%d,b".formatted(id), PARTIAL, "columns:id,status");
    }
    updates.join();

    assertThat(database.executeSql("SELECT min(made), count(made) FROM $db.t"))
        .containsExactly("[2020-01-16 00:00:00, 16]");
  }

  @Test
  void outdatedDeletionDoesNotMakeKeyNew() {
    createTable("PROPERTIES ('function_column.sequence_col' = 'kg')");

    database.loadRows(
        "t",
        "1,9,b,1\n1,11,c,0",
        PARTIAL,
        "columns:id,kg,status,gone",
        "merge_type:MERGE",
        "delete:gone=1");

    assertThat(database.executeSql("SELECT * FROM $db.t"))
        .containsExactly("[1, 11, c, 2020-01-01 00:00:00]");
  }

  @Test
  void deletionOfMissingKeyStoresNoSequenceValue() {
    createTable("PROPERTIES ('function_column.sequence_col' = 'made')");

    database.loadRows("t", "2,b", PARTIAL, "columns:id,status", "merge_type:DELETE");
    database.loadRows("t", "2,20,c,2020-01-01");

    assertThat(database.executeSql("SELECT kg FROM $db.t WHERE id = 2")).containsExactly("[20]");
  }

  @Test
  void looksUpCompositeKeysInSeveralPartitions() {
    database.executeSql(
        "CREATE TABLE $db.t (day DATE NOT NULL, hub VARCHAR(9), kg INT, made DATE DEFAULT CURRENT_DATE) UNIQUE KEY(day, hub) AUTO PARTITION BY RANGE (date_trunc(day, 'day')) () DISTRIBUTED BY HASH(hub) BUCKETS 2");
    database.loadRows("t", "2026-01-01,Cork,1,2020-01-01\n2026-01-01,Sligo,2,\\N");

    database.loadRows(
        "t",
        "2026-01-01,Cork,3\n2026-01-01,Sligo,4\n2026-01-02,Cork,5",
        PARTIAL,
        "columns:day,hub,kg");

    assertThat(database.executeSql("SELECT kg, least(year(made), 2021) FROM $db.t ORDER BY kg"))
        .containsExactly("[3, 2020]", "[4, NULL]", "[5, 2021]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeLoadSucceedsOnBusyTable(boolean keysExist) {
    createTable("");
    if (keysExist) {
      setStatusInLargeLoad("b");
    }

    CompletableFuture<Void> largeLoad = CompletableFuture.runAsync(() -> setStatusInLargeLoad("c"));
    while (!largeLoad.isDone()) {
      database.loadRows("t", "0,d", PARTIAL, "columns:id,status");
    }
    largeLoad.join();

    assertThat(database.executeSql("SELECT count(made) FROM $db.t WHERE status = 'c'"))
        .containsExactly("[" + LARGE_ROW_COUNT + "]");
  }

  @Test
  void largeLoadSucceedsOnBusyTableWithoutResultCache() {
    try (TestCluster cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(3)
            .putCoordinatorSetting("query_result_cache_bytes", "0")
            .start()) {
      database = new LoadDatabase(cluster.getClient(0), cluster.getClient(0));

      largeLoadSucceedsOnBusyTable(/* keysExist= */ false);
    }
  }

  @Test
  void largeLoadLosesNoConcurrentChangeOfTimeColumn() {
    createTable("");

    CompletableFuture<JsonNode> largeLoad =
        CompletableFuture.supplyAsync(
            () -> database.sendLoad("t", createLargeBody("b"), PARTIAL, "columns:id,status"));
    int incrementCount = 0;
    while (!largeLoad.isDone()) {
      database.executeSql("UPDATE $db.t SET made = date_add(made, INTERVAL 1 DAY) WHERE id = 1");
      incrementCount++;
    }

    assertThat(database.executeSql("SELECT datediff(made, '2020-01-01') FROM $db.t WHERE id = 1"))
        .as("%s", largeLoad.join())
        .containsExactly("[" + incrementCount + "]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "INSERT INTO $db.t VALUES (0, 5, 'a', '2020-01-01'); Success; 2",
        "UPDATE $db.t SET kg = 11 WHERE id = 1; Success; 1",
        "INSERT INTO $db.t VALUES (2, 5, 'a', '2020-01-01'); Fail; 2",
        "UPDATE $db.t SET made = '2019-01-01' WHERE id = 1; Fail; 0",
        "DELETE FROM $db.t WHERE id = 1; Fail; 0"
      })
  void largeLoadConflictsOnlyWithChangesOfWhatItRead(
      String sql, String expectedStatus, int expectedOldRowCount) {
    createTable("");

    JsonNode reply =
        database.sendLoadAroundStatement(
            sql, "t", createLargeBody("b"), PARTIAL, "columns:id,status");

    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo(expectedStatus);
    assertThat(database.executeSql("SELECT id FROM $db.t WHERE made = '2020-01-01'"))
        .hasSize(expectedOldRowCount);
  }

  /** The partition has too many rows for a range scan, so the load looks its keys up again. */
  @ParameterizedTest
  @CsvSource({"0, Fail", "1, Success", "2, Fail"})
  void largeLoadOfFewKeysConflictsOnlyWithChangesOfThem(int id, String expectedStatus) {
    createTable("");
    setStatusInLargeLoad("b");

    JsonNode reply =
        database.sendLoadAroundStatement(
            "INSERT INTO $db.t VALUES (%d, 5, 'a', '2019-01-01')".formatted(id),
            "t",
            "0,c\n2,c\n".repeat(LARGE_ROW_COUNT / 2),
            PARTIAL,
            "columns:id,status");

    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo(expectedStatus);
    assertThat(database.executeSql("SELECT id FROM $db.t WHERE made = '2019-01-01'"))
        .containsExactly("[" + id + "]");
  }

  @Test
  void largeUpdateConflictsOnlyWithDeletionsOfItsKeys() {
    createTable("");
    setStatusInLargeLoad("b");

    for (int id : List.of(0, 1)) {
      JsonNode reply =
          database.sendLoadAroundStatement(
              "DELETE FROM $db.t WHERE id = " + id,
              "t",
              createLargeBody("7"),
              PARTIAL,
              "columns:id,kg");

      assertThat(reply.path("Status").asText())
          .as("%s", reply)
          .isEqualTo(id == 0 ? "Success" : "Fail");
    }
    assertThat(database.executeSql("SELECT count(*) FROM $db.t WHERE kg = 7"))
        .containsExactly("[" + (LARGE_ROW_COUNT - 1) + "]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, LARGE_ROW_COUNT})
  void loadIntoTemporaryPartitionReadsKeysOfThatPartition(int rowCount) {
    database.executeSql(
        "CREATE TABLE $db.t (id INT, kg INT, status VARCHAR(9) NOT NULL, made DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP) UNIQUE KEY(id) PARTITION BY RANGE(id) (PARTITION p VALUES LESS THAN ('9')) DISTRIBUTED BY HASH(id) BUCKETS 1");
    database.executeSql("ALTER TABLE $db.t ADD TEMPORARY PARTITION tp VALUES LESS THAN ('9')");
    String target = "temporary_partitions:tp";
    database.loadRows("t", "1,10,a,2020-01-01\n2,10,a,2020-01-01");
    database.loadRows("t", "1,10,a,2021-01-01", target);

    database.loadRows("t", "1,b\n".repeat(rowCount), PARTIAL, "columns:id,status", target);

    assertThat(database.executeSql("SELECT status, year(made) FROM $db.t TEMPORARY PARTITION (tp)"))
        .containsExactly("[b, 2021]");
    database.assertLoadFails("the key is new", "t", "2,11", PARTIAL, "columns:id,kg", target);
  }

  @Test
  void deletionAndPrecommittedPartialUpdateExcludeEachOther() {
    createTable("");
    String conflict = "a deletion conflicts";

    database.loadRows("t", "1,11", PARTIAL, "columns:id,kg", "two_phase_commit:true", "label:a");
    assertThat(
            database
                .sendLoad("t", "1,0,a,2020-01-01", "merge_type:DELETE")
                .path("Message")
                .asText())
        .contains(conflict);
    database.loadRows("t", "2,20,b,2020-01-01");
    database.commitLabel("a");
    database.loadRows(
        "t", "1,0,a,2020-01-01", "merge_type:DELETE", "two_phase_commit:true", "label:b");
    assertThat(
            database
                .sendLoad("t", "1,12", PARTIAL, "columns:id,kg", "two_phase_commit:true")
                .path("Message")
                .asText())
        .contains(conflict);
    database.commitLabel("b");

    assertThat(database.executeSql("SELECT id FROM $db.t")).containsExactly("[2]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "PROPERTIES ('function_column.sequence_col' = 'made')"})
  void largeLoadDeletesKeyThatItsEarlierChunkCreated(String properties) {
    createTable(properties);

    database.loadRows(
        "t",
        "0,b,0\n" + createLargeBody("b,0") + "\n0,b,1\n-1,b,1",
        PARTIAL,
        "columns:id,status,__DORIS_DELETE_SIGN__");
    database.loadRows("t", "-1,20,c,2020-01-01");

    assertThat(database.executeSql("SELECT id FROM $db.t WHERE id <= 0")).containsExactly("[-1]");
  }

  @ParameterizedTest
  @CsvSource({"status, 1", "kg, 1", "status, 50000"})
  void loadStoresAllRowsIfOneOfItsTemporaryPartitionsIsInstalled(String column, int repeatCount) {
    database.executeSql(
        "CREATE TABLE $db.t (id INT, kg INT, status INT NOT NULL, made DATETIME DEFAULT CURRENT_TIMESTAMP) UNIQUE KEY(id) PARTITION BY LIST(id) (PARTITION p1 VALUES IN (1), PARTITION p2 VALUES IN (2)) DISTRIBUTED BY HASH(id) BUCKETS 1");
    database.executeSql("ALTER TABLE $db.t ADD TEMPORARY PARTITION t1 VALUES IN (1)");
    database.executeSql("ALTER TABLE $db.t ADD TEMPORARY PARTITION t2 VALUES IN (2)");
    String target = "temporary_partitions:t1,t2";
    database.loadRows("t", "1,0,0,2020-01-01\n2,0,0,2020-01-01", target);

    JsonNode reply =
        database.sendLoadAroundStatement(
            "ALTER TABLE $db.t REPLACE PARTITION (p1) WITH TEMPORARY PARTITION (t1)",
            "t",
            "1,7\n2,8\n".repeat(repeatCount),
            PARTIAL,
            "columns:id," + column,
            target);

    assertThat(database.executeSql("SELECT kg + status FROM $db.t"))
        .as("%s", reply)
        .containsExactly("[7]");
    assertThat(database.executeSql("SELECT kg + status FROM $db.t TEMPORARY PARTITION (t2)"))
        .containsExactly("[8]");
  }

  private void setStatusInLargeLoad(String status) {
    database.loadRows("t", createLargeBody(status), PARTIAL, "columns:id,status");
  }

  private static String createLargeBody(String value) {
    return IntStream.rangeClosed(1, LARGE_ROW_COUNT)
        .mapToObj(id -> id + "," + value)
        .collect(Collectors.joining("\n"));
  }

  private void createTable(String properties) {
    database.executeSql(
        "CREATE TABLE $db.t (id INT, kg INT, status VARCHAR(9) NOT NULL, made DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP) UNIQUE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 2 "
            + properties);
    database.executeSql("INSERT INTO $db.t VALUES (1, 10, 'a', '2020-01-01')");
  }
}
