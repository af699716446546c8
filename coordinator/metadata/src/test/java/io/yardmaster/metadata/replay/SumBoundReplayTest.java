package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.AbortCause;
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
