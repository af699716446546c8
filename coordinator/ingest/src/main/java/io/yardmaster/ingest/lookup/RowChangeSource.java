package io.yardmaster.ingest.lookup;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.Column;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tells a load which rows other writes have changed. Thread-safe, and never blocks. */
@FunctionalInterface
public interface RowChangeSource {
  /** Knows no change. */
  RowChangeSource NONE = _ -> (_, _, _) -> CompletableFuture.completedFuture(Optional.empty());

  /** The effect of one version. An updated row is in both batches. */
  record Change(Batch removed, Batch added) {}

  /** Keeps the recent changes of one partition available until it is closed. */
  interface Subscription extends AutoCloseable {
    /**
     * Returns the change of each version in {@code (fromVersion, toVersion]}, or empty if one is
     * unknown.
     */
    CompletableFuture<Optional<List<Change>>> readChanges(
        long fromVersion, long toVersion, List<Column> columns);

    @Override
    default void close() {}
  }

  Subscription subscribe(long partitionId);
}
