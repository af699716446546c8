package io.yardmaster.resultcache.store;

import io.yardmaster.admission.Budget;
import io.yardmaster.common.EventLoop;
import io.yardmaster.resultcache.delta.DeltaSource;
import java.util.concurrent.Executor;

/**
 * What all entries of one cache share.
 *
 * @param executor runs the short tasks for which a query waits
 */
record EntryServices(
    EventLoop clock, Budget memory, DeltaSource deltas, Executor executor, CacheMetrics metrics) {}
