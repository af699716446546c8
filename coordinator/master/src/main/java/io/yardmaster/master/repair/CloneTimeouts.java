package io.yardmaster.master.repair;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Chooses the timeouts of clones. No reply reveals the clone bandwidth, so a timeout doubles each
 * time that it was too short. A tablet keeps its factor until it is repaired, which guarantees
 * progress. A destination keeps it while its clones are slow, which spares its other tablets the
 * failed attempts.
 */
final class CloneTimeouts {
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_TIMEOUT = Duration.ofHours(6);
  private static final long ASSUMED_BYTES_PER_SECOND = 2 << 20;
  private static final int MAX_FACTOR = 4096;
  private static final int MIN_GENEROUS_FACTOR = 8;

  record Attempt(TabletKey tablet, long destinationNodeId, int factor, Duration timeout) {
    /** Returns whether the timeout is so long that its expiry suggests a fault. */
    boolean isGenerous() {
      return factor >= MIN_GENEROUS_FACTOR;
    }
  }

  private final Map<TabletKey, Integer> factorsByTablet = new HashMap<>();
  private final Map<Long, Integer> factorsByNodeId = new HashMap<>();

  /**
   * No order ends a clone whose source has gone silent, and loads may be waiting for it. So the
   * first attempt has time only for {@code gapBytes}, although a node may copy {@code replicaBytes}
   * (C2).
   */
  Attempt createAttempt(
      TabletKey tablet, long destinationNodeId, long gapBytes, long replicaBytes) {
    long sizeBytes = factorsByTablet.containsKey(tablet) ? replicaBytes : gapBytes;
    int factor =
        Math.max(
            factorsByTablet.getOrDefault(tablet, 1),
            factorsByNodeId.getOrDefault(destinationNodeId, 1));
    Duration timeout =
        MIN_TIMEOUT.plusSeconds(sizeBytes / ASSUMED_BYTES_PER_SECOND).multipliedBy(factor);
    return new Attempt(tablet, destinationNodeId, factor, Comparators.min(timeout, MAX_TIMEOUT));
  }

  void recordTimeout(Attempt attempt) {
    int factor = Math.min(2 * attempt.factor(), MAX_FACTOR);
    factorsByTablet.merge(attempt.tablet(), factor, Math::max);
    factorsByNodeId.merge(attempt.destinationNodeId(), factor, Math::max);
  }

  void recordSuccess(Attempt attempt, Duration elapsed) {
    if (elapsed.multipliedBy(attempt.factor()).compareTo(attempt.timeout()) < 0) {
      factorsByNodeId.remove(attempt.destinationNodeId());
    }
  }

  void removeTablet(TabletKey tablet) {
    factorsByTablet.remove(tablet);
  }
}
