package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.Staging;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Puts a replacement between every two steps of each kind of load. */
class ReplacementReplayTest extends ReplayTestBase {
  private Partition original;
  private long temporaryId;

  @BeforeEach
  void addTemporaryPartition() {
    original = getPartition("p10");
    Command.Builder command = Command.newBuilder();
    command
        .getAddPartitionsBuilder()
        .setTableId(tableId)
        .addPartitions(defineLessThan(10).setName("fix").setStaging(Staging.getDefaultInstance()));
    temporaryId = execute(command, 1).getPartitionIds(0);
  }

  @Test
  void refusesEveryKindOfLoadAfterTheReplacement() {
    assertThat(replacePartition().getErrorCode()).isEmpty();

    assertThat(getPartition("p10").id()).isEqualTo(temporaryId);
    assertThat(List.of(newCommit(original, "plain", 1, 2), newPrecommit(false), newPrecommit(true)))
        .map(load -> commit(load).getAbortCause())
        .containsOnly(AbortCause.TARGET_DROPPED);
  }

  @Test
  void refusesTheReplacementAfterACommit() {
    long txnId = commit(newCommit("late", 1, 2)).getTxnId();
    assertThat(replacePartition().getErrorCode()).isEqualTo("CONFLICT");

    markVisible(txnId, image.journalIndex());
    assertThat(replacePartition().getErrorCode()).isEqualTo("CONFLICT");
    assertThat(getPartition("p10").id()).isEqualTo(original.id());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheReplacementAfterEitherPhase(boolean journalsRows) {
    long txnId = commit(newPrecommit(journalsRows)).getTxnId();
    assertThat(replacePartition().getErrorMessage()).contains("is pre-committed");

    Commit.Builder secondPhase = newCommit("two-phase", 1, 2);
    secondPhase.getLabelsBuilder(0).setPrecommitTxnId(txnId);
    assertThat((journalsRows ? commit(secondPhase) : commitPrecommitted(txnId)).getState())
        .isEqualTo(TransactionState.COMMITTED);
    assertThat(replacePartition().getErrorCode()).isEqualTo("CONFLICT");
  }

  @Test
  void waitsForTheNewRowsToBeVisible() {
    long txnId = commit(newCommit(image.getPartition(temporaryId), "fix", 1, 2)).getTxnId();
    assertThat(replacePartition().getErrorMessage()).contains("not yet visible");

    markVisible(txnId, image.journalIndex());
    assertThat(replacePartition().getErrorCode()).isEmpty();
  }

  @Test
  void keepsAnInstalledPartitionWhenItsDropArrivesLate() {
    replacePartition();

    dropTemporaryPartition(temporaryId, /* force= */ false);

    assertThat(getPartition("p10").id()).isEqualTo(temporaryId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresALateDropOfARecycledPartitionWhoseNameIsReused(boolean force) {
    long recycledId = temporaryId;
    commit(newCommit(image.getPartition(recycledId), "fix", 1, 2));
    dropTemporaryPartition(recycledId, /* force= */ false);
    addTemporaryPartition();
    Catalog expected = image.catalog();

    dropTemporaryPartition(recycledId, force);

    assertThat(image.catalog().getTable(tableId).partitions().streamTemporaryEntries())
        .extracting(PartitionIndex.Entry::id)
        .containsExactly(temporaryId);
    assertThat(image.catalog().recycleBin())
        .containsKey(recycledId)
        .isEqualTo(expected.recycleBin());
  }

  @Test
  void survivesASnapshotAndIsPurgedWithItsTable() {
    assertThat(
            ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image))
                .catalog())
        .isEqualTo(image.catalog());

    execute(
        Command.newBuilder()
            .setDropTable(Command.DropTable.newBuilder().setTableId(tableId).setForce(true)));

    assertThat(image.partitions()).isEmpty();
  }

  private void dropTemporaryPartition(long partitionId, boolean force) {
    execute(
        Command.newBuilder()
            .setDropTemporaryPartitions(
                Command.DropTemporaryPartitions.newBuilder()
                    .addPartitionIds(partitionId)
                    .setForce(force)));
  }

  private Commit.Builder newPrecommit(boolean journalsRows) {
    return newCommit(original, "two-phase", 1, 2)
        .setPrecommitTimeoutMillis(1_000)
        .setRows(ByteString.copyFromUtf8(journalsRows ? "rows" : ""));
  }

  /** With force, which must not weaken any check. */
  private Outcome replacePartition() {
    Command.ReplacePartitions.Builder command =
        Command.ReplacePartitions.newBuilder().setTableId(tableId).setForce(true);
    command
        .addRemovalsBuilder()
        .setPartitionId(original.id())
        .setExpectedVersion(original.visibleVersion());
    command.addAdditionsBuilder().setPartitionId(temporaryId).setNewName("p10");
    return execute(Command.newBuilder().setReplacePartitions(command));
  }
}
