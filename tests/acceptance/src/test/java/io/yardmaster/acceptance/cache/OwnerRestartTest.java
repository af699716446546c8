package io.yardmaster.acceptance.cache;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.query.routing.RoutingQueryExecutor;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the owners of a query have its results on disk, so a restart must not choose others. */
class OwnerRestartTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String PANEL = "SELECT count(*) FROM freight.events WHERE hub = 1";

  @Test
  void keepsAssignedOwnersAfterAKillOfAllCoordinators() {
    try (TestCluster testCluster =
        TestCluster.builder()
            .setNodeCount(1)
            .putCoordinatorSetting(RoutingQueryExecutor.MIN_ROW_COUNT.name(), "0")
            .putCoordinatorSetting("target_scheduling_delay", "0s")
            .start()) {
      LocalCluster cluster = testCluster.getCluster();
      CoordinatorClient client = testCluster.getClient(0);
      client.executeSql("CREATE DATABASE freight");
      client.executeSql(
          "CREATE TABLE freight.events (id INT, hub INT) UNIQUE KEY (id) DISTRIBUTED BY HASH(id) BUCKETS 1 PROPERTIES ('replication_num' = '1')");
      client.executeSql("INSERT INTO freight.events VALUES (1, 1)");
      Member hashedOwner = waitForOwners(cluster).getFirst();
      List<Member> survivors =
          cluster.getCoordinators().stream().filter(member -> !member.equals(hashedOwner)).toList();
      Polling.requireWithin(
          TIMEOUT,
          "the table to be busy enough for an assignment",
          () -> {
            for (int run = 0; run < 200; run++) {
              hashedOwner.client().executeSql(PANEL);
            }
            return cluster.getCoordinators().stream().allMatch(OwnerRestartTest::hasAssignment);
          });
      cluster.getProcess(hashedOwner).kill();
      Polling.requireWithin(
          TIMEOUT,
          "the survivors to save themselves as the owners",
          () -> survivors.stream().allMatch(member -> hasSavedOwners(member, survivors)));

      MemberProcess.killAll(Lists.transform(survivors, cluster::getProcess));
      cluster.start();

      Polling.requireWithin(
          TIMEOUT, "the master to publish the saved assignment", () -> hasAssignment(hashedOwner));
      assertThat(waitForOwners(cluster)).isEqualTo(survivors);
    }
  }

  private static List<Member> waitForOwners(LocalCluster cluster) {
    List<Member> owners = new ArrayList<>();
    Polling.requireWithin(
        TIMEOUT,
        "exactly two coordinators to answer the panel themselves",
        () -> {
          owners.clear();
          cluster.getCoordinators().stream().filter(OwnerRestartTest::isOwner).forEach(owners::add);
          return owners.size() == 2;
        });
    return owners;
  }

  private static boolean isOwner(Member coordinator) {
    return !coordinator
        .client()
        .executeSql("EXPLAIN ANALYZE " + PANEL)
        .toString()
        .contains("Routed owner=");
  }

  private static boolean hasAssignment(Member coordinator) {
    return MetricsPage.fetch(coordinator.client(), TIMEOUT)
            .orElseThrow()
            .sumValues("yardmaster_cluster_owner_assignments")
        > 0;
  }

  private static boolean hasSavedOwners(Member coordinator, List<Member> owners) {
    try {
      String plan = Files.readString(coordinator.dataDirectory().resolve("owner-plan"), ISO_8859_1);
      return owners.stream().allMatch(owner -> plan.contains(owner.address()));
    } catch (IOException _) {
      return false;
    }
  }
}
