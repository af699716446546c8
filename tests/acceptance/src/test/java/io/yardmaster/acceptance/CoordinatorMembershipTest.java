package io.yardmaster.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Changes the coordinators of a running cluster through SQL, while no load may fail. */
@Tag("long")
class CoordinatorMembershipTest {
  private final AtomicInteger loadCount = new AtomicInteger();

  @Test
  void replacesAndRestartsCoordinatorsWithoutFailedLoad() {
    try (TestCluster testCluster = TestCluster.builder().setNodeCount(3).start()) {
      LocalCluster cluster = testCluster.getCluster();
      Member formerMaster = cluster.waitForMaster();
      CoordinatorClient client = getOtherClient(cluster, formerMaster);
      client.executeSql("CREATE DATABASE freight");
      client.executeSql(
          "CREATE TABLE freight.events (id INT) DUPLICATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 2");

      runUnderLoad(
          client,
          () -> {
            client.executeSql("ALTER SYSTEM DROP FOLLOWER '%s'".formatted(formerMaster.address()));
            cluster.getProcess(formerMaster).kill();
            Directories.deleteTree(formerMaster.dataDirectory());
            cluster.startMember(formerMaster);
            Polling.requireWithin(
                Duration.ofMinutes(1),
                "the empty coordinator",
                () -> isWaitingToBeAdded(formerMaster));
            client.executeSql("ALTER SYSTEM ADD OBSERVER '%s'".formatted(formerMaster.address()));
            assertAllLoadsVisible(formerMaster);
            client.executeSql("ALTER SYSTEM ADD FOLLOWER '%s'".formatted(formerMaster.address()));
          });
      for (Member member : cluster.getCoordinators()) {
        runUnderLoad(
            getOtherClient(cluster, member),
            () -> {
              MemberProcess.terminateAll(List.of(cluster.getProcess(member)));
              cluster.start();
            });
      }

      cluster
          .getCoordinators()
          .forEach(member -> assertThat(countRows(member)).isEqualTo(loadCount.get()));
      assertThat(cluster.fetchHealth().values())
          .extracting(CoordinatorClient.Health::role)
          .containsExactlyInAnyOrder("master", "follower", "follower");
    }
  }

  private void runUnderLoad(CoordinatorClient client, Runnable operation) {
    CompletableFuture<Void> running =
        CompletableFuture.runAsync(operation, Thread::startVirtualThread);
    do {
      assertThat(
              client
                  .sendStreamLoad("freight", "events", Map.of(), loadCount + "\n")
                  .path("Status")
                  .asText())
          .isEqualTo("Success");
      loadCount.incrementAndGet();
    } while (!running.isDone());
    running.join();
  }

  private void assertAllLoadsVisible(Member member) {
    int expectedCount = loadCount.get();
    assertThat(countRows(member)).isGreaterThanOrEqualTo(expectedCount);
  }

  private static int countRows(Member member) {
    return Integer.parseInt(
        member.client().executeSql("SELECT COUNT(*) AS n FROM freight.events").getFirst().get("n"));
  }

  private static boolean isWaitingToBeAdded(Member member) {
    try {
      return member
          .client()
          .fetchText("/api/health", Duration.ofSeconds(5))
          .contains("once it has been added");
    } catch (ClusterException e) {
      return false;
    }
  }

  private static CoordinatorClient getOtherClient(LocalCluster cluster, Member member) {
    List<Member> coordinators = cluster.getCoordinators();
    return coordinators.get((member.index() + 1) % coordinators.size()).client();
  }
}
