package io.yardmaster.ingest.budget;

import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Status;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Holds one partition to the rate at which a single replica merges. The interval between versions
 * grows exponentially with the rowset count, so the count settles where the two rates are equal: at
 * about 80 for 16 merged rowsets a second, and at about 130 for 2.
 */
final class PartitionPacer {
  private static final double UNPACED_LEVEL = 32;
  private static final double LEVEL_PER_DOUBLING = 16;
  private static final double BASE_INTERVAL_SECONDS = 0.008;

  /** A node's max_rowset_count, once a refusal has revealed it, counts as at least this level. */
  private static final double LEVEL_AT_ROWSET_LIMIT = 200;

  /**
   * One saturated node of three sets the pace only if rebalancing has not relieved it for minutes.
   */
  private static final double SINGLE_REPLICA_WEIGHT = 0.5;

  /** Counts drop in steps, as merges end. The level follows slowly, which keeps the pace even. */
  private static final double LEVEL_DECAY_SECONDS = 4;

  /** Longer than a rowset stays unmerged on a replica that keeps up. */
  private static final double OWN_VERSION_DECAY_SECONDS = 60;

  /** Groups that cause a smaller share of the versions answer for fewer of the rowsets. */
  private static final double FULL_WEIGHT_SHARE = 0.5;

  /** A replica further behind has a version gap. It needs repair, and pacing would not help it. */
  private static final int MAX_VERSION_LAG = 32;

  private static final long CURRENT_REPLY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

  private final Long2ObjectMap<ReplicaHistory> replicas = new Long2ObjectLinkedOpenHashMap<>();
  private int rowsetLimit = Integer.MAX_VALUE;
  private double level;
  private double ownVersionCount;
  private double totalVersionCount;
  private long previousVersion = Long.MAX_VALUE;
  private long versionNanos;

  PartitionPacer(long nowNanos) {
    versionNanos = nowNanos - RETENTION_NANOS;
  }

  void recordReply(long nodeId, ReplicaResult result, long nowNanos) {
    if (result.getStatus() == Status.TOO_MANY_VERSIONS) {
      rowsetLimit = Math.clamp(result.getRowsetCount(), 1, rowsetLimit);
    }
    replicas
        .computeIfAbsent(result.getReplicaId(), (long _) -> new ReplicaHistory(nodeId))
        .recordReply(result.getContiguousVersion(), result.getRowsetCount(), nowNanos);
  }

  /** Derives the next interval from the replies to a write that started at {@code startNanos}. */
  void recordVersion(long startNanos) {
    List<ReplicaHistory> current =
        replicas.values().stream()
            .filter(replica -> startNanos - replica.getUpdateNanos() < CURRENT_REPLY_NANOS)
            .toList();
    long newestVersion = current.stream().mapToLong(ReplicaHistory::getVersion).max().orElse(0);
    IntSummaryStatistics counts =
        current.stream()
            .filter(replica -> newestVersion - replica.getVersion() <= MAX_VERSION_LAG)
            .mapToInt(ReplicaHistory::getWrittenRowsetCount)
            .summaryStatistics();
    double elapsedSeconds = Math.max(0, startNanos - versionNanos) / 1e9;
    countVersions(newestVersion, elapsedSeconds);
    // The rest are from loads with versions of their own, which slower groups would not reduce.
    double ownRowsetCount = Math.min(counts.getAverage(), UNPACED_LEVEL + ownVersionCount);
    double observedLevel =
        Math.max(ownRowsetCount, SINGLE_REPLICA_WEIGHT * counts.getMax())
            * Math.min(1, ownVersionCount / (FULL_WEIGHT_SHARE * totalVersionCount))
            * Math.max(1, LEVEL_AT_ROWSET_LIMIT / rowsetLimit);
    double decay = Math.exp(-elapsedSeconds / LEVEL_DECAY_SECONDS);
    level = observedLevel + Math.max(0, level - observedLevel) * decay;
    versionNanos = startNanos;
  }

  /** Returns when the write of the last version started. */
  long getVersionNanos() {
    return versionNanos;
  }

  double getIntervalSeconds() {
    return BASE_INTERVAL_SECONDS
        * (Math.pow(2, Math.max(0, level - UNPACED_LEVEL) / LEVEL_PER_DOUBLING) - 1);
  }

  /** Returns the nodes that have left a replica unmerged, by replies since {@code sinceNanos}. */
  LongStream findStarvingNodeIds(Duration timeout, long sinceNanos) {
    return replicas.values().stream()
        .filter(replica -> replica.isStarved(timeout) && replica.getUpdateNanos() - sinceNanos >= 0)
        .mapToLong(ReplicaHistory::getNodeId)
        .distinct();
  }

  /** Forgets the replicas that are no longer written, and returns whether none is left. */
  boolean expireReplicas(long nowNanos) {
    replicas.values().removeIf(replica -> nowNanos - replica.getUpdateNanos() > RETENTION_NANOS);
    return replicas.isEmpty();
  }

  private void countVersions(long newestVersion, double elapsedSeconds) {
    double decay = Math.exp(-elapsedSeconds / OWN_VERSION_DECAY_SECONDS);
    ownVersionCount = 1 + ownVersionCount * decay;
    totalVersionCount *= decay;
    if (newestVersion > 0) {
      totalVersionCount += Math.max(0, newestVersion - previousVersion);
      previousVersion = newestVersion;
    }
  }
}
