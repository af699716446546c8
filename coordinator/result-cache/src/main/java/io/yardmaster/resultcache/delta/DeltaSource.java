package io.yardmaster.resultcache.delta;

import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.TypeKind;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The exact changes between two visible versions of a partition. Thread-safe, and never blocks. */
public interface DeltaSource {
  /** Keeps a partition's deltas available. Closing it again has no effect. */
  interface Subscription extends AutoCloseable {
    @Override
    void close();
  }

  /** Returns false for a stored DOUBLE sum, which compaction rounds anew without a version (P4). */
  static boolean hasExactDeltas(Column column) {
    return column.getAggregation() != Aggregation.SUM
        || column.getType().getKind() != TypeKind.DOUBLE;
  }

  /**
   * Collects the partition's deltas with {@code columns}, for as long as memory allows. That
   * includes the transactions in flight and the versions of the last seconds, so the caller can
   * scan its pinned version at once.
   */
  Subscription subscribe(long partitionId, List<Column> columns);

  /**
   * Returns one delta with {@code columns} for each version in {@code (fromVersion, toVersion]}, in
   * order, or empty if there is a gap. The future never fails. It is complete on return if the
   * deltas are stored, and otherwise completes on an event loop, so dependent actions must be
   * short.
   */
  CompletableFuture<Optional<List<Delta>>> readDeltas(
      long partitionId, long fromVersion, long toVersion, List<Column> columns);

  /**
   * Returns this coordinator's share of the time that nodes have spent since the last call on
   * reading the partition's replaced and deleted rows.
   */
  long takeReadNanos(long partitionId);

  /** Returns the transaction of a recent version, if it is still known. */
  OptionalLong findTxnId(long partitionId, long version);
}
