package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Polling;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write that is confirmed has its effect, and one that is refused says what remains. */
class WriteOutcomeTest {
  private static final String TWO_PHASE = "two_phase_commit:true";
  private static final String[] PRECOMMITTED_UPDATE = {
    TWO_PHASE, "partial_columns:true", "columns:k,status"
  };
  private static final String CREATE_ORDERS =
      "CREATE TABLE orders (k INT, version BIGINT NOT NULL, status INT) UNIQUE KEY(k)" + ONE_BUCKET;
  private static final String WITH_SEQUENCE =
      " PROPERTIES ('function_column.sequence_col' = 'version')";

  /** Two of these rows exceed the range of BIGINT. */
  private static final String LARGE_AMOUNT_ROW = "1,6000000000000000000\n";

  @Test
  void rejectsDeletionWithoutSequenceValue() {
    IssueDatabase database =
        IssueDatabase.create(CREATE_ORDERS + WITH_SEQUENCE, "INSERT INTO orders VALUES (1, 5, 0)");

    assertThat(database.sendLoad("orders", "1,,", "merge_type:DELETE").path("Message").asText())
        .contains("column version is NOT NULL");
    database.loadRows("orders", "1,5,", "merge_type:DELETE");
    assertThat(database.executeSql("SELECT * FROM orders")).isEmpty();
  }

  @Test
  void comparesSequenceValueAfterItsConversion() {
    IssueDatabase database =
        IssueDatabase.create(
            CREATE_ORDERS + WITH_SEQUENCE, "INSERT INTO orders VALUES (1, 1700000000000000100, 0)");

    assertThat(database.trySql("UPDATE orders SET version = version + 1e0, status = 1").toString())
        .contains("cannot lower");
    assertThat(
            database.executeSql(
                "UPDATE orders SET version = version + 1, status = 2", "SELECT * FROM orders"))
        .containsExactly("1|1700000000000000101|2");
  }

  @ParameterizedTest
  @CsvSource({"'', UNIQUE, true", "REPLACE_IF_NOT_NULL, AGGREGATE, false"})
  void keepsRowReadableThatSeveralWritesFill(
      String aggregation, String keyModel, boolean isPartial) {
    int columnCount = 18;
    IssueDatabase database =
        IssueDatabase.create(
            "CREATE TABLE files (k INT, %s) %s KEY(k)"
                    .formatted(
                        IssueDatabase.joinRange(
                            columnCount,
                            ",",
                            index -> "c%d STRING %s".formatted(index, aggregation)),
                        keyModel)
                + ONE_BUCKET);
    List<String> statuses = new ArrayList<>();
    for (int index = 0; index < columnCount; index++) {
      statuses.add(
          database
              .sendLoad(
                  "files",
                  "1," + "x".repeat(1_000_000),
                  "partial_columns:" + isPartial,
                  "columns:k,c" + index)
              .path("Status")
              .asText());
    }
    for (int index = statuses.indexOf("Fail"); index >= 0 && index < columnCount; index++) {
      database.loadRows(
          "files",
          "1," + "x".repeat(170_000),
          "partial_columns:" + isPartial,
          "columns:k,c" + index);
    }
    String row = database.trySql("SELECT * FROM files").getFirst();
    database.executeSql("DROP TABLE files FORCE");

    assertThat(row.substring(0, 3)).isEqualTo("1|x");
    assertThat(statuses.indexOf("Fail")).isEqualTo(12);
  }

  @Test
  void conflictReportsNoRollbackAfterStoredWrite() {
    IssueDatabase database =
        IssueDatabase.create(CREATE_ORDERS, "INSERT INTO orders VALUES (1, 7, 0)");
    long txnId = database.loadRows("orders", "1,1", PRECOMMITTED_UPDATE);
    String deletion = "DELETE FROM orders WHERE k = 1";

    String firstError = database.trySql("SET autocommit = 0", deletion).toString();
    String laterError =
        database
            .trySql("SET autocommit = 0", "INSERT INTO orders VALUES (2, 7, 0)", deletion)
            .toString();
    database.commitLoad(txnId);

    assertThat(firstError).contains("ERROR 1213");
    assertThat(laterError).contains("ERROR 1105", "repeat only this one");
  }

  @Test
  void httpStatementReportsLabelAndStatus() {
    assertThat(
            IssueDatabase.create(CREATE_ORDERS)
                .sendHttpQuery("INSERT INTO orders WITH LABEL first VALUES (1, 7, 0)"))
        .contains("'label':'first', 'status':'VISIBLE'");
  }

