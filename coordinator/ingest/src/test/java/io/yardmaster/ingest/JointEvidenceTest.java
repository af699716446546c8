package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.ingest.transaction.JointCommit;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.LoadLabel;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that has staged the rows of one table is no evidence for those of another. */
class JointEvidenceTest {
  private static final long TXN_ID = 1;

  private final FakeCluster cluster = new FakeCluster(1, 3);

  @Test
  void recordHasExactlyTheStagedReplicasOfEachPart() {
    Table first = cluster.master.createTable(1, 1, cluster.random);
    Table second = cluster.master.createTable(1, 1, cluster.random);
    JointCommit joint =
        new JointCommit(
            cluster.getService(0).getTransactionContext(),
            TXN_ID,
            /* partCount= */ 2,
            List.of(LoadLabel.newBuilder().setLabel("a").build()),
            List.of());

    var _ = joint.commit(createPart(first, 0, 1), Duration.ofSeconds(1));
    var _ = joint.commit(createPart(second, 1, 2), Duration.ofSeconds(1));
    cluster.loop.advanceMillis(100);

    Commit commit = cluster.master.acceptedCommits.getFirst();
    assertThat(listStagedNodeIds(commit, first)).containsExactlyInAnyOrder(0L, 1L);
    assertThat(listStagedNodeIds(commit, second)).containsExactlyInAnyOrder(1L, 2L);
  }

  private Commit createPart(Table table, long... nodeIds) {
    Commit.Builder part = Commit.newBuilder().setTxnId(TXN_ID).setTableId(table.id());
    part.addLabelsBuilder();
    part.addPartitionsBuilder().setPartitionId(table.getPartition("p0").id());
    part.getStagedBuilder().setReplicaIdLimit(Long.MAX_VALUE);
    for (long nodeId : nodeIds) {
      part.getStagedBuilder().addNodeIds(nodeId).addIncarnationHashes(0);
    }
    return part.build();
  }

  private List<Long> listStagedNodeIds(Commit commit, Table table) {
    MetadataImage image = cluster.master.getImage();
    TabletLayout layout = image.getPartition(table.getPartition("p0").id()).layout();
    // The fake image allocates no ids, so it has no usable limit.
    StagedAcknowledgments staged =
        new StagedAcknowledgments(
            commit.getStaged().toBuilder().setReplicaIdLimit(Long.MAX_VALUE).build(),
            image.nodes());
    return IntStream.range(0, layout.getSlotCount())
        .filter(slot -> staged.isStaged(layout, slot))
        .mapToObj(layout::getNodeId)
        .toList();
  }
}
