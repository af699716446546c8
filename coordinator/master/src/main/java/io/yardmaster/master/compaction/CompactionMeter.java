package io.yardmaster.master.compaction;

import io.yardmaster.protocol.GetCountersReply;
import java.util.OptionalDouble;

/**
 * Measures one node's compaction from its counters. What it merges while it is saturated is its
 * capacity.
 *
 * <p>Saturation takes two kinds of evidence, because each has a harmless cause too. Uneven rowset
 * sizes can leave a replica unmerged, and a backlog grows while idle replicas collect their first
 * few rowsets.
 */
final class CompactionMeter {
  private static final double WINDOW_SECONDS = 30;

  /** A longer sample spans a time in which the node was not watched. */
  private static final double MAX_SAMPLE_SECONDS = 3;

  // A saturated node has fallen behind by at least this many rowsets and seconds of merging.
  private static final double MIN_BACKLOG_ROWSETS = 48;
  private static final double MIN_BACKLOG_SECONDS = 2;

  /** A mean that becomes an exponential average once it covers the window. */
  static final class Rate {
    private double perSecond;
    private double coveredSeconds;

    private void addSample(long count, double seconds) {
      coveredSeconds = Math.min(coveredSeconds, WINDOW_SECONDS) + seconds;
      perSecond += (count - perSecond * seconds) / coveredSeconds;
    }

    /** Merges end in steps, so a rate over less than {@code minSeconds} is too imprecise. */
    OptionalDouble findValue(double minSeconds) {
      return coveredSeconds < minSeconds
          ? OptionalDouble.empty()
          : OptionalDouble.of(Math.max(1, perSecond));
    }
  }

  private final Rate mergeRate = new Rate();
  private final Rate capacity = new Rate();
  private GetCountersReply counters;
  private long countersNanos;
  private long backlogRowsetCount;

  CompactionMeter(GetCountersReply counters, long nowNanos) {
    this.counters = counters;
    countersNanos = nowNanos;
  }

  /**
   * Returns whether the node is saturated. {@code isStarving} means that it leaves replicas
   * unmerged.
   */
  boolean recordCounters(GetCountersReply newCounters, boolean isStarving, long nowNanos) {
    long publishedCount =
        newCounters.getPublishedRowsetCount() - counters.getPublishedRowsetCount();
    long mergedCount = newCounters.getCompactedRowsetCount() - counters.getCompactedRowsetCount();
    double seconds = getAgeSeconds(nowNanos);
    counters = newCounters;
    countersNanos = nowNanos;
    // The counters start again with the process.
    if (publishedCount < 0 || mergedCount < 0 || seconds <= 0 || seconds > MAX_SAMPLE_SECONDS) {
      backlogRowsetCount = 0;
      return false;
    }
    mergeRate.addSample(mergedCount, seconds);
    backlogRowsetCount = Math.max(0, backlogRowsetCount + publishedCount - mergedCount);
    boolean isSaturated =
        isStarving
            && backlogRowsetCount
                >= Math.max(MIN_BACKLOG_ROWSETS, MIN_BACKLOG_SECONDS * mergeRate.perSecond);
    if (isSaturated) {
      capacity.addSample(mergedCount, seconds);
    }
    return isSaturated;
  }

  Rate getMergeRate() {
    return mergeRate;
  }

  Rate getCapacity() {
    return capacity;
  }

  double getAgeSeconds(long nowNanos) {
    return (nowNanos - countersNanos) / 1e9;
  }
}