  @Test
  void failedCreateTableAsSelectNeedsNoRecycleBin() {
    IssueDatabase database =
        IssueDatabase.create(CREATE_ORDERS, "INSERT INTO orders VALUES (2, 7, 0)");

    assertThat(
            database.isAccepted(
                "CREATE TABLE copy AS SELECT k * 9223372036854775807 AS k FROM orders"))
        .isFalse();

    assertThat(database.executeSql("SHOW TABLES LIKE 'copy'")).isEmpty();
    assertThat(database.isAccepted("RECOVER TABLE copy")).isFalse();
  }

  @Test
  void failedCreateTableAsSelectKeepsRowsOfSwappedTable() throws SQLException {
    IssueDatabase database = IssueDatabase.create("CREATE TABLE live (k BIGINT)" + ONE_BUCKET);
    String endlessCreation =
        "CREATE TABLE %s.staging %s AS SELECT count(*) AS k FROM numbers('number' = '1000000') a, numbers('number' = '100000') b WHERE md5(a.number + b.number) = ''"
            .formatted(database.name(), ONE_BUCKET);
    try (Connection connection = database.client().openConnection();
        Statement statement = connection.createStatement()) {
      ResultSet connectionId = statement.executeQuery("SELECT connection_id()");
      assertThat(connectionId.next()).isTrue();
      String killStatement = "KILL QUERY " + connectionId.getString(1);
      FutureTask<Boolean> creation = new FutureTask<>(() -> statement.execute(endlessCreation));
      Thread.ofPlatform().daemon().start(creation);
      try {
        Polling.requireWithin(
            TIMEOUT,
            "a load into the new table",
            () -> database.isAccepted("INSERT INTO staging VALUES (7)"));
        database.executeSql("ALTER TABLE live REPLACE WITH TABLE staging");
      } finally {
        Polling.requireWithin(
            TIMEOUT,
            "the end of CREATE TABLE AS SELECT",
            () -> {
              database.trySql(killStatement);
              return creation.isDone();
            });
      }
      assertThat(creation.exceptionNow()).isInstanceOf(SQLException.class);
    }

    assertThat(database.trySql("SELECT DISTINCT k FROM live")).containsExactly("7");
  }

  @Test
  void keepsColumnsNotNullAndSumsInRangeBesidePrecommits() {

    IssueDatabase database =
        IssueDatabase.create(
            CREATE_ORDERS,
            "INSERT INTO orders VALUES (1, 7, 0)",
            "CREATE TABLE totals (k INT, amount BIGINT SUM) AGGREGATE KEY(k)" + ONE_BUCKET);
    long updateId = database.loadRows("orders", "1,1", PRECOMMITTED_UPDATE);
    database.trySql("DELETE FROM orders WHERE k = 1");
    database.commitLoad(updateId);
    long firstSumId = database.loadRows("totals", LARGE_AMOUNT_ROW, TWO_PHASE);
    database.sendLoad("totals", LARGE_AMOUNT_ROW);
    database.commitLoad(firstSumId);
    long secondSumId = database.loadRows("totals", "1,2000000000000000000", TWO_PHASE);
    database.sendLoad("totals", "1,2000000000000000000");
    database.loadRows("totals", "1,1");
    database.commitLoad(secondSumId);

    assertThat(database.executeSql("SELECT * FROM orders UNION ALL SELECT *, 0 FROM totals"))
        .containsExactlyInAnyOrder("1|7|1", "1|8000000000000000001|0");
  }

  @Test
  void retryLearnsThatItsRowsAreInTemporaryPartition() {
    IssueDatabase database =
        IssueDatabase.create(
            "CREATE TABLE scans (k INT) PARTITION BY RANGE(k) (PARTITION p1 VALUES LESS THAN (10))"
                + ONE_BUCKET,
            "ALTER TABLE scans ADD TEMPORARY PARTITION fix VALUES LESS THAN (10)");
    database.loadRows("scans", "1", "label:batch", "temporary_partitions:fix");

    assertThat(database.sendLoad("scans", "1", "label:batch").path("Message").asText())
        .contains("temporary partitions");
    assertThat(
            database
                .sendLoad("scans", "1", "label:batch", "temporary_partitions:fix")
                .path("Message")
                .asText())
        .doesNotContain("temporary partitions");
  }
}
