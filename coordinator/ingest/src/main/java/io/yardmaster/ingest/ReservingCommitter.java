package io.yardmaster.ingest;

import io.yardmaster.admission.Reservation;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.IndexWrites;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.TransactionContext;
import java.util.concurrent.CompletableFuture;

/** Reserves memory for rows from a peer or from the journal, which belong to no {@link Load}. */
record ReservingCommitter(
    TransactionContext context, LoadMemoryPool memoryPool, LoadCommitter delegate)
    implements LoadCommitter {

  @Override
  public CompletableFuture<LoadResult> commitLoad(BufferedLoad load) {
    if (load.getPartitionIds().isEmpty()) {
      return delegate.commitLoad(load); // Whoever reads its logged rows reserves for them.
    }
    long rowBytes = load.rows().byteCount();
    Reservation memory =
        memoryPool.reserveForwardedRows(
            load.schema().tableId(),
            rowBytes,
            IndexWrites.estimateBytes(load.schema(), context.getImage(), rowBytes));
    return delegate.commitLoad(load).whenComplete((_, _) -> memory.release());
  }
}
