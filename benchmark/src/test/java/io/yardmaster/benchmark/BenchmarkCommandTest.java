package io.yardmaster.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import io.yardmaster.cli.Main;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarkCommandTest {
  @TempDir Path directory;

  @Test
  void everyLoadOfEachShapeBecomesVisibleOnce() throws IOException {
    List<String> scenarios =
        List.of("connection-per-load", "two-phase", "insert", "backfill", "ddl", "heavy-requests");

    List<JsonNode> reports =
        runBenchmark(
            "--tablets=200",
            "--tables=3",
            "--extra-columns=2",
            "--restricted-user",
            "--scenario=" + String.join(",", scenarios),
            "--cases=nested-expressions",
            "--seconds=1");

    assertThat(reports)
        .hasSameSizeAs(scenarios)
        .allMatch(report -> report.at("/loads/count").asInt() > 0)
        .allMatch(report -> report.at("/loads/failed").asInt(-1) == 0);
    assertThat(reports.getLast().at("/background/refusals").asInt()).isPositive();
  }

  @Test
  void checksEveryAnswerOfRunAgainstGivenAddresses() throws IOException {
    JsonNode report =
        runBenchmark(
                "--scenario=external-faults",
                "--tablets=300",
                "--data=large",
                "--today-rows=20000",
                "--seconds=3")
            .getFirst();

    assertThat(report.at("/loads/count").asInt()).isPositive();
    assertThat(report.at("/loads/failed").asInt(-1)).isZero();
    assertThat(report.at("/queries/failed").asInt(-1)).isZero();
    for (String series :
        List.of("heap_mib", "resident_mib", "threads", "open_files", "journal_log_mib")) {
      assertThat(report.path("coordinator_timeline").findValue(series).asDouble())
          .as(series)
          .isPositive();
    }
    assertThat(report.path("answers_verified").asInt())
        .isGreaterThan(report.at("/queries/count").asInt());
  }

  private List<JsonNode> runBenchmark(String... options) throws IOException {
    Path outputFile = directory.resolve("runs.jsonl");
    try (TestCluster cluster =
        TestCluster.builder().setCoordinatorCount(1).setNodeCount(3).start()) {
      String[] command = {
        "benchmark",
        "--profile=ci",
        "--warm-up-seconds=0",
        "--mysql=" + cluster.getClient(0).mysqlAddress(),
        "--http=" + cluster.getClient(0).httpAddress(),
        "--output=" + outputFile
      };
      assertThat(
              Main.createCommandLine().execute(ObjectArrays.concat(command, options, String.class)))
          .isZero();
    }
    return new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(outputFile.toFile())
        .readAll();
  }
}
