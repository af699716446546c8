package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a rewrite refuses, and what is left when it fails or is cancelled. */
class RewriteTest {
  private static final String SEQUENCE = "PROPERTIES ('function_column.sequence_col' = 'amount')";

  private final LoadDatabase database = new LoadDatabase();
  private final RewrittenTable table = new RewrittenTable(database);

  @Test
  void storedValueThatDoesNotFitFailsTheJob() {
    createTable("UNIQUE", "");
    database.loadRows("t", "1,0,12,1\n2,1,twelve,1");
    List<String> definition = database.executeSql("SHOW CREATE TABLE $db.t");

    database.executeSql("ALTER TABLE $db.t MODIFY COLUMN code INT");

    assertThat(table.waitForEnd())
        .contains("CANCELLED", "In the row with id=2, day=1, column code of type int", "'twelve'");
    assertThat(database.executeSql("SHOW CREATE TABLE $db.t")).isEqualTo(definition);
    assertThat(selectCodes()).containsExactly("[12]", "[twelve]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadedValueThatDoesNotFitFailsTheJobAndNotTheLoad(boolean isTwoPhase) {
    createTable("UNIQUE", "");
    table.startWithoutSwitch("MODIFY COLUMN code INT");

    database.loadRows("t", "5,0,,1", "label:unfit", "two_phase_commit:" + isTwoPhase);
    table.allowSwitch();

    assertThat(table.waitForEnd()).contains("CANCELLED", "id=5, day=0");
    if (isTwoPhase) {
      database.commitLabel("unfit");
    }
    assertThat(selectCodes()).containsExactly("[]");
  }

  @Test
  void failureNamesAPartitionInTheRecycleBin() {
    createTable("UNIQUE", "");
    database.loadRows("t", "2,1,twelve,1");
    database.executeSql("TRUNCATE TABLE $db.t");

    database.executeSql("ALTER TABLE $db.t MODIFY COLUMN code INT");

    assertThat(table.waitForEnd()).contains("'twelve'", "partition 'p1'", "recycle bin");
  }

  @Test
  void failureShowsNoRowWithoutSelectPrivilege() {
    createTable("UNIQUE", "");
    database.loadRows("t", "2,1,secret,1");
    database.executeSql("ALTER TABLE $db.t MODIFY COLUMN code INT");
    assertThat(table.waitForEnd()).contains("secret");
    database.executeSql("CREATE USER $db");
    database.executeSql("GRANT LOAD_PRIV, ALTER_PRIV ON $db.t TO $db");
    database.executeSql("GRANT NODE_PRIV ON *.* TO $db");
    CoordinatorClient root = TestCluster.getShared().getClient(1);
    CoordinatorClient user =
        new CoordinatorClient(root.mysqlAddress(), root.httpAddress(), database.getName(), "");

    for (String sql : List.of("SHOW ALTER TABLE COLUMN FROM " + database.getName(), "SHOW JOBS")) {
      assertThat(user.executeSql(sql).toString()).contains("SELECT_PRIV").doesNotContain("secret");
    }
    database.executeSql("DROP USER $db");
  }

  @Test
  void valueOfDeletedRowNeedNotFit() {
    createTable("UNIQUE", "");
    database.loadRows("t", "1,0,12,1\n2,0,13,1");
    table.startWithoutSwitch("MODIFY COLUMN code INT");

    database.loadRows("t", "1,0,gone,1", "merge_type:DELETE");
    table.allowSwitch();

    table.waitUntilFinished();
    assertThat(selectCodes()).containsExactly("[13]");
  }

  @Test
  void keysThatWouldMergeFailTheJob() {
    database.executeSql(
        "CREATE TABLE $db.t (id VARCHAR(9), v INT) UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2");
    database.loadRows("t", "1,1\n01,2");

    database.executeSql("ALTER TABLE $db.t MODIFY COLUMN id INT");

    assertThat(table.waitForEnd()).contains("CANCELLED", "'01' exactly");
  }

  @Test
  void deletedKeysWithSequenceValuesNeedTheProperty() {
    createTable("UNIQUE", SEQUENCE);
    database.loadRows("t", "1,0,a,5\n2,0,b,5");
    database.executeSql("DELETE FROM $db.t WHERE id = 1");
    String change = "DISTRIBUTED BY HASH (id) BUCKETS 7";

    assertThatThrownBy(() -> database.executeSql("ALTER TABLE $db.t " + change))
        .hasMessageContaining("Partition 'p0' may have deleted keys");

    table.rewrite(change + " PROPERTIES ('discard_deleted_keys' = 'true')");
    assertThat(selectCodes()).containsExactly("[b]");
  }

  @Test
  void deletionAfterTheCopyStillRejectsAnOlderUpdate() {
    createTable("UNIQUE", SEQUENCE);
    database.loadRows("t", "1,0,a,5\n2,0,b,5");
    table.startWithoutSwitch("ADD COLUMN region INT KEY DEFAULT '1'");
    database.loadRows("t", "1,0,a,6", "merge_type:DELETE");
    table.allowSwitch();
    table.waitUntilFinished();

    database.loadRows("t", "1,0,older,5", "columns:id,day,code,amount");

    assertThat(selectCodes()).containsExactly("[b]");
  }

  @Test
  void deletionBeforeTheCopyOfItsPartitionFailsTheJob() {
    createTable("UNIQUE", SEQUENCE);
    database.loadRows("t", "1,0,a,5\n2,1,b,5");
    table.startWithoutSwitch("DISTRIBUTED BY HASH (id) BUCKETS 7");

    database.loadRows("t", "2,1,b,6", "merge_type:DELETE");
    table.allowSwitch();

    assertThat(table.waitForEnd()).contains("CANCELLED", "Partition 'p1' may have deleted keys");
  }

  @Test
  void cancelledRewriteLeavesTheTableAsItWas() {
    createTable("DUPLICATE", "");
    database.loadRows("t", "1,0,12,1");
    List<String> definition = database.executeSql("SHOW CREATE TABLE $db.t");
    table.startWithoutSwitch("ORDER BY (code)");
    assertThatThrownBy(() -> database.executeSql("ALTER TABLE $db.t ADD COLUMN extra INT"))
        .hasMessageContaining("is being rewritten by jobId");
    assertThatThrownBy(() -> database.executeSql("ALTER TABLE $db.t ORDER BY (amount)"))
        .hasMessageContaining("is being rewritten by jobId");

    database.executeSql("CANCEL ALTER TABLE COLUMN FROM $db.t");

    table.allowSwitch();
    assertThat(table.waitForEnd()).contains("CANCELLED", "Cancelled by root");
    assertThat(database.executeSql("SHOW CREATE TABLE $db.t")).isEqualTo(definition);
    table.rewrite("ORDER BY (amount)");
    assertThat(database.executeSql("SELECT * FROM $db.t")).containsExactly("[1, 1, 0, 12]");
  }

  @Test
  void columnsAreAddedAndDroppedDuringAChangeOfBuckets() {
    createTable("UNIQUE", "");
    database.loadRows("t", "1,0,a,5\n2,1,b,5");
    table.startWithoutSwitch("PARTITIONS (p0) DISTRIBUTED BY HASH (id) BUCKETS 7");

    database.executeSql("ALTER TABLE $db.t ADD COLUMN extra INT DEFAULT '3'");
    database.loadRows("t", "3,0,c,5,4");
    database.executeSql("ALTER TABLE $db.t DROP COLUMN amount");
    table.allowSwitch();

    table.waitUntilFinished();
    assertThat(database.executeSql("SELECT * FROM $db.t ORDER BY id"))
        .containsExactly("[1, 0, a, 3]", "[2, 1, b, 3]", "[3, 0, c, 4]");
    assertThat(database.executeSql("SHOW PARTITIONS FROM $db.t WHERE Buckets = 7"))
        .singleElement()
        .asString()
        .contains("p0");
  }

  @Test
  void openPartialUpdateFindsItsKeysAfterTheSwitch() throws IOException {
    database.executeSql(
        "CREATE TABLE $db.t (id INT, code VARCHAR(9), required INT NOT NULL) UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2");
    database.loadRows("t", "1,a,1\n2,b,2");

    JsonNode reply =
        database.sendLoadAroundActions(
            "t",
            List.of("1,x", "2,y"),
            List.of(() -> table.rewrite("DISTRIBUTED BY HASH (id) BUCKETS 7")),
            "column_separator:,",
            "columns:id,code",
            "partial_columns:true");

    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
    assertThat(database.executeSql("SELECT * FROM $db.t ORDER BY id"))
        .containsExactly("[1, x, 1]", "[2, y, 2]");
  }

  @Test
  void widenedColumnsKeepTheirValues() {
    database.executeSql(
        "CREATE TABLE $db.t (id INT, last_code INT REPLACE, total INT SUM) AGGREGATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2");
    database.loadRows("t", "1,5,15");
    database.loadRows("t", "3,7,5", "label:open", "two_phase_commit:true");
    database.executeSql(
        "ALTER TABLE $db.t MODIFY COLUMN last_code BIGINT REPLACE, MODIFY COLUMN total DECIMAL(30, 2) SUM");
    database.loadRows("t", "2,5000000000,1.25");
    table.rewrite("DISTRIBUTED BY HASH (id) BUCKETS 3");
    table.rewrite("ADD COLUMN region INT KEY DEFAULT '1'");

    database.commitLabel("open");

    assertThat(database.executeSql("SELECT id, last_code, total FROM $db.t ORDER BY id"))
        .containsExactly("[1, 5, 15.00]", "[2, 5000000000, 1.25]", "[3, 7, 5.00]");
  }

  @Test
  void transactionOfSeveralTablesCommitsAfterTheSwitch() throws SQLException {
    createTable("DUPLICATE", "");
    database.executeSql("CREATE TABLE $db.other LIKE $db.t");
    try (Connection connection = TestCluster.getShared().getClient(0).openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("USE " + database.getName());
      statement.execute("BEGIN");
      statement.execute("INSERT INTO t VALUES (1, 0, '012', 1)");
      statement.execute("INSERT INTO other VALUES (1, 0, 'a', 1)");
      table.rewrite("MODIFY COLUMN code INT");

      statement.execute("COMMIT");
    }

    assertThat(selectCodes()).containsExactly("[12]");
  }

  @Test
  void loadsBetweenTheStepsOfACopyTakeEffectOnce() {
    createTable("DUPLICATE", "");
    AtomicBoolean isLoading = new AtomicBoolean(true);
    AtomicLong loadCount = new AtomicLong();
    String lines =
        IntStream.range(0, 100).mapToObj(id -> id + ",0,1,1\n").collect(Collectors.joining());
    Runnable loader =
        () -> {
          while (isLoading.get()) {
            database.loadRows("t", lines, "columns:id,day,code,amount");
            loadCount.incrementAndGet();
          }
        };
    List<CompletableFuture<Void>> loaders =
        Stream.generate(() -> CompletableFuture.runAsync(loader, Thread::startVirtualThread))
            .limit(3)
            .toList();

    try {
      table.rewrite("DISTRIBUTED BY HASH (id) BUCKETS 16");
      table.rewrite("MODIFY COLUMN code INT");
      table.rewrite("DISTRIBUTED BY RANDOM BUCKETS 9");
      table.rewrite("DISTRIBUTED BY HASH (id) BUCKETS 5");
    } finally {
      isLoading.set(false);
    }

    loaders.forEach(CompletableFuture::join);
    assertThat(database.executeSql("SELECT DISTINCT count(*) FROM $db.t GROUP BY id"))
        .containsExactly("[" + loadCount.get() + "]");
  }

  private void createTable(String keyModel, String properties) {
    database.executeSql(
        """
        CREATE TABLE $db.t (id INT, day INT NOT NULL, code VARCHAR(20), amount BIGINT) %s KEY (id, day)
        PARTITION BY LIST (day) (PARTITION p0 VALUES IN (0), PARTITION p1 VALUES IN (1))
        DISTRIBUTED BY HASH (id) BUCKETS 3 %s
        """
            .formatted(keyModel, properties));
  }

  private List<String> selectCodes() {
    return database.executeSql("SELECT code FROM $db.t ORDER BY id");
  }
}
