package io.yardmaster.resultcache.store;

/**
 * What the fragments of one scan have cost, as their nodes report it.
 *
 * @param scannedRowCount the stored rows that they read, before folding and before predicates
 * @param nodeNanos their elapsed time, which includes waits for a core
 */
public record ScanStatistics(long scannedRowCount, long nodeNanos) {}
