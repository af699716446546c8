package io.yardmaster.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import io.yardmaster.cli.Main;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class RoutineLoadRecoveryTest {
  @Test
  void repeatsNoRowAfterRecoveryFromOlderManifest(@TempDir Path directory) throws Exception {
    try (KafkaBrokers kafka = new KafkaBrokers(directory, 1);
        TestCluster cluster =
            TestCluster.builder().setCoordinatorCount(1).setNodeCount(1).start()) {
      CoordinatorClient client = cluster.getClient(0);
      kafka.createTopic("scans", 1);
      client.executeSql("CREATE DATABASE feeds");
      client.executeSql(
          "CREATE TABLE feeds.scans (id INT) DISTRIBUTED BY HASH(id) BUCKETS 1 PROPERTIES ('replication_num' = '1')");
      client.executeSql(
          "CREATE ROUTINE LOAD feeds.job ON scans PROPERTIES ('max_error_number' = '1') FROM KAFKA ('kafka_broker_list' = '%s', 'kafka_topic' = 'scans', 'property.security.protocol' = 'SASL_SSL', 'property.ssl.ca.pem' = '%s', 'property.sasl.username' = '%s', 'property.sasl.password' = '%s')"
              .formatted(
                  kafka.getBrokerList("SASL_SSL"),
                  kafka.getCertificatePem(),
                  KafkaBrokers.USER,
                  KafkaBrokers.PASSWORD));
      kafka.produce("scans", 0, "bad", "1");
      awaitIds(client, "1");
      Path manifest = directory.resolve("manifest.jsonl");
      runCommand(cluster, "export", "--output", manifest.toString());
      kafka.produce("scans", 0, "2");
      awaitIds(client, "1", "2");

      cluster.replaceCoordinators();
      runCommand(cluster, "adopt", "fence", "--manifest", manifest.toString());
      runCommand(cluster, "adopt", "run", "--recover", "--manifest", manifest.toString());

      assertThat(Files.readString(manifest)).doesNotContain(KafkaBrokers.PASSWORD);
      assertThat(client.executeSql("SHOW ROUTINE LOAD FROM feeds").getFirst())
          .containsEntry("State", "PAUSED")
          .containsEntry("Progress", "{\"0\":\"1\"}");
      assertThat(client.executeSql("SHOW ROUTINE LOAD ERRORS FROM feeds")).hasSize(1);
      assertThatThrownBy(() -> client.executeSql("RESUME ROUTINE LOAD FOR feeds.job"))
          .hasStackTraceContaining("recovered from a backup");
      client.executeSql(
          "ALTER ROUTINE LOAD FOR feeds.job FROM KAFKA ('kafka_partitions' = '0', 'kafka_offsets' = '3')");
      client.executeSql("RESUME ROUTINE LOAD FOR feeds.job");
      kafka.produce("scans", 0, "3");
      awaitIds(client, "1", "2", "3");
    }
  }

  private static void runCommand(TestCluster cluster, String... arguments) {
    String configOption =
        "--config=" + cluster.getCluster().getCoordinators().getFirst().configFile();
    assertThat(Main.createCommandLine().execute(ObjectArrays.concat(arguments, configOption)))
        .isZero();
  }

  private static void awaitIds(CoordinatorClient client, String... expectedIds) {
    Supplier<List<String>> ids =
        () ->
            Lists.transform(
                client.executeSql("SELECT id FROM feeds.scans ORDER BY id"), row -> row.get("id"));
    var _ = Polling.waitUntil(Duration.ofMinutes(1), () -> ids.get().size() >= expectedIds.length);
    assertThat(ids.get()).containsExactly(expectedIds);
  }
}
