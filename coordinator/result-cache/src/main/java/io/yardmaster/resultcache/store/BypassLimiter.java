package io.yardmaster.resultcache.store;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.ResourceGroup;
import java.time.Duration;

/**
 * Bounds the scans that queries send instead of waiting for an entry that is being built or lags,
 * over all entries together. Such scans slow the builds and the reads of replaced rows, so without
 * a bound they keep an overload going after its cause has ended. Thread-safe. See
 * journal/cache-overload.md.
 */
final class BypassLimiter {
  /** How often a query that waits for a lagging entry asks again. */
  static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  // The node cores that one coordinator's scans may take.
  private static final double MIN_CORES = 2;
  private static final double NODES_PER_CORE = 64;

  /** Unused credit accumulates for this long. */
  private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * While queries wait in these, the nodes or this coordinator are saturated. A scan is then no
   * faster than the entry, and its joins and merges take the CPU time that the entry lacks.
   */
  private static final ImmutableList<ResourceGroup> SATURATION_GROUPS =
      ImmutableList.of(
          ResourceGroup.OWNED_QUERIES,
          ResourceGroup.CPU_INTENSIVE_QUERIES,
          ResourceGroup.MEDIUM_QUERIES,
          ResourceGroup.LARGE_QUERIES);

  private final CacheEnvironment environment;
  private final Admission admission;
  private final CacheMetrics metrics;

  // Guarded by this. The time until which the granted scans use up the cores.
  private long busyUntilNanos;

  BypassLimiter(CacheEnvironment environment, CacheMetrics metrics) {
    this.environment = environment;
    this.admission = environment.admission();
    this.metrics = metrics;
    busyUntilNanos = admission.getClock().nanoTime() - BURST_NANOS;
  }

  /** Returns whether a query may now send a scan of {@code scanNanos}, and then charges it. */
  synchronized boolean tryAcquire(long scanNanos) {
    long nowNanos = admission.getClock().nanoTime();
    if (busyUntilNanos - nowNanos > 0 || areQueriesQueued()) {
      metrics.refusedBypasses.increment();
      return false;
    }
    double cores =
        Math.max(MIN_CORES, environment.newestImage().get().nodes().size() / NODES_PER_CORE);
    busyUntilNanos =
        nowNanos - Math.min(nowNanos - busyUntilNanos, BURST_NANOS) + (long) (scanNanos / cores);
    metrics.grantedBypasses.increment();
    return true;
  }

  private boolean areQueriesQueued() {
    return Iterables.any(
        SATURATION_GROUPS, group -> admission.getQueue(group).getWaitingCount() > 0);
  }
}
