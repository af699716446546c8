package io.yardmaster.resultcache.store;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.resultcache.view.BuildPlan;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs the build plans of views on storage nodes. Thread-safe, and never blocks. */
public interface ViewScanner {
  /** A running scan. Only one fetch may be outstanding. */
  interface Scan extends AutoCloseable {
    /**
     * Returns the next rows, or none after the last. It may complete on an I/O thread, and the
     * iterator decodes the rows on the thread that reads it.
     */
    CompletableFuture<Optional<Iterator<PartitionRows>>> fetchRows();

    /** Returns the time of the nodes, once the last rows have been fetched. */
    long getNodeNanos();

    /** Cancels the unfinished fragments. Any thread may call it, at any time. */
    @Override
    void close();
  }

  /** Rows that the build plan returned for one partition. */
  record PartitionRows(long partitionId, Batch rows) {}

  Scan startScan(BuildPlan plan, List<PartitionTablets> partitions);
}
