package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.ReplicasCreated;
import io.yardmaster.metadata.proto.Rewrite;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RewriteReplayTest extends ReplayTestBase {
  private long jobId;
  private long sourceId;

  @BeforeEach
  void startRewrite() {
    loadVisibly("earlier");
    sourceId = getPartition("p10").id();
    Table table = image.catalog().getTable(tableId);
    jobId =
        execute(
                Command.newBuilder()
                    .setStartRewrite(
                        Command.StartRewrite.newBuilder()
                            .setExpectedDefinition(table.definition())
                            .setRewrite(Rewrite.newBuilder().setBucketCount(1))
                            .setJob(
                                Job.newBuilder()
                                    .setKind("REWRITE")
                                    .setDatabaseId(table.databaseId())
                                    .setTableId(tableId))))
            .getObjectId();
    addTarget();
  }

  @Test
  void switchIsRefusedUnlessTheTargetHasTheLastVersion() {
    loadVisibly("later");

    assertThat(switchPartition(2).getErrorCode()).isEqualTo("CONFLICT");
    assertThat(switchPartition(3).getErrorCode()).isEmpty();

    assertThat(getPartition("p10").definition().getFormerIdsList()).containsExactly(sourceId);
    assertThat(image.partitions()).doesNotContainKey(sourceId);
    assertSnapshotIsComplete();
  }

  @Test
  void switchIsRefusedBesideAnUnpublishedCommit() {
    commit(newCommit("unpublished", 1, 2, 3));

    assertThat(switchPartition(3).getErrorCode()).isEqualTo("CONFLICT");
  }

  @Test
  void switchIsRefusedBesideAStagedPrecommit() {
    commit(newCommit("staged", 1, 2, 3).setPrecommitTimeoutMillis(1_000));

    assertThat(switchPartition(2).getErrorCode()).isEqualTo("CONFLICT");
  }

  @Test
  void journaledPrecommitMovesToTheSuccessor() {
    long txnId =
        commit(
                newCommit("journaled")
                    .setPrecommitTimeoutMillis(1_000)
                    .setRows(ByteString.copyFromUtf8("rows")))
            .getTxnId();

    switchPartition(2);

    assertThat(
            image.unfinishedTransactions().get(txnId).getStatus().getPartitions(0).getPartitionId())
        .isEqualTo(getPartition("p10").id())
        .isNotEqualTo(sourceId);
  }

  @Test
  void commitThatASwitchOvertakesIsAConflict() {
    Commit.Builder load = newCommit("overtaken", 1, 2, 3);
    switchPartition(2);

    assertThat(commit(load).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
  }

  @Test
  void targetIsPurgedWhenItIsReplacedOrItsJobEnds() {
    long firstId = getTargetId();
    assertSnapshotIsComplete();
    addTarget();
    long secondId = getTargetId();

    execute(
        Command.newBuilder()
            .setUpdateJob(JobUpdate.newBuilder().setJobId(jobId).setState(Job.State.FAILED)));

    assertThat(image.partitions()).doesNotContainKeys(firstId, secondId).containsKey(sourceId);
    assertThat(image.catalog().rewrites().byTableId()).isEmpty();
  }

  @Test
  void discardedRowsFailTheJob() {
    long txnId = commit(newCommit(image.getPartition(getTargetId()), "lost", 1, 2, 3)).getTxnId();

    apply(JournalRecord.newBuilder().setDiscardLostRowsTxnId(txnId));

    assertThat(image.jobs().get(jobId).getState()).isEqualTo(Job.State.FAILED);
    assertThat(image.catalog().rewrites().byTableId()).isEmpty();
  }

  @Test
  void purgedTableLeavesNoTarget() {
    execute(
        Command.newBuilder()
            .setDropTable(Command.DropTable.newBuilder().setTableId(tableId).setForce(true)));

    assertThat(image.partitions()).isEmpty();
    assertThat(image.catalog().rewrites().byTableId()).isEmpty();
  }

  private void addTarget() {
    Command.Builder command =
        Command.newBuilder()
            .setAddRewriteTargets(
                Command.AddRewriteTargets.newBuilder().setTableId(tableId).addSourceIds(sourceId));
    apply(
        JournalRecord.newBuilder()
            .setCommand(
                CommandRecord.newBuilder()
                    .setCommand(command)
                    .addPlacements(
                        Placement.newBuilder()
                            .setReplicationFactor(3)
                            .addAllNodeIds(List.of(1L, 2L, 3L)))));
    apply(
        JournalRecord.newBuilder()
            .setReplicasCreated(ReplicasCreated.newBuilder().addPartitionIds(getTargetId())));
  }

  private long getTargetId() {
    return image.catalog().rewrites().find(tableId).orElseThrow().getTargetIdsOrThrow(sourceId);
  }

  private Outcome switchPartition(long sourceVersion) {
    Command.Builder command =
        Command.newBuilder()
            .setSwitchPartitions(
                Command.SwitchPartitions.newBuilder()
                    .setTableId(tableId)
                    .putSourceVersions(sourceId, sourceVersion));
    return execute(command);
  }

  private void assertSnapshotIsComplete() {
    assertThat(ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image)))
        .isEqualTo(image);
  }
}
