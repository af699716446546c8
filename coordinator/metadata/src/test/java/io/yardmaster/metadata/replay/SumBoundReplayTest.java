package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import io.yardmaster.protocol.PartitionVersion;
import org.junit.jupiter.api.Test;

class SumBoundReplayTest extends ReplayTestBase {

  @Test
  void commitPastBoundNeedsReadVersion() {
    assertThat(commit(newSumCommit("a")).getState()).isEqualTo(TransactionState.COMMITTED);
    image = ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image));

    assertThat(commit(newSumCommit("b")).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
    assertThat(commit(newCheckedCommit("b")).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void readVersionDoesNotCoverPrecommittedRows() {
    long txnId = commit(newSumCommit("a").setPrecommitTimeoutMillis(1000)).getTxnId();

    assertThat(commit(newCheckedCommit("b")).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
    abort(txnId);
    assertThat(commit(newCheckedCommit("b")).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void rowsWithoutBoundNeedLookupsUntilTheirVersionIsMeasured() {
    loadVisibly("before-upgrade");
    assertThat(commit(newSumCommit("a")).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
    commit(newCheckedCommit("a"));

    setBound(2);
    assertThat(commit(newSumCommit("b")).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
    setBound(3);
    assertThat(commit(newSumCommit("b")).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void commitOfPrecommitWithoutBoundInvalidatesBound() {
    long txnId = commit(newCommit("old", 1, 2, 3).setPrecommitTimeoutMillis(1000)).getTxnId();
    commit(newSumCommit("a"));

    commitPrecommitted(txnId);

    assertThat(getPartition("p10").hasSumBound()).isFalse();
  }

  @Test
  void refusesDeletionOfSumsThatOffsetPrecommittedRows() {
    Commit.Builder precommit = newCheckedCommit("a").setPrecommitTimeoutMillis(1000);
    precommit.getPartitionsBuilder(0).setSumBound(1.3);
    long txnId = commit(precommit).getTxnId();
    assertThat(commit(createDeletion()).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);

    commitPrecommitted(txnId);
    commit(newCheckedCommit("b").setPrecommitTimeoutMillis(1000));
    assertThat(commit(createDeletion()).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  private Commit.Builder createDeletion() {
    Commit.Builder commit = newCommit("deletion", 1, 2, 3);
    commit.getPartitionsBuilder(0).setDeletesKeys(true);
    return commit;
  }

  private void setBound(long version) {
    execute(
        Command.newBuilder()
            .setSetSumBound(
                Command.SetSumBound.newBuilder()
                    .setPartitionId(getPartition("p10").id())
                    .setVersion(version)
                    .setSumBound(0.1)));
  }

  private Commit.Builder newSumCommit(String label) {
    Commit.Builder commit = newCommit(label, 1, 2, 3);
    commit.getPartitionsBuilder(0).setSumBound(0.6);
    return commit;
  }

  private Commit.Builder newCheckedCommit(String label) {
    Partition partition = getPartition("p10");
    return newSumCommit(label)
        .addReadVersions(
            PartitionVersion.newBuilder()
                .setPartitionId(partition.id())
                .setVersion(partition.committedVersion()));
  }
}
