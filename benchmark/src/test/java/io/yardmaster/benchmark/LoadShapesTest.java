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

class LoadShapesTest {
  private static final List<String> SCENARIOS =
      List.of("connection-per-load", "two-phase", "insert", "backfill", "ddl");

  @Test
  void everyLoadOfEachShapeBecomesVisibleOnce(@TempDir Path directory) throws IOException {
    Path outputFile = directory.resolve("runs.jsonl");
    try (TestCluster cluster =
        TestCluster.builder().setCoordinatorCount(1).setNodeCount(3).start()) {
      int exitCode =
          Main.createCommandLine()
              .execute(
                  "benchmark",
                  "--profile=ci",
                  "--tablets=200",
                  "--tables=3",
                  "--extra-columns=2",
                  "--restricted-user",
                  "--scenario=" + String.join(",", SCENARIOS),
                  "--seconds=1",
                  "--warm-up-seconds=0",
                  "--mysql=" + cluster.getClient(0).mysqlAddress(),
                  "--http=" + cluster.getClient(0).httpAddress(),
                  "--output=" + outputFile);

      assertThat(exitCode).isZero();
    }

    List<JsonNode> reports =
        new ObjectMapper()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(outputFile.toFile())
            .readAll();
    assertThat(reports)
        .hasSameSizeAs(SCENARIOS)
        .allMatch(report -> report.at("/loads/count").asInt() > 0)
        .allMatch(report -> report.at("/loads/failed").asInt(-1) == 0);
  }
}
