package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.PartitionDefinition;

/**
 * The versions and placement of one partition.
 *
 * @param created whether its replicas exist, so that it can take loads. Until then it is empty.
 * @param committedVersion the version of the last committed transaction
 * @param visibleVersion the version that queries read
 * @param sumBound no stored integer or decimal SUM exceeds this fraction of its type's limit
 */
public record Partition(
    long id,
    long tableId,
    PartitionDefinition definition,
    TabletLayout layout,
    boolean created,
    long committedVersion,
    long visibleVersion,
    PartitionStatistics statistics,
    double sumBound) {

  /** The version of a new, empty replica (R1). */
  public static final long INITIAL_VERSION = 1;

  public Partition(
      long id,
      long tableId,
      PartitionDefinition definition,
      TabletLayout layout,
      boolean created,
      long committedVersion,
      long visibleVersion,
      PartitionStatistics statistics) {
    this(id, tableId, definition, layout, created, committedVersion, visibleVersion, statistics, 0);
  }

  /** Returns whether only a lookup can tell that a write with {@code addedBound} wraps no SUM. */
  public boolean mayOverflowSum(double addedBound) {
    return addedBound > 0 && sumBound + addedBound >= 1;
  }

  /** Returns whether no load is visible. Queries skip such a partition: it may lack replicas. */
  public boolean isEmpty() {
    return visibleVersion == INITIAL_VERSION;
  }

  /** Returns about how many rows the partition stores. */
  public long rowCount() {
    return statistics.storedRowCount();
  }

  public Partition withStatistics(PartitionStatistics newStatistics) {
    return new Partition(
        id,
        tableId,
        definition,
        layout,
        created,
        committedVersion,
        visibleVersion,
        newStatistics,
        sumBound);
  }

  public Partition withDefinition(PartitionDefinition newDefinition) {
    return new Partition(
        id,
        tableId,
        newDefinition,
        layout,
        created,
        committedVersion,
        visibleVersion,
        statistics,
        sumBound);
  }

  public Partition withLayout(TabletLayout newLayout) {
    return new Partition(
        id,
        tableId,
        definition,
        newLayout,
        created,
        committedVersion,
        visibleVersion,
        statistics,
        sumBound);
  }

  public Partition withReplicasCreated() {
    return new Partition(
        id,
        tableId,
        definition,
        layout,
        true,
        committedVersion,
        visibleVersion,
        statistics,
        sumBound);
  }

  public Partition withNextVersionCommitted() {
    return new Partition(
        id,
        tableId,
        definition,
        layout,
        created,
        committedVersion + 1,
        visibleVersion,
        statistics,
        sumBound);
  }

  public Partition withNextVersionVisible(PartitionStatistics load) {
    return new Partition(
        id,
        tableId,
        definition,
        layout,
        created,
        committedVersion,
        visibleVersion + 1,
        statistics.plus(load),
        sumBound);
  }

  public Partition withSumBoundAdded(double addedBound) {
    return new Partition(
        id,
        tableId,
        definition,
        layout,
        created,
        committedVersion,
        visibleVersion,
        statistics,
        Math.nextUp(sumBound + addedBound));
  }
}
