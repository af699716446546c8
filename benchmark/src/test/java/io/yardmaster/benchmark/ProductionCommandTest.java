package io.yardmaster.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import io.yardmaster.benchmark.production.query.QueryTemplate;
import io.yardmaster.benchmark.production.query.TrackingQueries;
import io.yardmaster.cli.Main;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProductionCommandTest {
  private static final long GIB = 1L << 30;

  @TempDir Path directory;

  @Test
  void verifiesEveryKindOfLoadAndQueryThroughSlowNodes() throws IOException {
    Path outputFile = directory.resolve("run.jsonl");

    int exitCode =
        Main.createCommandLine()
            .execute(
                "benchmark",
                "production",
                "--scale=0.002",
                "--coordinators=1",
                "--tables=4",
                "--tablets=100",
                "--megabytes-per-second=0.2",
                "--loads-per-minute=300",
                "--queries-per-second=10",
                "--preload-rows=3000",
                "--bi-queries-per-second=15",
                "--selective-queries-per-second=5",
                "--node-delay-ms=10",
                "--fault=sender-outage",
                "--fault-seconds=2",
                "--warm-up-seconds=0",
                "--seconds=6",
                "--drain-seconds=120",
                "--max-lag-ms=120000",
                "--output=" + outputFile);

    assertThat(exitCode).isZero();
    JsonNode report = new ObjectMapper().readTree(outputFile.toFile());
    assertThat(report.at("/loads/failed").asInt(-1)).isZero();
    assertThat(report.at("/queries/failed").asInt(-1)).isZero();
    assertThat(report.path("intervals")).hasSize(2);
    assertThat(report.at("/intervals/0/load_p99_ms").asDouble()).isGreaterThan(1000);
    assertThat(report.at("/fault/kind").asText()).isEqualTo("sender-outage");
    assertThat(report.at("/load_categories/two_phase/count").asInt()).isPositive();
    assertThat(report.at("/load_categories/small/phase_ms/write/p50").asDouble())
        .isGreaterThanOrEqualTo(10);
    for (QueryTemplate template :
        Iterables.concat(TrackingQueries.BI_QUERIES, TrackingQueries.SELECTIVE_QUERIES)) {
      assertThat(report.path("query_shape_ms").has(template.name())).as(template.name()).isTrue();
    }
    assertThat(report.path("answers_verified").asInt())
        .isGreaterThan(report.at("/queries/count").asInt());
  }

  @Test
  void scalesToScarcestResource() {
    assertThat(new MachineSize(64, 128 * GIB, 500 * GIB).computeScale(9e9)).isEqualTo(1);
    assertThat(new MachineSize(16, 128 * GIB, 500 * GIB).computeScale(9e9)).isEqualTo(0.5);
    assertThat(new MachineSize(32, 24 * GIB, 500 * GIB).computeScale(9e9)).isEqualTo(0.25);
    assertThat(new MachineSize(32, 128 * GIB, 4_050_000_000L).computeScale(9e9)).isEqualTo(0.1);
  }
}
