package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.testing.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of loads, DML and labels. */
class WriteKnownIssuesTest {
  private static final String TWO_PHASE = "two_phase_commit:true";
  private static final String[] PRECOMMITTED_UPDATE = {
    TWO_PHASE, "partial_columns:true", "columns:k,status"
  };
  private static final String CREATE_SCANS =
      "CREATE TABLE scans (k INT) PARTITION BY RANGE(k) (PARTITION p1 VALUES LESS THAN (10), PARTITION p2 VALUES LESS THAN (20))"
          + ONE_BUCKET;
  private static final String CREATE_ORDERS =
      "CREATE TABLE orders (k INT, customer INT NOT NULL, status INT) UNIQUE KEY(k)" + ONE_BUCKET;
  private static final String CREATE_TOTALS =
      "CREATE TABLE totals (k INT, amount BIGINT SUM) AGGREGATE KEY(k)" + ONE_BUCKET;

  /** Two of these rows exceed the range of BIGINT. */
  private static final String LARGE_AMOUNT_ROW = "1,6000000000000000000\n";

  @Test
  @ExpectedToFail(
      value = "WRITES-9: a deletion with an empty sequence field succeeds without effect",
      withExceptions = KnownIssueError.class)
  void appliesOrRejectsDeletionWithoutSequence() {
    IssueDatabase database =
        IssueDatabase.create(
            CREATE_ORDERS + " PROPERTIES ('function_column.sequence_col' = 'customer')",
            "INSERT INTO orders VALUES (1, 5, 0)");
    String status = database.sendLoad("orders", "1,,", "merge_type:DELETE").path("Status").asText();

    assertCorrectBehavior(
        () ->
            assertThat(database.executeSql("SELECT * FROM orders"))
                .hasSize(status.equals("Success") ? 0 : 1));
  }

  @Test
  @ExpectedToFail(
      value = "WRITES-12: partial updates grow a row until SELECT * fails",
      withExceptions = KnownIssueError.class)
  void keepsUpdatedRowReadable() {
    int columnCount = 18;
    IssueDatabase database =
        IssueDatabase.create(
            "CREATE TABLE files (k INT, %s) UNIQUE KEY(k)"
                    .formatted(joinRange(columnCount, ",", "c%d STRING"::formatted))
                + ONE_BUCKET);
    for (int index = 0; index < columnCount; index++) {
      database.sendLoad(
          "files", "1," + "x".repeat(1_000_000), "partial_columns:true", "columns:k,c" + index);
    }
    List<String> rows = database.trySql("SELECT * FROM files");
    database.executeSql("DROP TABLE files FORCE");

    assertCorrectBehavior(() -> assertThat(rows.getFirst()).startsWith("1|x"));
  }

