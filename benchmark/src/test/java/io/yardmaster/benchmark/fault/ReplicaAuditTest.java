package io.yardmaster.benchmark.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.protocol.PublishVersionsRequest;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.TransactionVersions;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.TestCluster;
import io.yardmaster.testing.fault.ReplicaAudit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shows that the audit can fail, by publishing different transactions as one version. */
@Tag("long")
class ReplicaAuditTest {
  @Test
  void reportsStagedLaggingAndDivergentReplicas() throws IOException {
    try (TestCluster testCluster =
        TestCluster.builder()
            .putCoordinatorSetting("max_logged_load_bytes", "0")
            .setCoordinatorCount(1)
            .setNodeCount(3)
            .start()) {
      LocalCluster cluster = testCluster.getCluster();
      List<Member> nodes = cluster.getNodes();
      ProbeTable table = ProbeTable.create(testCluster.getClient(0), "t");
      long firstId = table.preCommitLargeLoad(testCluster.getClient(0), "first", 1, 2, 3);
      long secondId = table.preCommitLargeLoad(testCluster.getClient(0), "second", 1, 2, 4);
      assertThat(new ReplicaAudit(nodes).verifyRepair(Duration.ZERO)).isEmpty();
      cluster.getProcess(cluster.waitForMaster()).kill();

      assertThat(new ReplicaAudit(nodes).verifyCleanup(Duration.ZERO))
          .get()
          .asString()
          .contains("staged");

      publishVersion(nodes.get(0), firstId);
      publishVersion(nodes.get(1), firstId);
      assertThat(new ReplicaAudit(nodes).verifyRepair(Duration.ZERO))
          .get()
          .asString()
          .contains("storage-3 at version 1");

      publishVersion(nodes.get(2), secondId);
      assertThat(new ReplicaAudit(nodes).verifyRepair(Duration.ZERO))
          .get()
          .asString()
          .contains("differs");
    }
  }

  private static void publishVersion(Member node, long transactionId) throws IOException {
    try (NodeProbe probe = new NodeProbe(node)) {
      Reply state = probe.fetchReplicas();
      TransactionVersions.Builder versions =
          TransactionVersions.newBuilder().setTxnId(transactionId);
      state.getGetReplicas().getReplicasList().stream()
          .filter(replica -> replica.getStagedTxnIdsList().contains(transactionId))
          .forEach(
              replica ->
                  versions
                      .addPartitionsBuilder()
                      .setPartitionId(replica.getPartitionId())
                      .setVersion(2));
      probe.sendRead(
          Request.newBuilder()
              .setEpoch(state.getEpoch())
              .setPublishVersions(PublishVersionsRequest.newBuilder().addTransactions(versions)));
    }
  }
}
