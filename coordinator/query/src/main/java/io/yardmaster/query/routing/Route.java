package io.yardmaster.query.routing;

import com.google.common.collect.Comparators;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.yardmaster.cluster.ownership.WorkKey;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What this coordinator knows about the routed queries of one {@link PlanShape}. Thread-safe. */
final class Route {
  /** Far above a hit on a busy owner, and leaves most of a second to the other one. */
  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(250);

  private static final int HEDGE_DELAY_PER_LATENCY = 4;
  private static final double LATENCY_SAMPLE_WEIGHT = 0.25;

  private final Multiset<String> runningAddresses = ConcurrentHashMultiset.create();

  // Guarded by this.
  private @Nullable WorkKey key;
  private boolean hasDecision;
  private long expiryNanos;
  private long latencyNanos;

  synchronized boolean isExpired(long nowNanos) {
    return !hasDecision || nowNanos - expiryNanos >= 0;
  }

  /** Returns null while the queries run where they arrive. */
  synchronized @Nullable WorkKey getKey() {
    return key;
  }

  synchronized void setKey(@Nullable WorkKey newKey, long newExpiryNanos) {
    key = newKey;
    hasDecision = true;
    expiryNanos = newExpiryNanos;
  }

  /** Has each owner once for each query of this coordinator that it is running. */
  Multiset<String> getRunningAddresses() {
    return runningAddresses;
  }

  /** Records how long the owner that answered a query has taken. */
  synchronized void recordLatency(long nanos) {
    latencyNanos +=
        (long) ((nanos - latencyNanos) * (latencyNanos == 0 ? 1 : LATENCY_SAMPLE_WEIGHT));
  }

  /** Returns after how long a query also goes to the other owner; empty before the first answer. */
  synchronized Optional<Duration> findHedgeDelay() {
    return latencyNanos == 0
        ? Optional.empty()
        : Optional.of(
            Comparators.max(
                MIN_HEDGE_DELAY, Duration.ofNanos(HEDGE_DELAY_PER_LATENCY * latencyNanos)));
  }
}
