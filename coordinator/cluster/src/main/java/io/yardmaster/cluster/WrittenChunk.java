package io.yardmaster.cluster;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DeletePredicate;
import java.util.List;

/** What a transaction sends to one partition in one step. The transaction may never commit. */
public sealed interface WrittenChunk {
  long txnId();

  long partitionId();

  /**
   * Rows in load order, in one or more batches that threads may share.
   *
   * @param chunkIndex ascends within a transaction, and skips the chunks for other partitions
   * @param partial whether the columns that the rows lack keep their stored values (R6)
   * @param retainedBytes the memory of {@code pages}
   */
  record Rows(
      long txnId,
      long partitionId,
      int chunkIndex,
      List<Column> columns,
      boolean partial,
      List<Batch> pages,
      long retainedBytes)
      implements WrittenChunk {
    public Rows(
        long txnId,
        long partitionId,
        int chunkIndex,
        List<Column> columns,
        boolean partial,
        Batch batch) {
      this(
          txnId,
          partitionId,
          chunkIndex,
          columns,
          partial,
          List.of(batch),
          batch.getRetainedBytes());
    }

    /** Returns all pages as a new batch, which copies each column that is read. */
    public Batch batch() {
      return LazyBatches.concatenate(pages);
    }
  }

  /** A delete predicate, which is its transaction's only chunk (W5). */
  record Deletion(long txnId, long partitionId, DeletePredicate predicate)
      implements WrittenChunk {}
}
