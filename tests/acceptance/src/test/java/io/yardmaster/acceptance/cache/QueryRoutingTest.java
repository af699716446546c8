package io.yardmaster.acceptance.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.query.routing.RoutingQueryExecutor;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three coordinators, of which two own the cached queries of each table. */
class QueryRoutingTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Pattern OWNER = Pattern.compile("Routed owner=([^\\s},]+)");
  private static final AtomicInteger nextTableNumber = new AtomicInteger();
  private static TestCluster testCluster;
  private static LocalCluster cluster;

  private final String table = "freight.events_" + nextTableNumber.getAndIncrement();
  private final String panel = "SELECT count(*) AS n FROM " + table + " WHERE hub = 1";

  /** The coordinator that is no owner of {@link #table}, and the owner that it prefers. */
  private Member caller;

  private Member owner;

  @BeforeAll
  static void startCluster() {
    testCluster =
        TestCluster.builder()
            .setNodeCount(1)
            .putCoordinatorSetting(RoutingQueryExecutor.MIN_ROW_COUNT.name(), "0")
            .disableCacheLagLimit()
            .start();
    cluster = testCluster.getCluster();
    testCluster.getClient(0).executeSql("CREATE DATABASE freight");
  }

  @AfterAll
  static void stopCluster() {
    testCluster.close();
  }

  @BeforeEach
  void createTable() {
    CoordinatorClient client = testCluster.getClient(0);
    client.executeSql(
        "CREATE TABLE %s (id INT, hub INT) UNIQUE KEY (id) DISTRIBUTED BY HASH(id) BUCKETS 1 PROPERTIES ('replication_num' = '1')"
            .formatted(table));
    client.executeSql("INSERT INTO %s VALUES (0, 0), (1, 1)".formatted(table));
    Polling.requireWithin(
        TIMEOUT,
        "exactly one coordinator to route the panel",
        () -> {
          List<Member> callers =
              cluster.getCoordinators().stream()
                  .filter(member -> findOwner(member, panel).isPresent())
                  .toList();
          caller = callers.size() == 1 ? callers.getFirst() : null;
          owner = caller == null ? null : findOwner(caller, panel).orElse(null);
          return owner != null;
        });
  }

  @Test
  void seesEachAcknowledgedLoadWithoutEntriesOfItsOwn() {
    double buildCount = sumMetric(caller, "yardmaster_query_result_cache_builds_total");

    for (int id = 2; id < 100; id++) {
      testCluster
          .getClient(id % 3)
          .executeSql("INSERT INTO %s VALUES (%d, 1)".formatted(table, id));
      assertThat(runPanel(caller)).isEqualTo(id);
    }

    Polling.requireWithin(
        TIMEOUT,
        "an owner to answer from its entry",
        () -> explainAnalyze(caller, panel).matches(".*maintainedPartitions=1.*Routed owner=.*"));
    assertThat(sumMetric(caller, "yardmaster_query_result_cache_builds_total"))
        .isEqualTo(buildCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersWhileItsOwnerIsDownAndNeverFromBeforeItsReturn(boolean isKilled) {
    if (isKilled) {
      cluster.getProcess(owner).kill();
    } else {
      cluster.getProcess(owner).pause();
    }
    try {
      var _ = cluster.waitForMaster();
      for (int id = 2; id < 20; id++) {
        caller.client().executeSql("INSERT INTO %s VALUES (%d, 1)".formatted(table, id));
        assertThat(runPanel(caller)).isEqualTo(id);
      }
    } finally {
      if (!isKilled) {
        cluster.getProcess(owner).resume();
      }
    }

    for (int run = 0; run < 100; run++) {
      assertThat(runPanel(caller)).isEqualTo(19);
    }
    cluster.start();
  }

  @Test
  void checksThePrivilegesOfTheCallerAlthoughTheOwnerHasAnEntry() {
    caller.client().executeSql("CREATE USER 'guest' IDENTIFIED BY 'secret'");
    CoordinatorClient guest =
        new CoordinatorClient(
            caller.client().mysqlAddress(), caller.client().httpAddress(), "guest", "secret");

    assertThatThrownBy(() -> guest.executeSql(panel)).hasMessageContaining("denied");
    caller.client().executeSql("GRANT SELECT_PRIV ON %s TO 'guest'".formatted(table));
    assertThat(guest.executeSql(panel)).containsExactly(Map.of("n", "1"));
    caller.client().executeSql("DROP USER 'guest'");
  }

  @Test
  void returnsTheErrorOfTheOwner() {
    String sql = "SELECT sum(hub + 9223372036854775807) FROM " + table;
    double servedCount = sumServedQueries();

    assertThatThrownBy(() -> caller.client().executeSql(sql)).hasMessageContaining("overflow");

    assertThat(sumServedQueries()).isEqualTo(servedCount + 1);
  }

  @Test
  void runsAQueryWithAnOversizedResultItself() {
    String sql = "SELECT id, count(*), '%s' FROM %s GROUP BY id".formatted("x".repeat(500), table);
    caller
        .client()
        .executeSql(
            IntStream.range(2, 10_000)
                .mapToObj("(%d, 0)"::formatted)
                .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", "")));

    assertThat(caller.client().executeSql(sql)).hasSize(10_000);
    assertThat(
            MetricsPage.fetch(caller.client(), TIMEOUT)
                .orElseThrow()
                .sumValues("yardmaster_query_routing_retries_total", "cause=\"oversized\""))
        .isOne();
  }

  @Test
  void endsTheQueryOnItsOwnerWhenItIsKilled() throws Exception {
    Member node = cluster.getNodes().getFirst();
    double servedCount = sumServedQueries();
    try (Connection session = caller.client().openConnection();
        Statement statement = session.createStatement()) {
      cluster.getProcess(node).pause();
      CompletableFuture<?> query =
          CompletableFuture.runAsync(
              () ->
                  assertThatThrownBy(() -> statement.executeQuery("SELECT max(hub) FROM " + table))
                      .hasMessageContaining("cancel"));
      Polling.requireWithin(
          TIMEOUT, "an owner to run the query", () -> sumServedQueries() > servedCount);

      statement.cancel();

      query.join();
      Polling.requireWithin(
          TIMEOUT,
          "the owner to end the query",
          () -> sumMetricOfAll("yardmaster_query_routing_running") == 0);
    } finally {
      cluster.getProcess(node).resume();
    }
  }

  private int runPanel(Member coordinator) {
    return Integer.parseInt(coordinator.client().executeSql(panel).getFirst().get("n"));
  }

  private static String explainAnalyze(Member coordinator, String sql) {
    return coordinator.client().executeSql("EXPLAIN ANALYZE " + sql).toString();
  }

  private static Optional<Member> findOwner(Member coordinator, String sql) {
    return OWNER
        .matcher(explainAnalyze(coordinator, sql))
        .results()
        .findAny()
        .map(
            match ->
                Iterables.find(
                    cluster.getCoordinators(), member -> member.address().equals(match.group(1))));
  }

  private static double sumServedQueries() {
    return sumMetricOfAll("yardmaster_query_routing_served_total");
  }

  private static double sumMetricOfAll(String name) {
    return cluster.getCoordinators().stream().mapToDouble(member -> sumMetric(member, name)).sum();
  }

  private static double sumMetric(Member coordinator, String name) {
    return MetricsPage.fetch(coordinator.client(), TIMEOUT).orElseThrow().sumValues(name);
  }
}
