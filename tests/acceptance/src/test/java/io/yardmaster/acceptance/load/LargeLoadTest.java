package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.math.Quantiles;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class LargeLoadTest {
  private static final long ROW_COUNT = 20_000_000;

  /** Also prints the latency of micro-batches before and during the large load. */
  @Test
  void loadsTwoGigabytesThroughSmallHeapBesideMicroBatches(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("rows.csv");
    String note = "n".repeat(72);
    try (Writer writer = Files.newBufferedWriter(file)) {
      for (long id = 0; id < ROW_COUNT; id++) {
        writer.write(id + "\t2026-03-14 08:15:00\t" + note + "\n");
      }
    }
    assertThat(Files.size(file)).isGreaterThan(2_000_000_000L);
    try (TestCluster cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(3)
            .useProductionJvmOptions()
            .addCoordinatorJvmOption("-Xmx512m")
            .start()) {
      CoordinatorClient client = cluster.getClient(0);
      client.executeSql("CREATE DATABASE d");
      client.executeSql(
          "CREATE TABLE d.bulk (id BIGINT, scanned DATETIME, note STRING) DUPLICATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 8");
      client.executeSql("CREATE TABLE d.small LIKE d.bulk");
      sendMicroBatches(client, "Alone", count -> count == 300);

      CompletableFuture<JsonNode> reply =
          CompletableFuture.supplyAsync(
              () ->
                  Curl.ofRoot(client)
                      .fetchJson(
                          "/api/d/bulk/_stream_load", "--max-time", "600", "-T", file.toString()));
      sendMicroBatches(client, "During the large load", _ -> reply.isDone());

      System.out.println(reply.join());
      assertThat(client.executeSql("SELECT count(*), sum(id) FROM d.bulk").getFirst().values())
          .map(Long::parseLong)
          .containsExactly(ROW_COUNT, ROW_COUNT * (ROW_COUNT - 1) / 2);
    }
  }

  private static void sendMicroBatches(
      CoordinatorClient client, String phase, IntPredicate isFinished) {
    List<Double> latencies = new ArrayList<>();
    while (!isFinished.test(latencies.size())) {
      long startNanos = System.nanoTime();
      JsonNode reply =
          client.sendStreamLoad("d", "small", Map.of(), "1\t2026-03-14 08:15:00\tn\n".repeat(50));
      latencies.add((System.nanoTime() - startNanos) / 1e6);
      assertThat(reply.get("Status").asText()).as("%s", reply).isEqualTo("Success");
      Polling.sleep(Duration.ofMillis(80));
    }
    System.out.printf(
        "%s: %d loads, milliseconds by percentile %s%n",
        phase, latencies.size(), Quantiles.percentiles().indexes(50, 99).compute(latencies));
  }
}
