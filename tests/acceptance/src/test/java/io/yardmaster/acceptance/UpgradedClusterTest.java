package io.yardmaster.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A cluster that starts at feature level 3, and loads with Doris's default strictness. */
class UpgradedClusterTest {
  private static TestCluster cluster;
  private static CoordinatorClient client;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .putCoordinatorSetting("bootstrap_feature_level", "3")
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
  void raisesTheFeatureLevelOnlyWithinTheSupportedRange() {
    assertThatThrownBy(() -> client.executeSql("ALTER SYSTEM SET FEATURE LEVEL 99"))
        .hasStackTraceContaining("supports up to");
    client.executeSql("ALTER SYSTEM SET FEATURE LEVEL 4");
    client.executeSql("ALTER SYSTEM SET FEATURE LEVEL 4");
    assertThatThrownBy(() -> client.executeSql("ALTER SYSTEM SET FEATURE LEVEL 3"))
        .hasStackTraceContaining("cannot be lowered");
    assertThat(client.executeSql("SHOW FRONTENDS").getFirst()).containsEntry("FeatureLevel", "4");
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
