package io.yardmaster.master.repair;

import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionSizes;
import io.yardmaster.protocol.ReplicaInfo;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;

/**
 * Adds up the sizes of each partition's tablets from the reports of their nodes. Used by one thread
 * at a time, with images in journal order.
 */
final class PartitionSizeMeter {
  /** The sums over the tablets that have reported at least the visible version of {@code start}. */
  private static final class Measurement {
    final Partition start;
    final BitSet countedBuckets = new BitSet();
    long rowCount;
    long sizeBytes;

    Measurement(Partition start) {
      this.start = start;
    }

    /** Returns whether every tablet is counted now. */
    boolean addTablet(int bucket, ReplicaInfo replica) {
      if (replica.getContiguousVersion() >= start.getVisibleTabletVersion(bucket)
          && !countedBuckets.get(bucket)) {
        countedBuckets.set(bucket);
        rowCount += replica.getRowCount();
        sizeBytes += replica.getSizeBytes();
      }
      return countedBuckets.cardinality() == start.layout().getBucketCount();
    }

    /**
     * The sum includes an unknown part of the rows that were loaded meanwhile, so it only bounds
     * the merged rows. A count within the bounds is kept, which leaves append-only tables exact.
     */
    PartitionSizes.Size toSize(PartitionStatistics current) {
      long minMergedRowCount = start.statistics().loadedRowCount() - rowCount;
      long maxMergedRowCount = current.loadedRowCount() - rowCount;
      return PartitionSizes.Size.newBuilder()
          .setPartitionId(start.id())
          .setMergedRowCount(
              Math.clamp(current.mergedRowCount(), minMergedRowCount, maxMergedRowCount))
          .setSizeBytes(sizeBytes)
          .build();
    }
  }

  private final Long2ObjectMap<Measurement> measurementsByPartitionId =
      new Long2ObjectOpenHashMap<>();
  private final PartitionSizes.Builder changedSizes = PartitionSizes.newBuilder();

  /** Returns the sizes that were completed since the last call, and differ from the image's. */
  PartitionSizes takeChangedSizes() {
    PartitionSizes sizes = changedSizes.build();
    changedSizes.clear();
    return sizes;
  }

  void addReplica(Partition partition, int bucket, ReplicaInfo replica) {
    if (!isFirstVoter(partition.layout(), bucket, replica)
        || replica.getCorrupt()
        || replica.getMaxVersion() > partition.getVisibleTabletVersion(bucket)) {
      return;
    }
    Measurement measurement =
        measurementsByPartitionId.computeIfAbsent(
            partition.id(), (long _) -> new Measurement(partition));
    if (measurement.addTablet(bucket, replica)) {
      removePartition(partition.id());
      PartitionSizes.Size size = measurement.toSize(partition.statistics());
      if (!partition.statistics().withSize(size).equals(partition.statistics())) {
        changedSizes.addSizes(size);
      }
    }
  }

  void removePartition(long partitionId) {
    measurementsByPartitionId.remove(partitionId);
  }

  /** Replicas compact independently. Measuring always the same one keeps an idle journal idle. */
  private static boolean isFirstVoter(TabletLayout layout, int bucket, ReplicaInfo replica) {
    for (int slot = layout.getFirstReplicaIndex(bucket); slot < layout.getEndSlot(bucket); slot++) {
      if (layout.isVoting(slot)) {
        return layout.getReplicaId(slot) == replica.getReplicaId();
      }
    }
    return false;
  }
}
