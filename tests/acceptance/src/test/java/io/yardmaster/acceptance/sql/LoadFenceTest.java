package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class LoadFenceTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration LONGER_THAN_ONE_LEASE = Duration.ofSeconds(12);

  @Test
  void rejectsLoadsUntilTheCoordinatorOfTheOverwriteDies() throws Exception {
    try (TestCluster testCluster =
        TestCluster.builder().setCoordinatorCount(3).setNodeCount(1).start()) {
      LocalCluster cluster = testCluster.getCluster();
      Member master = cluster.waitForMaster();
      Member follower =
          cluster.getCoordinators().stream()
              .filter(member -> !member.equals(master))
              .findFirst()
              .orElseThrow();
      CoordinatorClient client = master.client();
      client.executeSql("CREATE DATABASE freight");
      client.executeSql(
          "CREATE TABLE freight.daily (day INT) PARTITION BY LIST (day) (PARTITION p1 VALUES IN (1), PARTITION p2 VALUES IN (2)) PROPERTIES ('replication_num' = '1')");
      // The overwrite waits for this load, which is never committed.
      assertThat(
              isSuccess(
                  client.sendStreamLoad(
                      "freight", "daily", Map.of("two_phase_commit", "true"), "1")))
          .isTrue();
      try (Connection connection = follower.client().openConnection()) {
        executeSql(connection, "SET overwrite_rejects_loads = true");
        Thread.startVirtualThread(
            new FutureTask<>(
                () ->
                    executeSql(
                        connection,
                        "INSERT OVERWRITE TABLE freight.daily PARTITION (p1) VALUES (1)")));

        Polling.requireWithin(TIMEOUT, "a rejected load", () -> !isSuccess(loadRow(client, "1")));
        Polling.sleep(LONGER_THAN_ONE_LEASE);
        JsonNode rejection = loadRow(client, "1");
        assertThat(rejection.path("Message").asText()).contains("INSERT OVERWRITE");
        assertThat(rejection.path("Retryable").asBoolean()).isTrue();
        assertThat(isSuccess(loadRow(client, "2"))).isTrue();

        cluster.getProcess(follower).kill();
        Polling.requireWithin(TIMEOUT, "an accepted load", () -> isSuccess(loadRow(client, "1")));
      }
    }
  }

  private static JsonNode loadRow(CoordinatorClient client, String row) {
    return client.sendStreamLoad("freight", "daily", Map.of(), row);
  }

  private static boolean isSuccess(JsonNode reply) {
    return reply.path("Status").asText().equals("Success");
  }
}
