package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.DivergedReplica;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.ReplicaChange;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import io.yardmaster.protocol.ReplicaInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaReplayTest extends ReplayTestBase {
  @Test
  void countsNewReplicaOnlyOnceItHasCaughtUp() {
    loadVisibly("a");
    applyChange(newChange().setAddNodeId(4));

    assertThat(commit(newCommit("b", 1, 4)).getAbortCause())
        .isEqualTo(AbortCause.NO_REPLICA_MAJORITY);
    assertThat(applyChange(newChange(2, 2, 2, 1).setPromoteReplicaId(getReplica(4).id())))
        .isFalse();
    assertThat(applyChange(newChange(2, 2, 2, 2).setPromoteReplicaId(getReplica(4).id()))).isTrue();
    assertThat(getPartition("p10").layout().getMajority(0)).isEqualTo(3);
  }

  @Test
  void replacesVoterOnlyIfCommittedLoadKeepsItsMajority() {
    applyChange(newChange().setAddNodeId(4));
    commit(newCommit("a", 1, 2));
    ReplicaChange.Builder promotion = newChange(1, 1, 1, 1).setPromoteReplicaId(getReplica(4).id());

    assertThat(applyChange(promotion.setReplacedReplicaId(getReplica(1).id()))).isFalse();
    assertThat(applyChange(promotion.setReplacedReplicaId(getReplica(3).id()))).isTrue();
    assertThat(getPartition("p10").layout().getTablet(0).getVoters())
        .extracting(Replica::nodeId)
        .containsExactly(1L, 2L, 4L);
  }

  @Test
  void ignoresReplicaThatWriterDidNotKnow() {
    Commit.Builder commit = newCommit("a", 1, 2, 4);
    applyChange(newChange().setAddNodeId(4));
    applyChange(newChange(1, 1, 1, 1).setPromoteReplicaId(getReplica(4).id()));

    assertThat(commit(commit).getAbortCause()).isEqualTo(AbortCause.NO_REPLICA_MAJORITY);
  }

  @Test
  void removesVoterOnlyIfMajorityHoldsVisibleVersion() {
    loadVisibly("a");
    long replicaId = getReplica(1).id();
    Partition partition = getPartition("p10");
    ReplicaInfo info =
        ReplicaInfo.newBuilder()
            .setPartitionId(partition.id())
            .setTabletId(partition.layout().getTabletId(0))
            .setReplicaId(replicaId)
            .build();

    assertThat(applyChange(newChange(2, 2, 1).setRemoveReplicaId(replicaId))).isFalse();
    assertThat(getTransactionStore(image).isReplicaRetired(info)).isFalse();
    assertThat(applyChange(newChange(2, 2, 2).setRemoveReplicaId(replicaId))).isTrue();
    assertThat(getTransactionStore(image).isReplicaRetired(info)).isTrue();
    assertThat(
            getTransactionStore(image)
                .isReplicaRetired(info.toBuilder().setReplicaId(image.nextId()).build()))
        .isFalse();
  }

  @Test
  void keepsHolderOfPrecommittedTransaction() {
    commit(newCommit("a", 1, 2).setPrecommitTimeoutMillis(1));

    assertThat(applyChange(newChange(1, 1, 1).setRemoveReplicaId(getReplica(1).id()))).isFalse();
    assertThat(applyChange(newChange(1, 1, 1).setRemoveReplicaId(getReplica(3).id()))).isTrue();
  }

  @Test
  void countsRestartedHolderOnlyIfItsStagedRowsetWasObserved() {
    long txnId = commit(newCommit("a", 1, 2, 3).setPrecommitTimeoutMillis(1)).getTxnId();
    registerNode(2, "store2", "second");
    ReplicaChange.Builder removal = newChange(1, 1, 1).setRemoveReplicaId(getReplica(1).id());
    assertThat(applyChange(removal)).isFalse();

    removal.addStagedRowsetsBuilder().setReplicaId(getReplica(2).id()).addTxnIds(txnId);

    assertThat(applyChange(removal)).isTrue();
  }

  @Test
  void listsDivergedReplicaUntilItIsRemovedOrPurged() {
    for (long nodeId : List.of(1L, 2L)) {
      apply(
          JournalRecord.newBuilder()
              .setDivergedReplica(
                  DivergedReplica.newBuilder()
                      .setPartitionId(getPartition("p10").id())
                      .setReplicaId(getReplica(nodeId).id())));
    }

    applyChange(newChange(1, 1, 1).setRemoveReplicaId(getReplica(1).id()));
    assertThat(image.cluster().getDivergedReplicasList())
        .extracting(DivergedReplica::getReplicaId)
        .containsExactly(getReplica(2).id());

    execute(
        Command.newBuilder()
            .setDropTable(Command.DropTable.newBuilder().setTableId(tableId).setForce(true)));
    assertThat(image.cluster().getDivergedReplicasList()).isEmpty();
  }

  @Test
  void demotesReplicasOfNodeWithNewDisk() {
    registerNode(1, "replacement", "second");

    assertThat(getReplica(1).state()).isEqualTo(ReplicaState.CATCHING_UP);
    assertThat(getReplica(2).state()).isEqualTo(ReplicaState.VOTING);
  }

  @Test
  void refusesToDropNodeWithReplicas() {
    assertThat(
            execute(
                    Command.newBuilder()
                        .setDropNodes(
                            Command.DropNodes.newBuilder().addAddresses("d:1").addAddresses("a:1")))
                .getErrorMessage())
        .contains("'a:1'", "DECOMMISSION");
    assertThat(image.nodes()).hasSize(4);
  }

  @Test
  void keepsQuarantineWhenDiskIsReplacedAndThenReturns() {
    applyChange(newChange().setQuarantineReplicaId(getReplica(1).id()));

    registerNode(1, "empty store", "second");
    registerNode(1, "store1", "third");

    assertThat(applyChange(newChange(1, 1, 1).setPromoteReplicaId(getReplica(1).id()))).isFalse();
  }

  @Test
  void higherFactorBoundsMajoritiesOnlyOnceTheVotersExist() {
    assertThat(setReplicationFactor(1)).isEmpty();
    applyChange(newChange(1, 1, 1).setRemoveReplicaId(getReplica(3).id()));
    applyChange(newChange(1, 1).setRemoveReplicaId(getReplica(2).id()));

    setReplicationFactor(3);
    assertThat(getPartition("p10").layout().getMajority(0)).isEqualTo(1);
    assertThat(ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image)))
        .isEqualTo(image);

    applyChange(newChange().setAddNodeId(2));
    applyChange(newChange(1, 1).setPromoteReplicaId(getReplica(2).id()));
    applyChange(newChange().setQuarantineReplicaId(getReplica(2).id()));
    assertThat(commit(newCommit("a", 1)).getAbortCause()).isEqualTo(AbortCause.NO_REPLICA_MAJORITY);
  }

  @Test
  void lowerFactorKeepsTheMajorityOfTheVotersAndTheCopiesOfAPrecommit() {
    commit(newCommit("staged", 1, 2).setPrecommitTimeoutMillis(1_000));

    setReplicationFactor(1);

    assertThat(commit(newCommit("a", 1)).getAbortCause()).isEqualTo(AbortCause.NO_REPLICA_MAJORITY);
    assertThat(applyChange(newChange(1, 1, 1).setRemoveReplicaId(getReplica(2).id()))).isFalse();
    assertThat(applyChange(newChange(1, 1, 1).setRemoveReplicaId(getReplica(3).id()))).isTrue();
    assertThat(applyChange(newChange(1, 1).setRemoveReplicaId(getReplica(2).id()))).isTrue();
  }

  @Test
  void refusesAFactorAboveTheNodeCount() {
    assertThat(setReplicationFactor(5)).contains("replication_num=5", "4 backends");
  }

  @CanIgnoreReturnValue
  private String setReplicationFactor(int factor) {
    return execute(
            Command.newBuilder()
                .setSetReplicationFactor(
                    Command.SetReplicationFactor.newBuilder()
                        .setTableId(tableId)
                        .addPartitionNames("p10")
                        .setReplicationFactor(factor)))
        .getErrorMessage();
  }

  private Replica getReplica(long nodeId) {
    return getPartition("p10").layout().getTablet(0).replicas().stream()
        .filter(replica -> replica.nodeId() == nodeId)
        .findFirst()
        .orElseThrow();
  }

  /** Starts a change with the observed versions of nodes 1, 2 and so on. */
  private ReplicaChange.Builder newChange(long... versions) {
    ReplicaChange.Builder change =
        ReplicaChange.newBuilder()
            .setPartitionId(getPartition("p10").id())
            .setObservedJournalIndex(image.journalIndex());
    for (int index = 0; index < versions.length; index++) {
      change.putContiguousVersions(getReplica(index + 1).id(), versions[index]);
    }
    return change;
  }

  private boolean applyChange(ReplicaChange.Builder change) {
    return apply(JournalRecord.newBuilder().setReplicaChange(change)).getErrorCode().isEmpty();
  }
}
