package io.yardmaster.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A cluster that starts at feature level 1, and loads with Doris's default strictness. */
class UpgradedClusterTest {
  private static TestCluster cluster;
  private static CoordinatorClient client;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .putCoordinatorSetting("bootstrap_feature_level", "1")
            .putCoordinatorSetting("load_strict_mode", "false")
            .start();
    client = cluster.getClient(0);
    client.executeSql("CREATE DATABASE freight");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesNewStatementsUntilTheFeatureLevelIsRaised() {
    client.executeSql(
        "CREATE TABLE freight.daily (day INT NOT NULL) PARTITION BY RANGE (day) (PARTITION old VALUES LESS THAN (10)) PROPERTIES ('replication_num' = '1')");
    List<String> statements =
        List.of(
            "INSERT OVERWRITE TABLE freight.daily VALUES (1)",
            "ALTER TABLE freight.daily ADD TEMPORARY PARTITION fix VALUES LESS THAN (10)",
            "ALTER TABLE freight.daily REPLACE PARTITION (old) WITH TEMPORARY PARTITION (fix)",
            "ALTER TABLE freight.daily DROP TEMPORARY PARTITION IF EXISTS fix",
            "ALTER TABLE freight.daily ADD COLUMN loaded DATETIME DEFAULT CURRENT_TIMESTAMP",
            "ALTER TABLE freight.daily SET ('dynamic_partition.time_unit' = 'DAY', 'dynamic_partition.end' = '1', 'dynamic_partition.prefix' = 'p')");

    for (String sql : statements) {
      assertThatThrownBy(() -> client.executeSql(sql), "%s", sql)
          .hasStackTraceContaining("needs feature level 2");
    }

    client.executeSql("ALTER SYSTEM SET FEATURE LEVEL 2");
    statements.forEach(client::executeSql);
  }

  @Test
  void loadsNullForAnInvalidValueUnlessTheSenderAsksForStrictMode() {
    client.executeSql(
        "CREATE TABLE freight.scans (id INT, seen DATETIME) PROPERTIES ('replication_num' = '1')");

    assertThat(sendInvalidRow(Map.of())).isEqualTo("Success");
    assertThat(sendInvalidRow(Map.of("strict_mode", "true"))).isEqualTo("Fail");

    assertThat(client.executeSql("SELECT id FROM freight.scans WHERE seen IS NULL"))
        .containsExactly(Map.of("id", "1"));
  }

  private static String sendInvalidRow(Map<String, String> headers) {
    return client
        .sendStreamLoad("freight", "scans", headers, "1\t0000-00-00 00:00:00")
        .path("Status")
        .asText();
  }
}
