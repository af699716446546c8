package io.yardmaster.metadata;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongImmutableList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one image places on each node. Immutable. Deriving the index of another image takes time
 * proportional to the partitions that differ, plus one array copy for each node that gains or loses
 * a partition.
 *
 * <p>The counts leave out the short-lived redo logs of pre-commits, and the ids include them.
 */
public final class ReplicaIndex {
  public static final ReplicaIndex EMPTY =
      new ReplicaIndex(MetadataImage.EMPTY, new Long2ObjectOpenHashMap<>());

  private static final class NodeEntry {
    static final NodeEntry NONE = new NodeEntry(new long[0], 0, 0);

    final long[] partitionIds;
    final int replicaCount;
    final long rowCount;

    NodeEntry(long[] partitionIds, int replicaCount, long rowCount) {
      this.partitionIds = partitionIds;
      this.replicaCount = replicaCount;
      this.rowCount = rowCount;
    }
  }

  private final MetadataImage image;
  private final Long2ObjectOpenHashMap<NodeEntry> entriesByNodeId;

  private ReplicaIndex(MetadataImage image, Long2ObjectOpenHashMap<NodeEntry> entriesByNodeId) {
    this.image = image;
    this.entriesByNodeId = entriesByNodeId;
  }

  public MetadataImage getImage() {
    return image;
  }

  public int getReplicaCount(long nodeId) {
    return getEntry(nodeId).replicaCount;
  }

  /** Returns a new map of the replica counts by node id. */
  public Long2IntOpenHashMap copyReplicaCounts() {
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap(entriesByNodeId.size());
    entriesByNodeId.forEach((nodeId, entry) -> counts.put((long) nodeId, entry.replicaCount));
    return counts;
  }

  /** Returns the rows of the node's replicas, if each partition's tablets are of equal size. */
  public long getRowCount(long nodeId) {
    return getEntry(nodeId).rowCount;
  }

  /** Returns the partitions with a replica on the node, in ascending order. */
  public LongList listPartitionIds(long nodeId) {
    return new LongImmutableList(getEntry(nodeId).partitionIds);
  }

  /** Returns the index of {@code newImage}, which may also be older than this one's. */
  @SuppressWarnings("ReferenceEquality") // Images share what has not changed.
  public ReplicaIndex withImage(MetadataImage newImage) {
    if (newImage == image) {
      return this;
    }
    Long2ObjectOpenHashMap<NodeChange> changes = new Long2ObjectOpenHashMap<>();
    MapDifferences.forEachDifference(
        image.partitions(),
        newImage.partitions(),
        (_, before, after) -> {
          if (before == null
              || after == null
              || before.layout() != after.layout()
              || getReplicaRowCount(before) != getReplicaRowCount(after)) {
            addReplicas(changes, before, /* sign= */ -1);
            addReplicas(changes, after, /* sign= */ 1);
          }
        });
    if (changes.isEmpty()) {
      return new ReplicaIndex(newImage, entriesByNodeId);
    }
    Long2ObjectOpenHashMap<NodeEntry> entries = entriesByNodeId.clone();
    changes.forEach((nodeId, change) -> entries.put((long) nodeId, change.apply(getEntry(nodeId))));
    entries.values().removeIf(entry -> entry.partitionIds.length == 0);
    return new ReplicaIndex(newImage, entries);
  }

  private NodeEntry getEntry(long nodeId) {
    return entriesByNodeId.getOrDefault(nodeId, NodeEntry.NONE);
  }

  private static void addReplicas(
      Long2ObjectOpenHashMap<NodeChange> changes, @Nullable Partition partition, int sign) {
    if (partition == null) {
      return;
    }
    int countChange = PrecommitRedoLogs.isRedoLog(partition) ? 0 : sign;
    long rowChange = countChange * getReplicaRowCount(partition);
    TabletLayout layout = partition.layout();
    for (int slot = 0; slot < layout.getSlotCount(); slot++) {
      NodeChange change =
          changes.computeIfAbsent(layout.getNodeId(slot), (long _) -> new NodeChange());
      change.replicaCount += countChange;
      change.rowCount += rowChange;
      change.addPartitionId(partition.id(), sign);
    }
  }

  private static long getReplicaRowCount(Partition partition) {
    return partition.rowCount() / Math.max(1, partition.layout().getBucketCount());
  }

  /** Gets the partitions in ascending order, and the removal of each before its addition. */
  private static final class NodeChange {
    private final LongArrayList removedIds = new LongArrayList();
    private final LongArrayList addedIds = new LongArrayList();
    private long lastId;
    private int lastSign;
    int replicaCount;
    long rowCount;

    void addPartitionId(long partitionId, int sign) {
      if (partitionId != lastId || lastSign == 0) {
        (sign < 0 ? removedIds : addedIds).add(partitionId);
      } else if (sign != lastSign) {
        removedIds.popLong(); // The node keeps the partition.
      }
      lastId = partitionId;
      lastSign = sign;
    }

    NodeEntry apply(NodeEntry entry) {
      return new NodeEntry(
          removedIds.isEmpty() && addedIds.isEmpty()
              ? entry.partitionIds
              : mergeIds(entry.partitionIds),
          entry.replicaCount + replicaCount,
          entry.rowCount + rowCount);
    }

    private long[] mergeIds(long[] oldIds) {
      long[] ids = new long[oldIds.length - removedIds.size() + addedIds.size()];
      int count = 0;
      int removedCount = 0;
      for (long id : oldIds) {
        if (removedCount < removedIds.size() && removedIds.getLong(removedCount) == id) {
          removedCount++;
        } else {
          ids[count++] = id;
        }
      }
      addedIds.getElements(0, ids, count, addedIds.size());
      // Only a move adds a partition that is older than one of the node's.
      if (count > 0 && count < ids.length && ids[count - 1] > ids[count]) {
        Arrays.sort(ids);
      }
      return ids;
    }
  }
}
