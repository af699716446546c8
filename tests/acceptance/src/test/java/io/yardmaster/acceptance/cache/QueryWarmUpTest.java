package io.yardmaster.acceptance.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import io.yardmaster.testing.fault.FaultInjector;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class QueryWarmUpTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String PANEL = "SELECT count(*), sum(id) FROM freight.events WHERE hub = ";

  @Test
  void answersThePanelsOfItsPeersWithoutAScanAfterARestart() {
    try (TestCluster testCluster = TestCluster.builder().setNodeCount(1).start()) {
      Member master = testCluster.getCluster().waitForMaster();
      Member follower =
          Iterables.find(
              testCluster.getCluster().getCoordinators(), member -> !member.equals(master));
      CoordinatorClient client = master.client();
      client.executeSql("CREATE DATABASE freight");
      client.executeSql(
          "CREATE TABLE freight.events (id INT, hub INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH(id) BUCKETS 1 PROPERTIES ('replication_num' = '1')");
      client.executeSql("INSERT INTO freight.events VALUES (1, 1), (2, 2)");
      for (int hub = 0; hub < 50; hub++) {
        client.executeSql(PANEL + hub);
      }

      new FaultInjector(testCluster.getCluster()).killMember(follower).close();
      Polling.requireWithin(
          TIMEOUT,
          "the follower to serve clients",
          () -> follower.client().fetchHealth().isAvailable());

      assertThat(follower.client().executeSql("EXPLAIN ANALYZE " + PANEL + 2).toString())
          .contains("maintainedPartitions=1");
    }
  }
}
