package io.yardmaster.master.repair;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.protocol.ReplicaInfo;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Compares reports with images in time proportional to the report, and not to the cluster. It looks
 * up each reported replica, and scans the image for missing ones only if the node may have more
 * than it reported. journal/metadata-scale.md has the measurements.
 *
 * <p>Used by one thread at a time, with images in journal order.
 */
final class ReportComparator {
  /** By node id: at least the number of replicas that the latest image places there. */
  private final Long2IntOpenHashMap replicaCountBounds = new Long2IntOpenHashMap();

  private long countedJournalIndex = -1;
  private long countedNextId = -1;

  /** Compares a node's full replica list with {@code image}. */
  ReportDifferences compareReport(MetadataImage image, long nodeId, List<ReplicaInfo> replicas) {
    ReportDifferences differences = new ReportDifferences();
    LongSet matchedReplicaIds = new LongOpenHashSet(replicas.size());
    for (ReplicaInfo replica : replicas) {
      Partition partition = image.findPartitionByStorageId(replica.getPartitionId());
      int bucket = partition == null ? -1 : findBucket(partition.layout(), nodeId, replica);
      if (partition == null || bucket < 0) {
        differences.unplacedReplicas().add(replica);
      } else {
        matchedReplicaIds.add(replica.getReplicaId());
        differences.compareReplica(partition, bucket, replica);
      }
    }
    raiseBounds(image);
    if (matchedReplicaIds.size() < replicaCountBounds.get(nodeId)) {
      int missingCount = addMissingReplicas(image, nodeId, matchedReplicaIds, differences);
      replicaCountBounds.put(nodeId, matchedReplicaIds.size() + missingCount);
    }
    return differences;
  }

  /** Returns the bucket of {@code replica}, or -1 unless the layout places it on the node. */
  private static int findBucket(TabletLayout layout, long nodeId, ReplicaInfo replica) {
    int bucket = layout.findBucket(replica.getTabletId());
    int slot = bucket < 0 ? -1 : layout.findSlot(bucket, nodeId);
    return slot >= 0 && layout.getReplicaId(slot) == replica.getReplicaId() ? bucket : -1;
  }

  /** A changed layout is counted again as a whole, which costs each of its nodes one scan. */
  private void raiseBounds(MetadataImage image) {
    // Each new replica allocates an id. Loads and removals do not.
    if (image.nextId() == countedNextId) {
      return;
    }
    for (Partition partition : image.partitions().values()) {
      TabletLayout layout = partition.layout();
      if (layout.getJournalIndex() > countedJournalIndex) {
        for (int slot = 0; slot < layout.getSlotCount(); slot++) {
          replicaCountBounds.addTo(layout.getNodeId(slot), 1);
        }
      }
    }
    countedJournalIndex = image.journalIndex();
    countedNextId = image.nextId();
  }

  /** Returns how many replicas are missing. */
  private static int addMissingReplicas(
      MetadataImage image, long nodeId, LongSet matchedReplicaIds, ReportDifferences differences) {
    int missingCount = 0;
    for (Partition partition : image.partitions().values()) {
      TabletLayout layout = partition.layout();
      if (!layout.hasReplicaOn(nodeId)) {
        continue;
      }
      for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
        int slot = layout.findSlot(bucket, nodeId);
        if (slot >= 0 && !matchedReplicaIds.contains(layout.getReplicaId(slot))) {
          differences.compareReplica(partition, bucket, null);
          missingCount++;
        }
      }
    }
    return missingCount;
  }
}
