package io.yardmaster.resultcache.delta;

import io.yardmaster.engine.vector.Batch;

/**
 * The change of a partition's contents by one version. Threads may share its batches.
 *
 * @param txnId the transaction to which replay assigned {@code version}
 * @param removed rows that a scan of the previous version returns
 * @param added rows that a scan of {@code version} returns; an update is in both batches
 */
public record Delta(long version, long txnId, Batch removed, Batch added) {
  public long getRowCount() {
    return (long) removed.getRowCount() + added.getRowCount();
  }

  /** Returns the change from {@code version} back to the previous one. */
  public Delta invert() {
    return new Delta(version, txnId, /* removed= */ added, /* added= */ removed);
  }
}
