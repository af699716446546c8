package io.yardmaster.master.heat;

import io.yardmaster.master.compaction.NodeCapacities;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;

/**
 * One measurement of the cluster's traffic. Immutable, and without entries for idle partitions.
 *
 * @param ratesByPartitionId the recent traffic per second
 * @param activeSecondsByPartitionId the time since that traffic began
 * @param peaksByTableId the highest rates that one partition of the table had, decaying over days
 * @param upcomingPartitionIds for each hot table, the empty partition that its loads reach next
 * @param longHistoryPartitionIds those whose clone might bring so many rowsets that merging them
 *     takes minutes
 * @param writtenRowCount the rows that this master has published, once for each replica
 */
public record HeatMap(
    Map<Long, Traffic> ratesByPartitionId,
    Map<Long, Double> activeSecondsByPartitionId,
    Map<Long, Traffic> peaksByTableId,
    LongSet upcomingPartitionIds,
    LongSet longHistoryPartitionIds,
    NodeCapacities capacities,
    long writtenRowCount) {
  public static final HeatMap EMPTY =
      new HeatMap(
          Map.of(), Map.of(), Map.of(), LongSet.of(), LongSet.of(), NodeCapacities.UNKNOWN, 0);

  /**
   * The nodes' default {@code node_compaction_rate}. It applies until a node has been saturated.
   */
  static final double DEFAULT_ROWSET_CAPACITY = 64;

  public Traffic getRates(long partitionId) {
    return ratesByPartitionId.getOrDefault(partitionId, Traffic.NONE);
  }

  /** Returns the load that one replica of {@code partition} puts on the node. */
  public double getReplicaLoad(Partition partition, long nodeId) {
    return getReplicaLoad(partition, capacities.getCapacity(nodeId));
  }

  /** Like {@link #getReplicaLoad(Partition, long)}, for a node of typical capacity. */
  public double getTypicalReplicaLoad(Partition partition) {
    return getReplicaLoad(partition, capacities.typicalCapacity());
  }

  /** Returns the load of one replica in a future partition of the table. */
  public double forecastReplicaLoad(long tableId, int bucketCount, int replicationFactor) {
    return peaksByTableId
        .getOrDefault(tableId, Traffic.NONE)
        .getReplicaLoad(bucketCount, replicationFactor, orDefault(capacities.typicalCapacity()));
  }

  /** Returns the load of one replica of an upcoming partition, once it gets its table's traffic. */
  public double forecastReplicaLoad(Partition partition) {
    TabletLayout layout = partition.layout();
    return forecastReplicaLoad(
        partition.tableId(), layout.getBucketCount(), layout.getReplicationFactor());
  }

  /** Returns the work that one replica has caused since its traffic began, as written bytes. */
  public double estimateWorkBytes(Partition partition) {
    return getTypicalReplicaLoad(partition)
        * activeSecondsByPartitionId.getOrDefault(partition.id(), 0.0)
        * Traffic.NODE_BYTES_PER_SECOND;
  }

  public boolean hasLongRetainedHistory(Partition partition) {
    return longHistoryPartitionIds.contains(partition.id());
  }

  private double getReplicaLoad(Partition partition, double rowsetCapacity) {
    TabletLayout layout = partition.layout();
    return getRates(partition.id())
        .getReplicaLoad(
            layout.getBucketCount(), layout.getReplicationFactor(), orDefault(rowsetCapacity));
  }

  private static double orDefault(double rowsetCapacity) {
    return Double.isFinite(rowsetCapacity) ? rowsetCapacity : DEFAULT_ROWSET_CAPACITY;
  }
}
