package io.yardmaster.master.transaction;

import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.term.Term;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.TransactionVersions;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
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
    VISIBLE,
    /** Replay found the evidence outdated, and a new publication has taken over. */
    SUPERSEDED
  }

  final TransactionStatus transaction;
  final TransactionVersions order;
  final long observedJournalIndex;
  final long startNanos;

  /** The nodes to which the order is queued or in flight. */
  final LongSet pendingNodeIds = new LongOpenHashSet();

  Phase phase = Phase.COLLECTING;

  private final Term term;
  private final LongSet confirmedReplicaIds = new LongOpenHashSet();

  // The tablets before this position have their majority, so each is counted about once.
  private int partitionCursor;
  private int bucketCursor;

  Publication(TransactionStatus transaction, Term term) {
    this.transaction = transaction;
    this.term = term;
    order = NodeCommands.toVersions(transaction);
    observedJournalIndex = term.getImage().journalIndex();
    startNanos = term.nanoTime();
  }

  /** Records a node's reply, given as {@code contiguous_version} by replica id. */
  void recordVersions(long nodeId, Long2LongMap contiguousVersions) {
    for (PartitionWrite write : transaction.getPartitionsList()) {
      Partition partition = findPartition(write);
      if (partition == null) {
        continue;
      }
      TabletLayout layout = partition.layout();
      for (int slot = 0; slot < layout.getSlotCount(); slot++) {
        if (layout.getNodeId(slot) == nodeId
            && contiguousVersions.get(layout.getReplicaId(slot)) >= write.getVersion()) {
          confirmedReplicaIds.add(layout.getReplicaId(slot));
        }
      }
    }
  }

  /** Returns whether a majority of each tablet's voting replicas holds its version (S6). */
  boolean hasMajorities() {
    for (; partitionCursor < transaction.getPartitionsCount(); partitionCursor++) {
      Partition partition = findPartition(transaction.getPartitions(partitionCursor));
      if (partition != null) {
        TabletLayout layout = partition.layout();
        for (; bucketCursor < layout.getBucketCount(); bucketCursor++) {
          if (!layout.hasMajority(
              bucketCursor, slot -> confirmedReplicaIds.contains(layout.getReplicaId(slot)))) {
            return false;
          }
        }
      }
      bucketCursor = 0;
    }
    return true;
  }

  void forEachUnconfirmedReplica(ReplicaVisitor visitor) {
    for (PartitionWrite write : transaction.getPartitionsList()) {
      Partition partition = findPartition(write);
      if (partition == null) {
        continue;
      }
      TabletLayout layout = partition.layout();
      for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
        for (int slot = layout.getFirstSlot(bucket); slot < layout.getEndSlot(bucket); slot++) {
          if (layout.isWritable(slot) && !confirmedReplicaIds.contains(layout.getReplicaId(slot))) {
            visitor.visitReplica(partition, bucket, slot);
          }
        }
      }
    }
  }

  /** Returns null if the partition was purged, which releases the transaction from it. */
  @Nullable Partition findPartition(PartitionWrite write) {
    return term.getImage().partitions().get(write.getPartitionId());
  }
}
