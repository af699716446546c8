package io.yardmaster.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableStatisticsTest {
  private static final int KEY_COUNT = 100;
  private static final int RELOAD_COUNT = 40;

  @Test
  void reportsStoredRowsSizeAndUpdateTime() {
    try (TestCluster cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .putNodeSetting("report_interval", "1s")
            .start()) {
      CoordinatorClient client = cluster.getClient(0);
      client.executeSql("CREATE DATABASE freight");
      client.executeSql(
          "CREATE TABLE freight.hubs (id INT, weight INT) UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2 PROPERTIES ('replication_num' = '1')");
      IntStream.range(0, RELOAD_COUNT).forEach(_ -> reloadTable(client));

      Polling.requireWithin(
          Duration.ofMinutes(2),
          "table_rows to follow the compaction",
          () -> selectStatistic(client, "table_rows") < RELOAD_COUNT * KEY_COUNT / 4);

      assertThat(selectStatistic(client, "table_rows")).isGreaterThanOrEqualTo(KEY_COUNT);
      assertThat(selectStatistic(client, "data_length")).isPositive();
      assertThat(selectStatistic(client, "TIMESTAMPDIFF(MINUTE, update_time, NOW())"))
          .isBetween(0L, 10L);
    }
  }

  private static void reloadTable(CoordinatorClient client) {
    client.executeSql(
        IntStream.range(0, KEY_COUNT)
            .mapToObj("(%d, 1)"::formatted)
            .collect(Collectors.joining(", ", "INSERT INTO freight.hubs VALUES ", "")));
  }

  private static long selectStatistic(CoordinatorClient client, String expression) {
    return Long.parseLong(
        client
            .executeSql(
                "SELECT %s AS statistic FROM information_schema.tables WHERE table_name = 'hubs'"
                    .formatted(expression))
            .getFirst()
            .get("statistic"));
  }
}
