package io.yardmaster.resultcache.store;

import io.yardmaster.admission.Budget;
import io.yardmaster.common.EventLoop;
import io.yardmaster.resultcache.delta.DeltaSource;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * What all entries of one cache share.
 *
 * @param mergeMemory for builds and compactions. They need ten times the size of their result for a
 *     moment, which must not evict entries.
 * @param maxLag see {@link ResultCache#MAX_LAG}
 * @param executor runs the short tasks for which a query waits
 */
record EntryServices(
    EventLoop clock,
    Budget memory,
    Budget mergeMemory,
    DeltaSource deltas,
    StateAdvancer advancer,
    Duration maxLag,
    Executor executor,
    CacheMetrics metrics) {}
