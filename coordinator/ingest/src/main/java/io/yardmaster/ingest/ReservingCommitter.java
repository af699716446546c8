package io.yardmaster.ingest;

import io.yardmaster.admission.Reservation;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadResult;
import java.util.concurrent.CompletableFuture;

/** Reserves memory for rows from a peer or from the journal, which belong to no {@link Load}. */
record ReservingCommitter(LoadMemoryPool memoryPool, LoadCommitter delegate)
    implements LoadCommitter {

  @Override
  public CompletableFuture<LoadResult> commitLoad(BufferedLoad load) {
    if (load.getPartitionIds().isEmpty()) {
      return delegate.commitLoad(load); // Whoever reads its logged rows reserves for them.
    }
    Reservation memory =
        memoryPool.reserveForwardedRows(load.schema().tableId(), load.rows().byteCount());
    return delegate.commitLoad(load).whenComplete((_, _) -> memory.release());
  }
}
