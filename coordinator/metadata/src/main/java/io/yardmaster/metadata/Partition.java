package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.PartitionDefinition;

/**
 * The versions and placement of one partition.
 *
 * @param created whether its replicas exist, so that it can take loads. Until then it is empty.
 * @param committedVersion the version of the last committed transaction
 * @param visibleVersion the version that queries read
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
    WriteSummary writes) {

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
    this(
        id,
        tableId,
        definition,
        layout,
        created,
        committedVersion,
        visibleVersion,
        statistics,
        WriteSummary.EMPTY);
  }

  /** Returns whether only a lookup can tell that a write with {@code addedBound} wraps no SUM. */
  public boolean mayOverflowSum(double addedBound) {
    return addedBound > 0 && (!hasSumBound() || writes.sumBound() + addedBound >= 1);
  }

  /** Returns false if the partition has rows whose sums no commit has bounded. */
  public boolean hasSumBound() {
    return writes.sumBound() > 0 || committedVersion == INITIAL_VERSION;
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
        writes);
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
        writes);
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
        writes);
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
        writes);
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
        writes);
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
        writes);
  }

  public Partition withWrites(WriteSummary newWrites) {
    return new Partition(
        id,
        tableId,
        definition,
        layout,
        created,
        committedVersion,
        visibleVersion,
        statistics,
        newWrites);
  }
}
