package io.yardmaster.ingest.transaction;

import io.yardmaster.metadata.proto.LoadLabel;
import java.time.LocalDateTime;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A load whose rows are all in memory, so that they can be written again under another txn_id.
 *
 * @param deadlineNanos the event loop's time by which the commit must be decided
 * @param newKeyTime CURRENT_TIMESTAMP of a partial update whose keys must be looked up; else null
 * @param hasConcurrentArrivals whether its coordinator was receiving other loads of the table
 */
public record BufferedLoad(
    WriteSchema schema,
    PartitionedRows rows,
    LoadLabel label,
    CommitOptions options,
    long deadlineNanos,
    @Nullable LocalDateTime newKeyTime,
    boolean hasConcurrentArrivals) {
  public Set<Long> getPartitionIds() {
    return rows.batches().keySet();
  }

  /**
   * Returns whether its rows are those of a journaled pre-commit, and so have passed all checks.
   */
  public boolean isSecondPhase() {
    return label.getPrecommitTxnId() != 0;
  }

  public BufferedLoad withRows(PartitionedRows otherRows) {
    return new BufferedLoad(
        schema, otherRows, label, options, deadlineNanos, newKeyTime, hasConcurrentArrivals);
  }

  public LabelKey getLabelKey() {
    return new LabelKey(schema.databaseId(), label.getLabel());
  }
}