  @Test
  @ExpectedToFail(
      value = "RC5: a pre-committed partial update blocks the deletion of other keys",
      withExceptions = KnownIssueError.class)
  void deletesOtherKeyBesidePrecommit() {
    IssueDatabase database =
        IssueDatabase.create(CREATE_ORDERS, "INSERT INTO orders VALUES (1, 7, 0), (2, 7, 0)");
    long transactionId = database.loadRows("orders", "1,1", PRECOMMITTED_UPDATE);
    List<String> errors = database.trySql("DELETE FROM orders WHERE k = 2");
    database.commitLoad(transactionId);

    assertCorrectBehavior(() -> assertThat(errors).isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "LEADS-4: at level 1, a DELETE during a partial update leaves NULL in NOT NULL",
      withExceptions = KnownIssueError.class)
  @Tag("long")
  void keepsNotNullAcrossDeletionAtLevelOne() {
    try (TestCluster cluster = startCluster("bootstrap_feature_level", "1")) {
      assertNoRows(deleteKeyDuringUpdate(cluster), "SELECT * FROM orders WHERE customer IS NULL");
    }
  }

  /** Release 0.1.0 stored such NULLs too, so a fix of LEADS-4 does not fix this bug. */
  @Test
  @ExpectedToFail(
      value = "OPERATOR-6: a cached COUNT counts the NULLs that a NOT NULL column stores",
      withExceptions = KnownIssueError.class)
  @Tag("long")
  void omitsStoredNullFromCachedCount() {
    try (TestCluster cluster = startCluster("bootstrap_feature_level", "1")) {
      IssueDatabase database = deleteKeyDuringUpdate(cluster);
      database.executeSql("ALTER SYSTEM SET FEATURE LEVEL 2");
      assertThat(database.executeSql("SELECT customer FROM orders ORDER BY k"))
          .containsExactly("null", "7");
      String query = "SELECT count(customer) FROM orders";
      database.waitUntilCached(query, 1);

      assertCorrectBehavior(() -> assertThat(database.executeSql(query)).containsExactly("1"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "RB2: at level 1, a stored SUM wraps",
      withExceptions = KnownIssueError.class)
  @Tag("long")
  void keepsSumInRangeAtLevelOne() {
    try (TestCluster cluster = startCluster("bootstrap_feature_level", "1")) {
      IssueDatabase database = IssueDatabase.create(cluster.getClient(0), CREATE_TOTALS);
      long transactionId = database.loadRows("totals", LARGE_AMOUNT_ROW, TWO_PHASE);
      database.sendLoad("totals", LARGE_AMOUNT_ROW);
      database.commitLoad(transactionId);

      assertNoRows(database, "SELECT * FROM totals WHERE amount < 0");
    }
  }

  @Test
  @ExpectedToFail(
      value = "RE5: at level 1, a retry across a table swap is told to use another label",
      withExceptions = KnownIssueError.class)
  @Tag("long")
  void recognizesRetryAcrossSwapAtLevelOne() {
    try (TestCluster cluster = startCluster("bootstrap_feature_level", "1")) {
      IssueDatabase database =
          IssueDatabase.create(
              cluster.getClient(0), CREATE_SCANS, "CREATE TABLE staging LIKE scans");
      database.loadRows("scans", "1", "label:batch");
      database.executeSql(
          "INSERT INTO staging SELECT * FROM scans",
          "ALTER TABLE scans REPLACE WITH TABLE staging");
      JsonNode reply = database.sendLoad("scans", "1", "label:batch");

      assertCorrectBehavior(
          () ->
              assertThat(reply.path("ExistingJobStatus").asText())
                  .as("%s", reply)
                  .isEqualTo("FINISHED"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "RE7: with a full recycle bin, a failed CREATE TABLE AS SELECT keeps its table",
      withExceptions = KnownIssueError.class)
  @Tag("long")
  void dropsTableOfFailedStatementDespiteFullRecycleBin() {
    try (TestCluster cluster = startCluster("max_replicas_per_node", "1000")) {
      IssueDatabase database =
          IssueDatabase.create(
              cluster.getClient(0),
              CREATE_SCANS,
              "INSERT INTO scans VALUES (2)",
              "CREATE TABLE old (k INT) DISTRIBUTED BY HASH(k) BUCKETS 600",
              "DROP TABLE old");
      assertThat(
              database.isAccepted(
                  "CREATE TABLE copy AS SELECT k * 9223372036854775807 AS k FROM scans"))
          .isFalse();

      assertNoRows(database, "SHOW TABLES LIKE 'copy'");
    }
  }

  private static TestCluster startCluster(String settingName, String value) {
    return TestCluster.builder()
        .setCoordinatorCount(1)
        .setNodeCount(3)
        .putCoordinatorSetting(settingName, value)
        .start();
  }

  private static IssueDatabase deleteKeyDuringUpdate(TestCluster cluster) {
    IssueDatabase database =
        IssueDatabase.create(
            cluster.getClient(0), CREATE_ORDERS, "INSERT INTO orders VALUES (1, 7, 0), (2, 7, 0)");
    long transactionId = database.loadRows("orders", "1,1", PRECOMMITTED_UPDATE);
    database.trySql("DELETE FROM orders WHERE k = 1");
    database.commitLoad(transactionId);
    return database;
  }

  private static void assertNoRows(IssueDatabase database, String query) {
    assertCorrectBehavior(() -> assertThat(database.executeSql(query)).isEmpty());
  }
}
