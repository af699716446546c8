package io.yardmaster.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.yardmaster.cli.Main;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarkCommandTest {
  @Test
  void checksEveryAnswerOfRunAgainstGivenAddresses(@TempDir Path directory) throws IOException {
    Path outputFile = directory.resolve("runs.jsonl");
    try (TestCluster cluster =
        TestCluster.builder().setCoordinatorCount(1).setNodeCount(3).start()) {
      int exitCode =
          Main.createCommandLine()
              .execute(
                  "benchmark",
                  "--profile=ci",
                  "--scenario=external-faults",
                  "--tablets=300",
                  "--seconds=3",
                  "--warm-up-seconds=0",
                  "--mysql=" + cluster.getClient(0).mysqlAddress(),
                  "--http=" + cluster.getClient(0).httpAddress(),
                  "--output=" + outputFile);

      assertThat(exitCode).isZero();
    }

    JsonNode report = new ObjectMapper().readTree(outputFile.toFile());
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
}
