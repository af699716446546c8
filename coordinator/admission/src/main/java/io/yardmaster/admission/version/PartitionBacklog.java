package io.yardmaster.admission.version;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The interval between a partition's versions, which its fullest written replica determines. */
final class PartitionBacklog {
  // Twice the count of an idle replica, and half of the nodes' default max_rowset_count.
  private static final int BURST_ROWSET_COUNT = 64;
  private static final int MAX_ROWSET_COUNT = 500;

  /** A replica further behind has a version gap. It needs repair, and no delay would help it. */
  private static final int MAX_VERSION_LAG = 32;

  /** Counts fall in steps, as merges end. The interval follows slowly, which keeps it even. */
  private static final long DECAY_NANOS = Duration.ofSeconds(8).toNanos();

  /** Ungrouped loads leave the rest of max_rowset_count to groups. */
  private static final double MAX_UNGROUPED_SHARE = 0.75;

  long groupStartNanos;
  long secondPhaseStartNanos;
  long ungroupedStartNanos;

  /** The admitted ungrouped writes that no sample includes yet. */
  int pendingWriteCount;

  private final Map<Long, ReplicaBacklog> replicasById = new HashMap<>();
  private double intervalSeconds;
  private long sampleNanos;
  private double freeRowsetCount;
  private long freeRowsetCountNanos;

  /** {@code idleSinceNanos} stands in for the start of the previous version. */
  PartitionBacklog(int rowsetLimit, long idleSinceNanos, long nowNanos) {
    groupStartNanos = idleSinceNanos;
    secondPhaseStartNanos = idleSinceNanos;
    ungroupedStartNanos = idleSinceNanos;
    sampleNanos = nowNanos;
    freeRowsetCount = MAX_UNGROUPED_SHARE * rowsetLimit;
    freeRowsetCountNanos = nowNanos;
  }

  /** Returns whether a merge of the replica is overdue. */
  boolean recordSample(ReplicaSample sample, int rowsetLimit, long nowNanos) {
    if (sample.versionLag() > MAX_VERSION_LAG) {
      replicasById.remove(sample.replicaId());
      return false;
    }
    int burstCount = Math.min(BURST_ROWSET_COUNT, rowsetLimit / 2);
    ReplicaBacklog replica =
        replicasById.computeIfAbsent(
            sample.replicaId(),
            _ ->
                new ReplicaBacklog(
                    sample.contiguousVersion(),
                    Math.min(sample.rowsetCount(), BURST_ROWSET_COUNT)));
    replica.recordSample(sample, nowNanos);

    DelayCurve curve = new DelayCurve(burstCount, Math.min(MAX_ROWSET_COUNT, rowsetLimit));
    intervalSeconds =
        Math.max(
            getIntervalNanos(nowNanos) / 1e9, curve.computeDelaySeconds(replica.getRowsetCount()));
    sampleNanos = nowNanos;

    double freeCount = MAX_UNGROUPED_SHARE * rowsetLimit - sample.rowsetCount();
    if (freeCount <= freeRowsetCount || isFreeRowsetCountOutdated(nowNanos)) {
      freeRowsetCount = freeCount;
      freeRowsetCountNanos = nowNanos;
    }
    return replica.isMergeOverdue(nowNanos);
  }

  long getIntervalNanos(long nowNanos) {
    return (long)
        (1e9 * intervalSeconds * Math.exp((double) (sampleNanos - nowNanos) / DECAY_NANOS));
  }

  /** Only a write can renew an outdated count, so one at a time is then accepted. */
  boolean acceptsUngroupedWrite(long nowNanos) {
    return pendingWriteCount < freeRowsetCount
        || (pendingWriteCount == 0 && isFreeRowsetCountOutdated(nowNanos));
  }

  boolean isIdleSince(long sinceNanos) {
    return pendingWriteCount == 0 && sampleNanos - sinceNanos < 0;
  }

  private boolean isFreeRowsetCountOutdated(long nowNanos) {
    return nowNanos - freeRowsetCountNanos > 1e9 * DelayCurve.MAX_DELAY_SECONDS;
  }
}
