package io.yardmaster.statement.write;

import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.transaction.TabletPredicates;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits the heap that each node needs for delete predicates. It counts the committed ones in the
 * metadata, and those of this coordinator's running statements. Thread-safe.
 */
public final class PredicateBudget {
  private final ClusterContext cluster;
  private final long maxBytes;

  // Guarded by this.
  private final Map<Long, Long> reservedBytesByNodeId = new HashMap<>();

  public PredicateBudget(ClusterContext cluster) {
    this.cluster = cluster;
    this.maxBytes = cluster.settings().get(IngestSettings.MAX_DELETE_PREDICATE_BYTES_PER_NODE);
  }

  long getMaxBytes() {
    return maxBytes;
  }

  /** Returns what the predicates of each partition id add to the heap of each node id. */
  static Map<Long, Long> estimateBytesByNodeId(
      Map<Long, TabletPredicates> predicates, MetadataImage image) {
    Map<Long, Long> bytesByNodeId = new HashMap<>();
    predicates.forEach(
        (id, tablets) ->
            addBytes(image.getPartition(id), tablets.estimateHeapBytes(), bytesByNodeId));
    return bytesByNodeId;
  }

  /** Returns whether the bytes fit within {@code limitBytes}, and must be released later. */
  synchronized boolean tryReserveBytes(Map<Long, Long> bytesByNodeId, long limitBytes) {
    Map<Long, Long> usedBytes = new HashMap<>(reservedBytesByNodeId);
    for (Partition partition : cluster.metadata().getImage().partitions().values()) {
      partition
          .writes()
          .retainedPredicates()
          .forEach(entry -> addBytes(partition, entry.getHeapBytesList(), usedBytes));
    }
    boolean fits =
        bytesByNodeId.entrySet().stream()
            .allMatch(
                added ->
                    usedBytes.getOrDefault(added.getKey(), 0L) + added.getValue() <= limitBytes);
    if (fits) {
      bytesByNodeId.forEach((id, bytes) -> reservedBytesByNodeId.merge(id, bytes, Long::sum));
    }
    return fits;
  }

  synchronized void releaseBytes(Map<Long, Long> bytesByNodeId) {
    bytesByNodeId.forEach((id, bytes) -> reservedBytesByNodeId.merge(id, -bytes, Long::sum));
  }

  private static void addBytes(
      Partition partition, List<Long> bytesByBucket, Map<Long, Long> bytesByNodeId) {
    TabletLayout layout = partition.layout();
    for (int bucket = 0; bucket < bytesByBucket.size(); bucket++) {
      long byteCount = bytesByBucket.get(bucket);
      if (byteCount > 0) {
        for (int slot = layout.getFirstReplicaIndex(bucket);
            slot < layout.getEndSlot(bucket);
            slot++) {
          bytesByNodeId.merge(layout.getNodeId(slot), byteCount, Long::sum);
        }
      }
    }
  }
}
