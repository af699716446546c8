package io.yardmaster.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Restores what CREATE TABLE cannot express from a manifest. */
class AlteredTableExportTest {
  private static final String ADD_COLUMN =
      "ALTER TABLE freight.daily ADD COLUMN loaded DATETIME(6) DEFAULT CURRENT_TIMESTAMP";

  @Test
  void keepsTemporaryPartitionAndTimeOfAddedColumn() throws IOException {
    try (CutOverFixture fixture =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3))) {

      fixture.adoptTier();
      executeSql(
          fixture,
          "CREATE TABLE freight.daily (day INT) PARTITION BY RANGE (day) (PARTITION old VALUES LESS THAN (10)) DISTRIBUTED BY HASH (day) BUCKETS 2");
      executeSql(fixture, "INSERT INTO freight.daily VALUES (1)");
      executeSql(
          fixture, "ALTER TABLE freight.daily ADD TEMPORARY PARTITION fix VALUES LESS THAN (10)");
      assertThat(
              fixture
                  .getClient()
                  .sendStreamLoad("freight", "daily", Map.of("temporary_partitions", "fix"), "2")
                  .path("Status")
                  .asText())
          .isEqualTo("Success");
      assertThatThrownBy(() -> executeSql(fixture, ADD_COLUMN))
          .hasStackTraceContaining("FINALIZE CUTOVER");
      executeSql(fixture, "ALTER SYSTEM FINALIZE CUTOVER");
      executeSql(fixture, ADD_COLUMN);
      List<Map<String, String>> expectedRows =
          executeSql(fixture, "SELECT * FROM freight.daily WHERE loaded IS NOT NULL");

      Path manifestFile = fixture.resolveFile("backup.jsonl");
      fixture.runCommand("export --output " + manifestFile).requireSuccess();
      fixture.testCluster.replaceCoordinators();
      fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();

      fixture.runCommand("adopt run --manifest " + manifestFile).requireSuccess();

      assertThat(executeSql(fixture, "SELECT * FROM freight.daily"))
          .hasSize(1)
          .isEqualTo(expectedRows);

      executeSql(
          fixture,
          "ALTER TABLE freight.daily REPLACE PARTITION (old) WITH TEMPORARY PARTITION (fix)");
      assertThat(executeSql(fixture, "SELECT day FROM freight.daily"))
          .containsExactly(Map.of("day", "2"));
    }
  }

  @Test
  void needsLevelFourAndKeepsRecycledTemporaryPartitionAndRangeOfSums() throws IOException {
    try (CutOverFixture fixture =
        new CutOverFixture(
            TestCluster.builder()
                .putCoordinatorSetting("bootstrap_feature_level", "3")
                .setCoordinatorCount(1)
                .setNodeCount(3))) {
      fixture.adoptTier();
      raiseFeatureLevel(fixture);
      List.of(
              "ALTER SYSTEM FINALIZE CUTOVER",
              "CREATE TABLE freight.totals (id INT, total BIGINT SUM, price DECIMAL(38, 2) SUM) AGGREGATE KEY(id) PARTITION BY RANGE(id) (PARTITION large VALUES LESS THAN (2), PARTITION small VALUES LESS THAN (3)) DISTRIBUTED BY HASH(id) BUCKETS 1",
              "INSERT INTO freight.totals VALUES (1, %d, 1), (2, 5, 1)".formatted(Long.MAX_VALUE),
              "ALTER TABLE freight.totals ADD TEMPORARY PARTITION fix VALUES [(2), (3))",
              "INSERT INTO freight.totals TEMPORARY PARTITION (fix) VALUES (2, 7, 1)",
              "ALTER TABLE freight.totals DROP TEMPORARY PARTITION fix")
          .forEach(sql -> executeSql(fixture, sql));
      Path manifestFile = fixture.resolveFile("backup.jsonl");
      fixture.runCommand("export --output " + manifestFile).requireSuccess();
      fixture.testCluster.replaceCoordinators();
      fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();

      for (String command : List.of("adopt preload", "adopt run")) {
        CutOverFixture.assertRefused(
            fixture.runCommand(command + " --manifest " + manifestFile), "needs feature level 4");
      }
      raiseFeatureLevel(fixture);
      fixture.runCommand("adopt run --manifest " + manifestFile).requireSuccess();

      // A manifest has no bounds of the stored sums.
      assertThatThrownBy(() -> executeSql(fixture, "INSERT INTO freight.totals VALUES (1, 1, 1)"))
          .hasMessageContaining("SUM column total");
      executeSql(fixture, "INSERT INTO freight.totals VALUES (1, -1, 1), (2, 1, 1)");
      executeSql(fixture, "RECOVER PARTITION fix FROM freight.totals");
      assertThat(executeSql(fixture, "SELECT total FROM freight.totals ORDER BY id"))
          .extracting(row -> row.get("total"))
          .containsExactly(String.valueOf(Long.MAX_VALUE - 1), "6");
      assertThat(executeSql(fixture, "SELECT total FROM freight.totals TEMPORARY PARTITION (fix)"))
          .containsExactly(Map.of("total", "7"));
    }
  }

  /** A master that has just begun its term refuses until it has each coordinator's heartbeat. */
  private static void raiseFeatureLevel(CutOverFixture fixture) {
    Polling.requireWithin(
        Duration.ofMinutes(1),
        "feature level 4",
        () ->
            catchThrowable(() -> executeSql(fixture, "ALTER SYSTEM SET FEATURE LEVEL 4")) == null);
  }

  @CanIgnoreReturnValue
  private static List<Map<String, String>> executeSql(CutOverFixture fixture, String sql) {
    return fixture.getClient().executeSql(sql);
  }
}
