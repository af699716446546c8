package io.yardmaster.metadata.replay;

import io.yardmaster.metadata.Partition;
import java.time.Duration;

/**
 * One version of a partition becoming visible.
 *
 * @param before the partition at the previous visible version, from which a scan of that is built
 * @param rowCount the rows that the transaction wrote to the partition; 0 for a delete predicate
 * @param lostRowsDiscarded whether some tablets may have an empty rowset instead of those rows
 * @param publishLatency the time since the commit, by the master's clock
 */
public record VersionChange(
    Partition before,
    Partition after,
    long txnId,
    long rowCount,
    boolean lostRowsDiscarded,
    Duration publishLatency) {
  public long partitionId() {
    return after.id();
  }

  public long version() {
    return after.visibleVersion();
  }
}
