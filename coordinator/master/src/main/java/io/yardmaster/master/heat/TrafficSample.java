package io.yardmaster.master.heat;

import io.yardmaster.cluster.proto.ScannedRows;
import io.yardmaster.metadata.proto.PartitionWrite;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** The writes and scans of one interval, by partition id. Not thread-safe. */
public final class TrafficSample {
  final Long2LongOpenHashMap rowsetCounts = new Long2LongOpenHashMap();
  final Long2LongOpenHashMap writtenRowCounts = new Long2LongOpenHashMap();
  final Long2LongOpenHashMap scannedRowCounts = new Long2LongOpenHashMap();

  /** Counts a write that became visible in a partition of {@code bucketCount} buckets. */
  public void addWrite(PartitionWrite write, int bucketCount) {
    rowsetCounts.addTo(
        write.getPartitionId(),
        write.getBucketsCount() == 0 ? bucketCount : write.getBucketsCount());
    writtenRowCounts.addTo(write.getPartitionId(), write.getRowCount());
  }

  public void addScans(ScannedRows scans) {
    scannedRowCounts.addTo(scans.getPartitionId(), scans.getRowCount());
  }

  LongSet listPartitionIds() {
    LongSet partitionIds = new LongOpenHashSet(rowsetCounts.keySet());
    partitionIds.addAll(scannedRowCounts.keySet());
    return partitionIds;
  }
}
