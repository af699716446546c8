package io.yardmaster.ingest.group;

import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.Optional;

/**
 * The second phases of a checkpoint arrive within milliseconds, so no average byte rate shows them
 * in time. But the image has their sizes. Those of a large checkpoint are grouped by the
 * coordinators that logged them, which have the rows in memory, and which then write in parallel.
 */
final class CheckpointRouting {
  /** Fewer rows are not worth a further version of the table's partitions. */
  private static final long MIN_BYTES_PER_COORDINATOR = 4 << 20;

  private CheckpointRouting() {}

  /** Returns the coordinator that logged the rows, if {@code load} ends a large checkpoint. */
  static Optional<String> findWriterAddress(
      BufferedLoad load, MetadataImage image, int coordinatorCount) {
    UnfinishedTransaction precommit =
        image.unfinishedTransactions().get(load.label().getPrecommitTxnId());
    if (precommit == null || !precommit.hasLoggedRows()) {
      return Optional.empty();
    }
    long remainingBytes = coordinatorCount * MIN_BYTES_PER_COORDINATOR;
    for (UnfinishedTransaction other : image.unfinishedTransactions().values()) {
      if (other.getStatus().getTableId() == load.schema().tableId()) {
        remainingBytes -= other.getLoggedRows().getRowBytes();
      }
      if (remainingBytes <= 0) {
        return SharedRedoLogs.findWriterAddress(image, precommit.getLoggedRows());
      }
    }
    return Optional.empty();
  }
}
