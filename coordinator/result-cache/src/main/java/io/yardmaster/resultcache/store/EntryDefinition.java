package io.yardmaster.resultcache.store;

import com.google.common.hash.HashCode;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.resultcache.view.BuildPlan;

/**
 * What an entry holds, whatever the partition and version. Immutable.
 *
 * <p>Only the entries of a {@link MaintainedDefinition} advance. Any other serves a single version.
 * Its build is the scan that the query would send anyway, so it runs under that query's permit.
 */
public interface EntryDefinition {
  /** Merges the rows of the build plan as they arrive. Not thread-safe. */
  interface Builder {
    void addBatch(Batch rows);

    long getRetainedBytes();

    /**
     * Returns whether the state would answer more slowly than a scan of {@code scannedRowCount}.
     */
    default boolean isCostlierThanScan(long scannedRowCount) {
      return false;
    }

    EntryState finish();
  }

  HashCode getFingerprint();

  BuildPlan getBuildPlan();

  Builder createBuilder();
}
