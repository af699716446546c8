package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.ReplicasCreated;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CompanionReplayTest extends ReplayTestBase {
  private static final int COLUMN_ID = 7;

  @Test
  void newIndexIsCompleteOnlyForPartitionsWithoutLoads() {
    loadVisibly("earlier");

    setIndexed(true);

    assertThat(getIndex().getMissedVersionsMap()).isEqualTo(Map.of(getPartition("p10").id(), 2L));
  }

  @Test
  void maintainingCommitAddsItsPartitionToTheSegment() {
    setIndexed(true);

    assertThat(commit(newIndexedCommit("a")).getState()).isEqualTo(TransactionState.COMMITTED);

    assertThat(getIndex().getMissedVersionsMap()).isEmpty();
    assertThat(getIndex().getSegments(0).getBasePartitionIdsList())
        .containsExactly(getPartition("p10").id());
    assertThat(ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image)))
        .isEqualTo(image);
  }

  @Test
  void precommitFromBeforeTheIndexMakesItsPartitionIncompleteAtItsCommit() {
    long txnId = commit(newCommit("a", 1, 2, 3).setPrecommitTimeoutMillis(1_000)).getTxnId();
    setIndexed(true);
    assertThat(getIndex().getMissedVersionsMap()).isEmpty();

    commitPrecommitted(txnId);

    assertThat(getIndex().getMissedVersionsMap()).isEqualTo(Map.of(getPartition("p10").id(), 2L));
  }

  @Test
  void buildCompletesPartitionOnlyIfItReadTheLastMissedVersion() {
    setIndexed(true);
    loadVisibly("first");
    loadVisibly("second");

    completePartition(2);
    assertThat(Companions.isComplete(getIndex(), getPartition("p10").id())).isFalse();
    completePartition(3);
    assertThat(Companions.isComplete(getIndex(), getPartition("p10").id())).isTrue();
  }

  @Test
  void loadOutlivesItsIndexAndDoesNotCountForTheNextOne() {
    setIndexed(true);
    Commit.Builder load = newIndexedCommit("a");
    Commit.Builder build = newIndexedCommit("b").removePartitions(0);
    setIndexed(false);
    setIndexed(true);

    assertThat(commit(load).getState()).isEqualTo(TransactionState.COMMITTED);
    assertThat(commit(build).getAbortCause()).isEqualTo(AbortCause.TARGET_DROPPED);
    assertThat(Companions.isComplete(getIndex(), getPartition("p10").id())).isFalse();
  }

  @Test
  void loadIntoPurgedSegmentMakesItsPartitionIncomplete() {
    setIndexed(true);
    Commit.Builder load = newIndexedCommit("a");
    addSegment();

    assertThat(commit(load).getState()).isEqualTo(TransactionState.COMMITTED);
    assertThat(Companions.isComplete(getIndex(), getPartition("p10").id())).isFalse();
  }

  @Test
  void replacedSegmentIsPurgedWithItsLastPartition() {
    setIndexed(true);
    commit(newIndexedCommit("a"));
    long segmentId = getIndex().getSegments(0).getPartitionId();
    addSegment();
    assertThat(image.partitions()).containsKey(segmentId);

    execute(
        Command.newBuilder()
            .setDropPartitions(
                Command.DropPartitions.newBuilder()
                    .setTableId(tableId)
                    .addNames("p10")
                    .setForce(true)));

    assertThat(image.partitions()).doesNotContainKey(segmentId);
    assertThat(getIndex().getSegmentsList()).hasSize(1);
  }

  @Test
  void discardOfLostRowsPurgesTheIndexThatMayHaveLostThem() {
    setIndexed(true);
    long txnId = commit(newIndexedCommit("a")).getTxnId();

    apply(JournalRecord.newBuilder().setDiscardLostRowsTxnId(txnId));

    assertThat(Companions.listColumnsWithoutIndex(image.catalog().getTable(tableId), image))
        .containsExactly(COLUMN_ID);
  }

  private Companion getIndex() {
    return Companions.findIndex(image.catalog().getTable(tableId), COLUMN_ID).orElseThrow();
  }

  private Commit.Builder newIndexedCommit(String label) {
    return newCommit(label, 1, 2, 3)
        .addMaintainedCompanionIds(getIndex().getId())
        .addPartitions(
            PartitionWrite.newBuilder()
                .setPartitionId(Companions.getWritableSegmentId(getIndex(), image))
                .setCompanionId(getIndex().getId())
                .addBasePartitionIds(getPartition("p10").id()));
  }

  private void setIndexed(boolean isIndexed) {
    TableDefinition current = image.catalog().getTable(tableId).definition();
    TableDefinition.Builder definition = current.toBuilder().clearColumns().clearIndexedColumnIds();
    definition
        .addColumnsBuilder()
        .setName("tracking_number")
        .getColumnBuilder()
        .setColumnId(COLUMN_ID);
    if (isIndexed) {
      definition.addIndexedColumnIds(COLUMN_ID);
    }
    executeWithSegments(
        Command.newBuilder()
            .setAlterTable(
                Command.AlterTable.newBuilder()
                    .setTableId(tableId)
                    .setExpectedDefinition(current)
                    .setDefinition(definition)),
        isIndexed ? 1 : 0);
  }

  private void addSegment() {
    executeWithSegments(
        Command.newBuilder()
            .setAddSegment(
                Command.AddSegment.newBuilder()
                    .setTableId(tableId)
                    .setCompanionId(getIndex().getId())),
        1);
  }

  private void completePartition(long version) {
    executeWithSegments(
        Command.newBuilder()
            .setCompleteCompanion(
                Command.CompleteCompanion.newBuilder()
                    .setTableId(tableId)
                    .setCompanionId(getIndex().getId())
                    .putVersionsByPartitionId(getPartition("p10").id(), version)),
        0);
  }

  private void executeWithSegments(Command.Builder command, int segmentCount) {
    Placement placement =
        Placement.newBuilder().setReplicationFactor(3).addAllNodeIds(List.of(1L, 2L, 3L)).build();
    Outcome outcome =
        apply(
            JournalRecord.newBuilder()
                .setCommand(
                    CommandRecord.newBuilder()
                        .setCommand(command)
                        .addAllSegmentPlacements(Collections.nCopies(segmentCount, placement))));
    assertThat(outcome.getErrorMessage()).isEmpty();
    apply(
        JournalRecord.newBuilder()
            .setReplicasCreated(
                ReplicasCreated.newBuilder().addAllPartitionIds(outcome.getPartitionIdsList())));
  }
}
