package io.yardmaster.query.dispatch;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when a slow scan is also sent to other replicas. The delay follows recent latency, and a
 * token bucket caps the extra calls, so that hedging cannot deepen an overload. Thread-safe.
 */
final class HedgePolicy {
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(15).toNanos();
  private static final int LATENCY_MULTIPLIER = 4;
  private static final int AVERAGED_SAMPLE_COUNT = 256;
  private static final int CALLS_PER_HEDGE = 20;
  private static final int MAX_HEDGE_BURST = 200;

  private final AtomicLong meanLatencyNanos = new AtomicLong(MIN_DELAY_NANOS);
  private final AtomicInteger tokenCount = new AtomicInteger(MAX_HEDGE_BURST * CALLS_PER_HEDGE);

  Duration getDelay() {
    return Duration.ofNanos(getDelayNanos());
  }

  /** Records the time to a first page. Outliers are capped, so that long scans count little. */
  void recordLatency(long latencyNanos) {
    long sampleNanos = Math.min(latencyNanos, getDelayNanos());
    meanLatencyNanos.addAndGet((sampleNanos - meanLatencyNanos.get()) / AVERAGED_SAMPLE_COUNT);
    if (tokenCount.get() < MAX_HEDGE_BURST * CALLS_PER_HEDGE) {
      tokenCount.incrementAndGet();
    }
  }

  boolean tryAcquireHedge() {
    return tokenCount.getAndUpdate(
            count -> count >= CALLS_PER_HEDGE ? count - CALLS_PER_HEDGE : count)
        >= CALLS_PER_HEDGE;
  }

  private long getDelayNanos() {
    return Math.max(MIN_DELAY_NANOS, LATENCY_MULTIPLIER * meanLatencyNanos.get());
  }
}
