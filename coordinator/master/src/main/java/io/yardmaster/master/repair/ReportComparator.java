package io.yardmaster.master.repair;

import io.yardmaster.metadata.MapDifferences;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.protocol.ReplicaInfo;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * Compares reports with images, in time proportional to the node's partitions and not to the
 * cluster. journal/master-background-work.md has the measurements.
 *
 * <p>Used by one thread at a time, with images in journal order.
 */
final class ReportComparator {
  private static final int BATCH_SIZE = 64;

  private final PartitionSizeMeter sizeMeter;

  /** Those of {@link #previousImage}, whose tree takes a dozen cache misses for a look-up. */
  private final Long2ObjectMap<Partition> partitionsById = new Long2ObjectOpenHashMap<>();

  private MetadataImage previousImage = MetadataImage.EMPTY;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the prefetching reads.
  private long prefetchedSum;

  /** {@code sizeMeter} gets each reported replica that the image has. */
  ReportComparator(PartitionSizeMeter sizeMeter) {
    this.sizeMeter = sizeMeter;
  }

  /** Compares a node's full replica list with the image of {@code index}. */
  ReportDifferences compareReport(ReplicaIndex index, long nodeId, List<ReplicaInfo> replicas) {
    updatePartitions(index.getImage());
    Long2ObjectMap<ReplicaInfo> unmatchedReplicas = new Long2ObjectOpenHashMap<>(replicas.size());
    for (ReplicaInfo replica : replicas) {
      unmatchedReplicas.put(replica.getTabletId(), replica);
    }

    ReportDifferences differences = new ReportDifferences();
    LongList partitionIds = index.listPartitionIds(nodeId);
    for (int start = 0; start < partitionIds.size(); start += BATCH_SIZE) {
      int end = Math.min(start + BATCH_SIZE, partitionIds.size());
      for (Partition partition : prefetchPartitions(partitionIds.subList(start, end))) {
        comparePartition(partition, nodeId, unmatchedReplicas, differences);
      }
    }
    differences.unplacedReplicas().addAll(unmatchedReplicas.values());
    return differences;
  }

  /**
   * Reads the start of each array that the comparison needs. In loops this short, the processor
   * overlaps the cache misses of many partitions, which are most of the cost of a report.
   */
  private Partition[] prefetchPartitions(LongList partitionIds) {
    Partition[] partitions = new Partition[partitionIds.size()];
    for (int index = 0; index < partitions.length; index++) {
      partitions[index] = partitionsById.get(partitionIds.getLong(index));
    }
    for (Partition partition : partitions) {
      prefetchedSum += partition.getVisibleTabletVersion(0);
    }
    for (Partition partition : partitions) {
      TabletLayout layout = partition.layout();
      prefetchedSum +=
          layout.getNodeId(0)
              + layout.getEndSlot(0)
              + layout.getTabletId(0)
              + layout.getReplicaId(0);
    }
    return partitions;
  }

  /** Removes the partition's replicas from {@code unmatchedReplicas}, which is by tablet id. */
  private void comparePartition(
      Partition partition,
      long nodeId,
      Long2ObjectMap<ReplicaInfo> unmatchedReplicas,
      ReportDifferences differences) {
    TabletLayout layout = partition.layout();
    for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
      int slot = layout.findSlot(bucket, nodeId);
      if (slot < 0) {
        continue;
      }
      ReplicaInfo replica = unmatchedReplicas.remove(layout.getTabletId(bucket));
      if (replica != null
          && (replica.getReplicaId() != layout.getReplicaId(slot)
              || replica.getPartitionId() != partition.getStoragePartitionId(bucket))) {
        differences.unplacedReplicas().add(replica);
        replica = null;
      }
      differences.compareReplica(partition, bucket, replica);
      if (replica != null) {
        sizeMeter.addReplica(partition, bucket, replica);
      }
    }
  }

  private void updatePartitions(MetadataImage image) {
    MapDifferences.forEachDifference(
        previousImage.partitions(),
        image.partitions(),
        (partitionId, _, partition) -> {
          if (partition == null) {
            partitionsById.remove(partitionId);
            sizeMeter.removePartition(partitionId);
          } else {
            partitionsById.put(partitionId, partition);
          }
        });
    previousImage = image;
  }
}
