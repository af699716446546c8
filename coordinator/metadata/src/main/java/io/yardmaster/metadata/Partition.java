package io.yardmaster.metadata;

import com.google.common.collect.Comparators;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionWrite;
import java.util.Comparator;
import java.util.List;

/**
 * The versions and placement of one partition.
 *
 * <p>Each transaction gets one <i>logical</i> version, which orders it, makes it visible and
 * identifies the partition's contents. Nodes know only <i>tablet</i> versions, and count them by
 * {@code partition_id}. If all tablets share one counter, the two kinds are equal. Otherwise each
 * tablet has its own {@code partition_id} on the nodes, and counts only the transactions that wrote
 * to it. journal/tablet-counters.md compares the two layouts.
 *
 * @param created whether its replicas exist, so that it can take loads. Until then it is empty.
 * @param committedVersion the logical version of the last committed transaction
 * @param visibleVersion the logical version that queries read
 * @param committedCounters the tablet versions at {@code committedVersion}
 * @param visibleCounters the tablet versions at {@code visibleVersion}
 */
public record Partition(
    long id,
    long tableId,
    PartitionDefinition definition,
    TabletLayout layout,
    boolean created,
    long committedVersion,
    long visibleVersion,
    VersionCounters committedCounters,
    VersionCounters visibleCounters,
    PartitionStatistics statistics,
    WriteSummary writes) {

  /** The version of a new, empty replica (R1). */
  public static final long INITIAL_VERSION = 1;

  public Partition {
    // An idle partition stores its counters once.
    if (committedVersion == visibleVersion && committedCounters.equals(visibleCounters)) {
      visibleCounters = committedCounters;
    }
  }

  /** Creates a partition whose tablets share one version counter. */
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
        VersionCounters.createShared(committedVersion),
        VersionCounters.createShared(visibleVersion),
        statistics,
        WriteSummary.EMPTY);
  }

  /** Returns whether each tablet has a version counter, so that a load can skip it. */
  public boolean hasTabletCounters() {
    return !committedCounters.isShared();
  }

  /** Returns the {@code partition_id} under which the nodes store the bucket's tablet. */
  public long getStoragePartitionId(int bucket) {
    return hasTabletCounters() ? layout.getTabletId(bucket) : id;
  }

  /** Returns the version at which queries scan the bucket's tablet. */
  public long getVisibleTabletVersion(int bucket) {
    return visibleCounters.getVersion(bucket);
  }

  public long getCommittedTabletVersion(int bucket) {
    return committedCounters.getVersion(bucket);
  }

  /** Returns the buckets in which {@code write} has a rowset, in ascending order. */
  public int[] listWrittenBuckets(PartitionWrite write) {
    return PartitionWrites.listBuckets(write, layout.getBucketCount());
  }

  /** Returns whether {@code write} covers all buckets, or lists a selection that can be written. */
  public boolean acceptsBuckets(PartitionWrite write) {
    List<Integer> buckets = write.getBucketsList();
    return buckets.isEmpty()
        || (hasTabletCounters()
            && buckets.getFirst() >= 0
            && buckets.getLast() < layout.getBucketCount()
            && Comparators.isInStrictOrder(buckets, Comparator.naturalOrder()));
  }

  /** Returns whether only a lookup can tell that a write with {@code addedBound} wraps no SUM. */
  public boolean mayOverflowSum(double addedBound) {
    return addedBound > 0 && (!hasSumBound() || writes.sumBound() + addedBound >= 1);
  }

  /** Returns false if the partition has rows whose sums no commit has bounded. */
  public boolean hasSumBound() {
    return writes.sumBound() > 0 || committedVersion == INITIAL_VERSION;
  }

  /**
   * Returns false only if no visible version has deleted a key. The loads of an adopted partition,
   * or from before {@link Feature#LOAD_INDEXES}, may not have said whether they did.
   */
  public boolean mayHaveDeletedKeys() {
    return !isEmpty() && (writes.firstLoadIndex() == 0 || writes.lastDeletionIndex() > 0);
  }

  /** Returns whether no load is visible. Queries skip such a partition: it may lack replicas. */
  public boolean isEmpty() {
    return visibleVersion == INITIAL_VERSION;
  }

  /**
   * Returns whether the later {@code image} shows all that has committed here, or has no such
   * partition.
   */
  public boolean isPublishedIn(MetadataImage image) {
    Partition later = image.partitions().get(id);
    return later == null || later.visibleVersion >= committedVersion;
  }

  /**
   * Returns how many voting replicas each tablet should have. The layout's factor, which bounds a
   * majority, is lower until every tablet has that many (S9).
   */
  public int getTargetReplicationFactor() {
    return definition.getReplicationFactor() == 0
        ? layout.getReplicationFactor()
        : definition.getReplicationFactor();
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
        committedCounters,
        visibleCounters,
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
        committedCounters,
        visibleCounters,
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
        committedCounters,
        visibleCounters,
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
        committedCounters,
        visibleCounters,
        statistics,
        writes);
  }

  public Partition withCounters(VersionCounters committed, VersionCounters visible) {
    return new Partition(
        id,
        tableId,
        definition,
        layout,
        created,
        committedVersion,
        visibleVersion,
        committed,
        visible,
        statistics,
        writes);
  }

  /** Commits a write to all buckets. */
  public Partition withNextVersionCommitted() {
    return withNextVersionCommitted(PartitionWrite.getDefaultInstance());
  }

  public Partition withNextVersionCommitted(PartitionWrite write) {
    return new Partition(
        id,
        tableId,
        definition,
        layout,
        created,
        committedVersion + 1,
        visibleVersion,
        committedCounters.incrementVersions(write),
        visibleCounters,
        statistics,
        writes);
  }

  /** Makes a write to all buckets visible. */
  public Partition withNextVersionVisible(PartitionStatistics load) {
    return withNextVersionVisible(PartitionWrite.getDefaultInstance(), load);
  }

  public Partition withNextVersionVisible(PartitionWrite write, PartitionStatistics load) {
    return new Partition(
        id,
        tableId,
        definition,
        layout,
        created,
        committedVersion,
        visibleVersion + 1,
        committedCounters,
        visibleCounters.incrementVersions(write),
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
        committedCounters,
        visibleCounters,
        statistics,
        newWrites);
  }
}
