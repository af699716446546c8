package io.yardmaster.benchmark.fault;

import static io.yardmaster.benchmark.fault.LoadedCluster.LIGHT_TRAFFIC;
import static io.yardmaster.benchmark.fault.LoadedCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.benchmark.workload.Warehouse;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.TestCluster;
import io.yardmaster.testing.fault.Fault;
import io.yardmaster.testing.fault.ReplicaAudit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Failures of reports and repair that were reported against comparable systems. */
class RepairScenariosTest {
  @Test
  @Tag("long")
  void keepsLoadingThroughRepeatedReportStorms() {
    int nodeCount = Math.max(4, Scale.scaleCount(100));
    Warehouse warehouse =
        Warehouse.createScaled(nodeCount * 10_000 / 3, new Warehouse.BucketCounts(48, 16, 4));
    TestCluster.Builder builder =
        TestCluster.builder().setNodeCount(nodeCount).putNodeSetting("report_interval", "2s");
    try (LoadedCluster loaded = LoadedCluster.start(builder, warehouse, LIGHT_TRAFFIC)) {
      CoordinatorClient master = loaded.cluster.waitForMaster().client();
      int expectedReplicaCount = listReplicaIds(loaded.cluster.getNodes()).size();
      List<ProbeTable> tables =
          IntStream.range(0, 100)
              .mapToObj(index -> ProbeTable.create(master, "t" + index))
              .toList();

      for (ProbeTable table : tables) {
        master.executeSql("ALTER TABLE " + table + " DROP PARTITION low FORCE");
        master.executeSql("ALTER TABLE " + table + " DROP PARTITION high FORCE");
        loaded.waitForLoads(1);
        assertThat(master.fetchHealth().onlineNodeCount()).isEqualTo(nodeCount);
      }

      Polling.requireWithin(
          TIMEOUT,
          "the dropped replicas to disappear",
          () -> listReplicaIds(loaded.cluster.getNodes()).size() == expectedReplicaCount);
      assertThat(loaded.verifyPromises().loads().getErrorKinds()).isEmpty();
    }
  }

  @Test
  void keepsClonedReplicasWhenOlderReportsArrive() {
    try (LoadedCluster loaded =
        LoadedCluster.start(createQuickRepairBuilder().putNodeSetting("report_interval", "1s"))) {
      List<Member> survivors = loaded.cluster.getNodes().subList(1, 4);
      Set<Long> repairedReplicaIds;

      try (Fault _ = loaded.network.blockCalls(survivors, loaded.cluster.getCoordinators())) {
        loaded.faults.killMember(loaded.cluster.getNodes().getFirst());
        assertThat(new ReplicaAudit(survivors).verifyRepair(TIMEOUT)).isEmpty();
        repairedReplicaIds = listReplicaIds(survivors);
      }
      loaded.waitForLoads(150);

      assertThat(listReplicaIds(survivors)).isEqualTo(repairedReplicaIds);
      loaded.verifyPromises();
    }
  }

  @Test
  @Tag("long")
  void failsNoQueryWhenLaggingNodeReturns() {
    try (LoadedCluster loaded = LoadedCluster.start()) {
      try (Fault _ = loaded.faults.killMember(loaded.cluster.getNodes().getFirst())) {
        Polling.sleep(Scale.scaleDuration(Duration.ofMinutes(10)));
      }
      loaded.waitForLoads(200);

      assertThat(loaded.verifyPromises().queries().getErrorKinds()).isEmpty();
    }
  }

  @Test
  @Tag("long")
  void completesSlowClonesWhileVersionsKeepArriving() {
    try (LoadedCluster loaded = LoadedCluster.start(createQuickRepairBuilder())) {
      List<Member> nodes = loaded.cluster.getNodes();
      List<Member> survivors = nodes.subList(1, 4);
      int expectedReplicaCount = listReplicaIds(nodes).size();

      // Each call from one node to another, and so each clone, takes 20 s.
      try (Fault _ =
          loaded.network.delayBothWays(nodes, nodes, Scale.scaleDuration(Duration.ofSeconds(10)))) {
        loaded.faults.killMember(nodes.getFirst());
        assertThat(new ReplicaAudit(survivors).verifyRepair(TIMEOUT.multipliedBy(2))).isEmpty();
        // A second audit demands the versions that arrived during the first.
        assertThat(new ReplicaAudit(survivors).verifyRepair(TIMEOUT)).isEmpty();
      }

      assertThat(listReplicaIds(survivors)).hasSize(expectedReplicaCount);
      loaded.verifyPromises();
    }
  }

  @Test
  void decommissionsHalfOfNodesDespiteRecoverableTable() {
    try (LoadedCluster loaded = LoadedCluster.start(TestCluster.builder().setNodeCount(6))) {
      CoordinatorClient client = loaded.getClients().getFirst();
      ProbeTable table = ProbeTable.create(client, "t");
      assertThat(ProbeTable.isVisible(table.sendLoad(client, "before", 1, ProbeTable.HIGH_ID)))
          .isTrue();
      client.executeSql("DROP TABLE " + table);
      List<Member> leavingNodes = loaded.cluster.getNodes().subList(0, 3);

      leavingNodes.forEach(
          node ->
              client.executeSql(
                  "ALTER SYSTEM DECOMMISSION BACKEND '%s'".formatted(node.address())));
      Polling.requireWithin(
          TIMEOUT, "the nodes to leave", () -> client.fetchHealth().nodeCount() == 3);
      leavingNodes.forEach(loaded.faults::killMember);

      client.executeSql("RECOVER TABLE " + table);
      assertThat(table.selectIds(client)).containsExactly(1L, ProbeTable.HIGH_ID);
      assertThat(loaded.verifyPromises().loads().getErrorKinds()).isEmpty();
    }
  }

  private static TestCluster.Builder createQuickRepairBuilder() {
    return TestCluster.builder()
        .setNodeCount(4)
        .putCoordinatorSetting("dead_node_grace_period", "5s");
  }

  private static Set<Long> listReplicaIds(List<Member> nodes) {
    Set<Long> replicaIds = new HashSet<>();
    for (Member node : nodes) {
      try (NodeProbe probe = new NodeProbe(node)) {
        probe
            .fetchReplicas()
            .getGetReplicas()
            .getReplicasList()
            .forEach(replica -> replicaIds.add(replica.getReplicaId()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return replicaIds;
  }
}
