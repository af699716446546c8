package io.yardmaster.acceptance.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The budget holds about 1,700 of the URLs, which have 100 bytes each. */
class DeletePredicateLimitTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.builder()
          .setCoordinatorCount(1)
          .setNodeCount(1)
          .putCoordinatorSetting("max_delete_predicate_bytes_per_node", "1MiB")
          .putCoordinatorSetting("delete_predicate_release_delay", "1s")
          .start();

  private static final int ROW_COUNT = 3_000;

  private final CoordinatorClient client = CLUSTER.getClient(0);

  @BeforeEach
  void createDatabase() {
    client.executeSql("CREATE DATABASE d");
  }

  @AfterEach
  void dropDatabase() {
    client.executeSql("DROP DATABASE d FORCE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HASH(id) BUCKETS 16", "HASH(url, id) BUCKETS 5", "RANDOM BUCKETS 2"})
  void storesOnlyEachTabletsOwnValues(String distribution) {
    createTable(
        "DUPLICATE KEY(id) PARTITION BY RANGE(id) (FROM (0) TO (3000) INTERVAL 500)", distribution);

    client.executeSql(createDelete(400, 1_100) + " AND id != 500");

    assertThat(countRows("id BETWEEN 400 AND 1099")).isOne();
    assertThat(countRows("TRUE")).isEqualTo(ROW_COUNT - 699);
  }

  /** The long list is negated, so only the tablets with a match can be left out. */
  @Test
  void storesNegatedListOnlyInTabletsWithMatches() {
    createTable(
        "DUPLICATE KEY(id) PARTITION BY RANGE(id) (FROM (0) TO (3000) INTERVAL 100)",
        "HASH(url) BUCKETS 4");

    client.executeSql(createDelete(1, 499).replace(" IN ", " NOT IN ") + " AND id < 500");

    assertThat(countRows("id IN (0, 499)")).isZero();
    assertThat(countRows("TRUE")).isEqualTo(ROW_COUNT - 2);
  }

  @Test
  @Tag("long")
  void readsSlowPartitionAgainIfTheWholePredicateDoesNotFit() {
    createTable("DUPLICATE KEY(id)", "HASH(id) BUCKETS 16");
    MemberProcess node =
        CLUSTER.getCluster().getProcess(CLUSTER.getCluster().getNodes().getFirst());

    // The pause makes the first scan slow, and the loads invalidate it.
    node.pause();
    CompletableFuture<?> deletion =
        CompletableFuture.runAsync(() -> client.executeSql(createDelete(0, 1_000)));
    CompletableFuture.delayedExecutor(1_500, TimeUnit.MILLISECONDS).execute(node::resume);
    while (!deletion.isDone()) {
      client.executeSql("INSERT INTO d.visits VALUES (-1, '', 1)");
    }
    deletion.join();

    assertThat(countRows("id >= 0")).isEqualTo(ROW_COUNT - 1_000);
  }

  @Test
  void refusesPredicatesThatAddUpUntilThePartitionIsRewritten() {
    createTable("DUPLICATE KEY(id)", "HASH(id) BUCKETS 1");
    client.executeSql(createDelete(0, 1_000));

    assertThatThrownBy(() -> client.executeSql(createDelete(1_000, 2_000)))
        .hasMessageContainingAll("max_delete_predicate_bytes_per_node", "visits.");
    assertThat(countRows("TRUE")).isEqualTo(2_000);

    String partitionId =
        client.executeSql("SHOW PARTITIONS FROM d.visits").getFirst().get("PartitionId");
    client.executeSql("INSERT OVERWRITE TABLE d.visits SELECT * FROM d.visits");
    client.executeSql("DROP CATALOG RECYCLE BIN WHERE 'PartitionId' = " + partitionId);
    client.executeSql(createDelete(1_000, 2_000));
    assertThat(countRows("TRUE")).isEqualTo(1_000);
  }

  @Test
  void releasesPredicatesThatTheNodeHasMerged() {
    createTable("DUPLICATE KEY(id)", "HASH(id) BUCKETS 1");
    client.executeSql(createDelete(0, 1_000));
    assertThatThrownBy(() -> client.executeSql(createDelete(1_000, 2_000)))
        .hasMessageContaining("max_delete_predicate_bytes_per_node");

    Polling.requireWithin(
        Duration.ofMinutes(2),
        "a merge from version 1",
        () -> {
          insertRows();
          return catchThrowable(() -> client.executeSql(createDelete(1_000, 2_000))) == null;
        });

    assertThat(countRows("id BETWEEN 1000 AND 1999")).isZero();
  }

  @Test
  void uniqueTableUsesDeleteMarkersBeyondTheBudget() {
    createTable("UNIQUE KEY(id, url)", "HASH(id) BUCKETS 4");

    client.executeSql(createDelete(0, 2_500));

    assertThat(countRows("TRUE")).isEqualTo(500);
  }

  private void createTable(String clauses, String distribution) {
    client.executeSql(
        "CREATE TABLE d.visits (id INT, url VARCHAR(200), weight INT) %s DISTRIBUTED BY %s PROPERTIES ('replication_num' = '1')"
            .formatted(clauses, distribution));
    insertRows();
  }

  private void insertRows() {
    client.executeSql(
        "INSERT INTO d.visits SELECT number, lpad(number, 100, '0'), 1 FROM numbers('number' = '%d')"
            .formatted(ROW_COUNT));
  }

  private int countRows(String condition) {
    return Integer.parseInt(
        client
            .executeSql("SELECT count(*) AS n FROM d.visits WHERE " + condition)
            .getFirst()
            .get("n"));
  }

  private static String createDelete(int firstId, int endId) {
    return IntStream.range(firstId, endId)
        .mapToObj("'%0100d'"::formatted)
        .collect(joining(",", "DELETE FROM d.visits WHERE url IN (", ")"));
  }
}
