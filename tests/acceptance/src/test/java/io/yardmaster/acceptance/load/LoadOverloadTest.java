package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.acceptance.issues.ChunkedRequest;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends one coordinator with a small heap far more at once than fits into it. */
class LoadOverloadTest {
  private static final int SENDER_COUNT = 80;

  private static TestCluster cluster;
  private static CoordinatorClient client;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .addCoordinatorJvmOption("-Xmx192m")
            .putCoordinatorSetting("max_load_queue_delay", "10ms")
            .start();
    client = cluster.getClient(0);
    client.executeSql("CREATE DATABASE d");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** As Flink does, the sender ends no load before all have taken their rows. */
  @Test
  void acceptsMoreOpenTwoPhaseLoadsThanFitAtOnce() {
    client.executeSql(
        "CREATE TABLE d.checkpointed (id BIGINT, note STRING) DUPLICATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 4 PROPERTIES ('replication_num' = '1')");
    String rows = ("1\t" + "n".repeat(97) + "\n").repeat(15_000);
    List<ChunkedRequest> loads =
        Stream.generate(
                () ->
                    new ChunkedRequest(
                        client, "PUT /api/d/checkpointed/_stream_load", "two_phase_commit:true"))
            .limit(20)
            .toList();
    try {
      loads.forEach(load -> load.sendChunk(rows));
      loads.forEach(load -> load.sendChunk(rows));

      assertThat(loads.stream().map(ChunkedRequest::finishBody))
          .allMatch(reply -> reply.matches("(?s).*\"NumberLoadedRows\": ?30000.*"))
          .allMatch(reply -> reply.contains("\"Success\""));
    } finally {
      loads.forEach(ChunkedRequest::close);
    }
  }

  /** Each body has only ids, so its size says little about that of its rows. */
  @ParameterizedTest
  @CsvSource({"narrow, 1, 200000", "wide, 900, 2500"})
  void refusesExcessAsRetryableAndLoadsTheRestWhole(String table, int columnCount, int rowCount) {
    client.executeSql(
        "CREATE TABLE d.%s (id BIGINT%s) DUPLICATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 1 PROPERTIES ('replication_num' = '1')"
            .formatted(
                table,
                IntStream.range(0, columnCount)
                    .mapToObj(index -> ", c" + index + " INT")
                    .collect(Collectors.joining())));
    String body =
        IntStream.range(0, rowCount).mapToObj(id -> id + "\n").collect(Collectors.joining());

    List<JsonNode> failures =
        IntStream.range(0, SENDER_COUNT)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    SENDER_COUNT,
                    _ -> client.sendStreamLoad("d", table, Map.of("columns", "id"), body)))
            .filter(reply -> !reply.path("Status").asText().equals("Success"))
            .toList();

    assertThat(failures)
        .hasSizeBetween(1, SENDER_COUNT - 1)
        .allMatch(reply -> reply.path("Retryable").asBoolean());
    assertThat(client.executeSql("SELECT count(*) FROM d." + table).getFirst().values())
        .containsExactly(String.valueOf((SENDER_COUNT - failures.size()) * rowCount));
    assertThat(client.fetchText("/metrics", Duration.ofMinutes(1)))
        .contains("yardmaster_admission_used{resource=\"loads\"} 0.0");
  }
}
