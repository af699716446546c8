package io.yardmaster.master.transaction;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionWrites;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionStatus;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The evidence of which replicas hold the versions of one committed transaction (P1). */
final class Publication {
  /** Receives one replica. */
  interface ReplicaVisitor {
    void visitReplica(Partition partition, int bucket, int slot);
  }

  enum Phase {
    COLLECTING,
    /** Its {@code Visible} record is in flight. */
    PROPOSED,
    /** A {@code Visible} record for only its segments is in flight. */
    SEGMENTS_PROPOSED,
    VISIBLE,
    /** Its evidence or its writes are outdated, and a new publication has taken over. */
    SUPERSEDED
  }

  final TransactionStatus transaction;

  /** The index of the image for whose replicas and node processes the evidence holds. */
  long observedJournalIndex;

  final long startNanos;

  /** The nodes to which the command is queued or in flight. */
  final LongSet pendingNodeIds = new LongOpenHashSet();

  Phase phase = Phase.COLLECTING;

  private final MasterContext masterContext;
  private final LongSet confirmedReplicaIds = new LongOpenHashSet();

  // The tablets before this position have their majority, so each is counted about once.
  private int partitionCursor;
  private int bucketCursor;

  Publication(TransactionStatus transaction, MasterContext masterContext) {
    this.transaction = transaction;
    this.masterContext = masterContext;

    observedJournalIndex = masterContext.getImage().journalIndex();
    startNanos = masterContext.nanoTime();
  }

  /**
   * Records the reply of a node's registered process, given as {@code contiguous_version} by
   * replica id.
   */
  void recordVersions(long nodeId, Long2LongMap contiguousVersions) {
    updateAcknowledgments();
    for (PartitionWrite write : transaction.getPartitionsList()) {
      Partition partition = findPartition(write);
      if (partition == null) {
        continue;
      }
      TabletLayout layout = partition.layout();
      for (int bucket : partition.listWrittenBuckets(write)) {
        int slot = layout.findSlot(bucket, nodeId);
        if (slot >= 0
            && contiguousVersions.get(layout.getReplicaId(slot))
                >= PartitionWrites.getTabletVersion(write, bucket)) {
          confirmedReplicaIds.add(layout.getReplicaId(slot));
        }
      }
    }
  }

  /** Returns whether a majority of each tablet's voting replicas holds its version (S6). */
  boolean hasMajorities() {
    updateAcknowledgments();
    for (; partitionCursor < transaction.getPartitionsCount(); partitionCursor++) {
      PartitionWrite write = transaction.getPartitions(partitionCursor);
      Partition partition = findPartition(write);
      if (partition != null) {
        int[] buckets = partition.listWrittenBuckets(write);
        for (; bucketCursor < buckets.length; bucketCursor++) {
          if (!hasMajority(partition, buckets[bucketCursor])) {
            return false;
          }
        }
      }
      bucketCursor = 0;
    }
    return true;
  }

  /** As {@link #hasMajorities()}, for the tablets of one of its writes. */
  boolean hasMajorities(PartitionWrite write) {
    updateAcknowledgments();
    Partition partition = findPartition(write);
    return partition == null
        || Arrays.stream(partition.listWrittenBuckets(write))
            .allMatch(bucket -> hasMajority(partition, bucket));
  }

  private boolean hasMajority(Partition partition, int bucket) {
    TabletLayout layout = partition.layout();
    return layout.hasMajority(
        bucket, slot -> confirmedReplicaIds.contains(layout.getReplicaId(slot)));
  }

  /**
   * Advances to the current image. It discards the confirmations of restarted nodes (S3), and
   * counts again if replicas have changed, so that neither needs a new publication.
   */
  private void updateAcknowledgments() {
    MetadataImage image = masterContext.getImage();
    if (image.journalIndex() == observedJournalIndex) {
      return;
    }
    boolean hasNewProcess = image.cluster().getLastRegistrationIndex() > observedJournalIndex;
    for (PartitionWrite write : transaction.getPartitionsList()) {
      Partition partition = findPartition(write);
      if (partition == null) {
        continue;
      }
      TabletLayout layout = partition.layout();
      for (int slot = 0; hasNewProcess && slot < layout.getSlotCount(); slot++) {
        if (image.getNode(layout.getNodeId(slot)).getRegistrationIndex() > observedJournalIndex) {
          confirmedReplicaIds.remove(layout.getReplicaId(slot));
        }
      }
      if (hasNewProcess || layout.getJournalIndex() > observedJournalIndex) {
        partitionCursor = 0;
        bucketCursor = 0;
      }
    }
    observedJournalIndex = image.journalIndex();
  }

  void forEachUnconfirmedReplica(ReplicaVisitor visitor) {
    for (PartitionWrite write : transaction.getPartitionsList()) {
      Partition partition = findPartition(write);
      if (partition == null) {
        continue;
      }
      TabletLayout layout = partition.layout();
      for (int bucket : partition.listWrittenBuckets(write)) {
        for (int slot = layout.getFirstReplicaIndex(bucket);
            slot < layout.getEndSlot(bucket);
            slot++) {
          if (layout.isWritable(slot) && !confirmedReplicaIds.contains(layout.getReplicaId(slot))) {
            visitor.visitReplica(partition, bucket, slot);
          }
        }
      }
    }
  }

  /** Returns null if the partition was purged, which releases the transaction from it. */
  @Nullable Partition findPartition(PartitionWrite write) {
    return masterContext.getImage().partitions().get(write.getPartitionId());
  }
}
