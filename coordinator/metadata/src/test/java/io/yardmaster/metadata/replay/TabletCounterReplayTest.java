package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.ReplicasCreated;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Partitions of three buckets with a counter each. Only bucket 2 has no replica on node 1. */
class TabletCounterReplayTest extends ReplayTestBase {
  private static final Placement PLACEMENT =
      Placement.newBuilder()
          .setReplicationFactor(3)
          .addAllNodeIds(List.of(1L, 2L, 3L, 1L, 2L, 3L, 2L, 3L, 4L))
          .setTabletCounters(true)
          .build();

  private long partitionId;

  @BeforeEach
  void createPartition() {
    partitionId = addPartition(30).id();
  }

  @Test
  void countsOnlyTheTransactionsThatWriteToATablet() {
    TransactionStatus first = commit(createCommit("first", 0, 1));
    TransactionStatus second = commit(createCommit("second", 1, 2));
    TransactionStatus third = commit(createCommit("all"));
    markVisible(first.getTxnId(), image.journalIndex());

    assertThat(second.getPartitions(0).getTabletVersionsList()).containsExactly(3L, 2L);
    assertThat(third.getPartitions(0).getTabletVersionsList()).containsExactly(3L, 4L, 3L);
    Partition partition = image.getPartition(partitionId);
    assertThat(partition.committedVersion()).isEqualTo(4);
    assertThat(partition.visibleVersion()).isEqualTo(2);
    assertThat(partition.visibleCounters().toList()).containsExactly(2L, 2L, 1L);
    assertThat(ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image)))
        .isEqualTo(image);
  }

  @Test
  void makesWritesToDisjointTabletsVisibleInCommitOrder() {
    commit(createCommit("first", 0));
    long txnId = commit(createCommit("second", 1)).getTxnId();

    assertThat(markVisible(txnId, image.journalIndex()).getErrorCode()).isEqualTo("CONFLICT");
  }

  @Test
  void assignsTabletVersionsInTheSecondPhase() {
    long txnId = commit(createCommit("two-phase", 0, 2).setPrecommitTimeoutMillis(1)).getTxnId();
    commit(createCommit("plain", 2));

    assertThat(commitPrecommitted(txnId).getPartitions(0).getTabletVersionsList())
        .containsExactly(2L, 3L);
  }

  @ParameterizedTest
  @CsvSource({"1, NOT_ABORTED", "2, NO_REPLICA_MAJORITY"})
  void requiresAMajorityOfOnlyTheWrittenTablets(int bucket, AbortCause expectedCause) {
    Commit.Builder commit = newCommit(image.getPartition(partitionId), "label", 1, 2);
    commit.getPartitionsBuilder(0).addBuckets(0).addBuckets(bucket);

    assertThat(commit(commit).getAbortCause()).isEqualTo(expectedCause);
  }

  @Test
  void refusesInvalidBuckets() {
    Commit.Builder intoSharedCounter = newCommit("shared", 1, 2, 3);
    intoSharedCounter.getPartitionsBuilder(0).addBuckets(0);

    assertThat(
            List.of(
                intoSharedCounter,
                createCommit("negative", -1),
                createCommit("too-high", 3),
                createCommit("unsorted", 1, 0),
                createCommit("repeated", 1, 1)))
        .allSatisfy(commit -> assertThat(commit(commit).getAbortReason()).contains("are invalid"));
  }

  @Test
  void resolvesThePartitionIdsOfNodes() {
    Partition partition = image.getPartition(partitionId);
    Partition shared = getPartition("p10");

    assertThat(image.findPartitionByStorageId(partition.getStoragePartitionId(2)))
        .isSameAs(partition);
    assertThat(image.findPartitionByStorageId(partition.getStoragePartitionId(2) + 1)).isNull();
    assertThat(image.findPartitionByStorageId(shared.getStoragePartitionId(0))).isSameAs(shared);
    assertThat(image.findPartitionByStorageId(shared.id() + 1)).isNull();
  }

  @Test
  void sharesTheCounterOnAnAdoptedTierUntilTheCutOverIsFinal() {
    replaceCluster(
        image.cluster().toBuilder().setManifestDigest(ByteString.copyFromUtf8("digest")));
    assertThat(addPartition(40).hasTabletCounters()).isFalse();

    assertThat(finalizeCutOver().getErrorCode()).isEmpty();

    assertThat(addPartition(50).hasTabletCounters()).isTrue();
  }

  @Test
  void sharesTheCounterAtFeatureLevelOne() {
    replaceCluster(image.cluster().toBuilder().clearFeatureLevel());

    assertThat(addPartition(40).hasTabletCounters()).isFalse();
    assertThat(finalizeCutOver().getErrorCode()).isEqualTo("NOT_SUPPORTED");
  }

  private Outcome finalizeCutOver() {
    return execute(
        Command.newBuilder().setFinalizeCutOver(Command.FinalizeCutOver.getDefaultInstance()));
  }

  private void replaceCluster(ClusterState.Builder cluster) {
    MetadataDelta delta =
        new MetadataDelta(getTransactionStore(image), image.journalIndex(), /* timeMillis= */ 0);
    delta.cluster = cluster.build();
    image = delta.toImage();
  }

  private Partition addPartition(long upperBound) {
    CommandRecord.Builder record = CommandRecord.newBuilder().addPlacements(PLACEMENT);
    record
        .getCommandBuilder()
        .getAddPartitionsBuilder()
        .setTableId(tableId)
        .addPartitions(defineLessThan(upperBound));
    long id = apply(JournalRecord.newBuilder().setCommand(record)).getPartitionIds(0);
    apply(
        JournalRecord.newBuilder()
            .setReplicasCreated(ReplicasCreated.newBuilder().addPartitionIds(id)));
    return image.getPartition(id);
  }

  private Commit.Builder createCommit(String label, Integer... buckets) {
    Commit.Builder commit = newCommit(image.getPartition(partitionId), label, 1, 2, 3, 4);
    commit.getPartitionsBuilder(0).addAllBuckets(List.of(buckets));
    return commit;
  }
}
