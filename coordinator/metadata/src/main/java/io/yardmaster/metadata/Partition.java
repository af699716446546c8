package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.PartitionDefinition;

/**
 * The versions and placement of one partition.
 *
 * @param created whether its replicas exist, so that it can take loads. Until then it is empty.
 * @param committedVersion the version of the last committed transaction
 * @param visibleVersion the version that queries read
 * @param rowCount the rows loaded up to {@code visibleVersion}, before replacement and deletion
 */
public record Partition(
    long id,
    long tableId,
    PartitionDefinition definition,
    TabletLayout layout,
    boolean created,
    long committedVersion,
    long visibleVersion,
    long rowCount) {

  /** The version of a new, empty replica (R1). */
  public static final long INITIAL_VERSION = 1;

  /** Returns whether no load is visible. Queries skip such a partition: it may lack replicas. */
  public boolean isEmpty() {
    return visibleVersion == INITIAL_VERSION;
  }

  public Partition withDefinition(PartitionDefinition newDefinition) {
    return new Partition(
        id, tableId, newDefinition, layout, created, committedVersion, visibleVersion, rowCount);
  }

  public Partition withLayout(TabletLayout newLayout) {
    return new Partition(
        id, tableId, definition, newLayout, created, committedVersion, visibleVersion, rowCount);
  }

  public Partition withReplicasCreated() {
    return new Partition(
        id, tableId, definition, layout, true, committedVersion, visibleVersion, rowCount);
  }

  public Partition withNextVersionCommitted() {
    return new Partition(
        id, tableId, definition, layout, created, committedVersion + 1, visibleVersion, rowCount);
  }

  public Partition withNextVersionVisible(long addedRowCount) {
    return new Partition(
        id,
        tableId,
        definition,
        layout,
        created,
        committedVersion,
        visibleVersion + 1,
        rowCount + addedRowCount);
  }
}
