package io.yardmaster.acceptance.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The limits on replicas, the recycle bin and the catalog, scaled down on one node. */
class CatalogLimitTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.builder()
          .setCoordinatorCount(1)
          .setNodeCount(1)
          .putCoordinatorSetting("node_heartbeat_interval", "100ms")
          .putCoordinatorSetting("max_replicas_per_node", "1000")
          .putCoordinatorSetting("max_catalog_bytes", "8MiB")
          .putCoordinatorSetting("max_automatic_partitions", "10")
          .putNodeSetting("report_interval", "1d")
          .start();

  private static final String AUTOMATIC = "AUTO PARTITION BY RANGE(date_trunc(day, 'day')) ()";
  private static final String LARGE_TEXT = "x".repeat(1_000_000);

  @BeforeEach
  void createDatabase() {
    executeSql("CREATE DATABASE d");
  }

  /** The node sends no report, so this also tests the scan for retired replicas. */
  @AfterEach
  void dropDatabase() throws IOException {
    executeSql("DROP DATABASE d FORCE");
    try (NodeProbe probe = new NodeProbe(CLUSTER.getCluster().getNodes().getFirst())) {
      Polling.requireWithin(
          Duration.ofMinutes(1),
          "the node to drop its replicas",
          () -> countStoredReplicas(probe) <= 100);
    }
    // The master limits the next test by the count in the node's last heartbeat.
    String dropTime = selectColumn("SELECT now() AS time", "time").getFirst();
    Polling.requireWithin(
        Duration.ofMinutes(1),
        "a heartbeat after the drop",
        () -> selectColumn("SHOW BACKENDS", "LastHeartbeat").getFirst().compareTo(dropTime) > 0);
  }

  @Test
  void truncatesEmptyTableWithoutNewReplicas() {
    createTable("staging", "", 1_000);

    IntStream.range(0, 5).forEach(_ -> executeSql("TRUNCATE TABLE d.staging"));

    assertThat(selectColumn("SHOW CATALOG RECYCLE BIN", "Name")).isEmpty();
  }

  @Test
  void truncatesLoadedTableAtTheLimitOnlyWithForce() {
    createTable("staging", "", 600);
    assertThat(loadDays("staging", 0, 1, "")).isEqualTo("OK");

    assertRefused("TRUNCATE TABLE d.staging", "max_replicas_per_node=1000");
    executeSql("TRUNCATE TABLE d.staging FORCE");
  }

  @Test
  void limitsReplicasOfConcurrentStatements() {
    List<Future<?>> statements = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, 12)
          .forEach(
              index -> statements.add(executor.submit(() -> createTable("t" + index, "", 300))));
    }

    assertThat(statements)
        .filteredOn(statement -> statement.state() == Future.State.FAILED)
        .hasSize(9)
        .allSatisfy(
            statement ->
                assertThat(statement.exceptionNow())
                    .hasMessageContaining("max_replicas_per_node=1000"));
  }

  @Test
  void fullRecycleBinRefusesDropUntilItIsPurged() {
    createTable("large", "", 600);
    createTable("small", "", 1);
    executeSql("DROP TABLE d.large");

    assertRefused("DROP TABLE d.small", "max_recycle_bin_percent=50");
    assertThatThrownBy(() -> createTable("large", "", 600))
        .hasMessageContaining("max_replicas_per_node");
    assertThat(selectColumn("SHOW CATALOG RECYCLE BIN", "Name")).containsExactly("large");

    executeSql(
        "DROP CATALOG RECYCLE BIN WHERE 'TableId' = "
            + selectColumn("SHOW CATALOG RECYCLE BIN", "TableId").getFirst());
    executeSql("DROP TABLE d.small");
    createTable("large", "", 600);
    assertThat(selectColumn("SHOW CATALOG RECYCLE BIN", "Name")).containsExactly("small");
  }

  @Test
  void failedCreateTableAsSelectReportsItsOwnErrorBesideFullRecycleBin() {
    createTable("large", "", 600);
    executeSql("DROP TABLE d.large");

    assertThatThrownBy(
            () ->
                executeSql(
                    "CREATE TABLE d.copy PROPERTIES ('replication_num' = '1') AS SELECT number * 9223372036854775807 AS n FROM numbers('number' = '3')"))
        .hasMessageContaining("multiply")
        .hasMessageNotContaining("Cannot drop the new table");
    assertThat(CLUSTER.getClient(0).executeSql("SHOW TABLES FROM d")).isEmpty();
  }

  @Test
  void fullCatalogRefusesOnlyGrowth() {
    String createView = "CREATE OR REPLACE VIEW d.v%d AS SELECT '" + LARGE_TEXT + "' AS text";
    IntStream.range(0, 4).forEach(index -> executeSql(createView.formatted(index)));

    assertRefused(createView.formatted(4), "max_catalog_bytes=8388608");
    executeSql(createView.formatted(0));
    executeSql("DROP VIEW d.v0");
    executeSql(createView.formatted(4));
  }

  @Test
  void limitsDefinitionThatGrowsByAlterTable() {
    createTable("t", "", 1);
    String addColumn = "ALTER TABLE d.t ADD COLUMN c%d STRING %s '" + LARGE_TEXT + "'";

    assertRefused(addColumn.formatted(0, "DEFAULT"), "exceeds the limit of 131072");
    executeSql(addColumn.formatted(1, "COMMENT"));
    executeSql(addColumn.formatted(2, "COMMENT"));
    assertRefused(addColumn.formatted(3, "COMMENT"), "exceeds the limit of 2097152");
  }

  @Test
  void loadReplacesOnlyThePartitionsOfFailedLoad() {
    createTable("t", AUTOMATIC, 1);
    executeSql("ALTER TABLE d.t ADD PARTITION declared VALUES [('1960-01-01'), ('1960-01-02'))");
    assertThat(loadDays("t", 0, 1, "")).isEqualTo("OK");
    assertThat(loadDays("t", 10, 18, "garbage")).contains("garbage");

    assertThat(loadDays("t", 8, 12, "")).isEqualTo("OK");
    assertThat(loadDays("t", 20, 25, "")).contains("max_automatic_partitions=10");
    assertThat(loadDays("t", 20, 24, "")).isEqualTo("OK");

    assertThat(selectColumn("SELECT DISTINCT day FROM d.t", "day")).hasSize(9);
    assertThat(selectColumn("SHOW PARTITIONS FROM d.t", "PartitionName"))
        .hasSize(10)
        .contains("declared");
  }

  @Test
  void failedLoadDoesNotExhaustTheReplicasOfAnotherTable() {
    createTable("failed", AUTOMATIC, 100);
    createTable("other", AUTOMATIC, 250);
    assertThat(loadDays("failed", 0, 10, "garbage")).contains("garbage");
    assertThat(selectColumn("SHOW PARTITIONS FROM d.failed", "PartitionName")).hasSize(10);

    assertThat(loadDays("other", 0, 1, "")).isEqualTo("OK");
  }

  /** Loads several batches of rows into each day of a range, and returns the reply's message. */
  private static String loadDays(String table, int firstDay, int endDay, String lastLine) {
    String rows =
        IntStream.range(0, 4_000)
            .mapToObj(row -> LocalDate.ofEpochDay(firstDay + row % (endDay - firstDay)) + "\n")
            .collect(joining());
    JsonNode reply = CLUSTER.getClient(0).sendStreamLoad("d", table, Map.of(), rows + lastLine);
    return reply.get("Message").asText();
  }

  private static long countStoredReplicas(NodeProbe probe) {
    try {
      return probe.fetchNodeInfo().getReplicaCount();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void createTable(String name, String partitioning, int bucketCount) {
    executeSql(
        "CREATE TABLE d.%s (day DATE NOT NULL) %s DISTRIBUTED BY HASH(day) BUCKETS %d PROPERTIES ('replication_num' = '1')"
            .formatted(name, partitioning, bucketCount));
  }

  private static void assertRefused(String sql, String expectedMessage) {
    assertThatThrownBy(() -> executeSql(sql)).hasMessageContaining(expectedMessage);
  }

  private static List<String> selectColumn(String sql, String columnName) {
    return CLUSTER.getClient(0).executeSql(sql).stream().map(row -> row.get(columnName)).toList();
  }

  private static void executeSql(String sql) {
    CLUSTER.getClient(0).executeSql(sql);
  }
}
