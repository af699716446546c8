package io.yardmaster.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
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

  @CanIgnoreReturnValue
  private static List<Map<String, String>> executeSql(CutOverFixture fixture, String sql) {
    return fixture.getClient().executeSql(sql);
  }
}
