package io.yardmaster.resultcache.store;

import io.yardmaster.common.Backoff;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * What an entry saves and costs. It outlives the entry's states, so that an entry which was not
 * worth its memory is not built again. Thread-safe.
 */
final class EntryStatistics {
  private static final Duration MAX_IDLE_TIME = Duration.ofHours(1);
  private static final Backoff BUILD_BACKOFF = new Backoff(Duration.ofSeconds(1), 8, MAX_IDLE_TIME);

  private final DecayingSum savedCost = new DecayingSum();
  private long missedCost;
  private long requestCount;
  private boolean hasHit;
  private long lastRequestNanos;
  private OptionalLong stateBytes = OptionalLong.empty();
  private int failureCount;
  private long retryNanos;

  EntryStatistics(long nowNanos) {
    lastRequestNanos = nowNanos;
    retryNanos = nowNanos;
  }

  synchronized void recordHit(long scanCost, long nowNanos) {
    hasHit = true;
    recordRequest(scanCost, nowNanos);
  }

  /** Returns whether a query has ever found the entry built. */
  synchronized boolean hasHit() {
    return hasHit;
  }

  private void recordRequest(long scanCost, long nowNanos) {
    requestCount++;
    savedCost.addAmount((double) scanCost, nowNanos);
    lastRequestNanos = nowNanos;
  }

  synchronized void recordMiss(long scanCost, long nowNanos) {
    recordRequest(scanCost, nowNanos);
    missedCost += scanCost;
  }

  /** Protects an entry that is built before its first request from eviction. */
  synchronized void recordExpectedSaving(double cost, long nowNanos) {
    savedCost.addAmount(cost, nowNanos);
  }

  synchronized long getRequestCount() {
    return requestCount;
  }

  synchronized void recordBuild(long byteCount) {
    missedCost = 0;
    stateBytes = OptionalLong.of(byteCount);
  }

  synchronized void recordFailure(long nowNanos) {
    if (nowNanos - retryNanos > MAX_IDLE_TIME.toNanos()) {
      failureCount = 0;
    }
    retryNanos = nowNanos + BUILD_BACKOFF.getDelay(failureCount++).toNanos();
  }

  synchronized void recordOversizedState(long nowNanos) {
    retryNanos = nowNanos + BUILD_BACKOFF.maxDelay().toNanos();
  }

  /** Returns the cost of the recent scans that the entry saved, or would have saved. */
  synchronized double getSavedCost(long nowNanos) {
    return savedCost.getSum(nowNanos);
  }

  /** Returns the cost of the misses since the last build. */
  synchronized long getMissedCost() {
    return missedCost;
  }

  /** Returns the size of the last build's result, or of its part that exceeded the limit. */
  synchronized OptionalLong findStateBytes() {
    return stateBytes;
  }

  synchronized boolean isInBackoff(long nowNanos) {
    return nowNanos - retryNanos < 0;
  }

  synchronized Duration getIdleTime(long nowNanos) {
    return Duration.ofNanos(nowNanos - lastRequestNanos);
  }

  synchronized boolean isIdle(long nowNanos) {
    return nowNanos - lastRequestNanos > MAX_IDLE_TIME.toNanos();
  }
}
