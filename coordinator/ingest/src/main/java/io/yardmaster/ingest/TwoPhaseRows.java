package io.yardmaster.ingest;

import io.yardmaster.ingest.lookup.KeyLookup;
import io.yardmaster.ingest.precommit.LoggedLoad;
import io.yardmaster.ingest.precommit.PrecommitStore;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.WriteEffects;
import io.yardmaster.ingest.transaction.WriteSchema;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves the buffered rows of a two-phase {@link Load} into shared redo logs, for as long as the
 * load could share a version. Does nothing for other loads. Used by the load's thread.
 */
final class TwoPhaseRows implements AutoCloseable {

  private final PrecommitStore store;
  private final LoadMemory memory;
  private boolean isEnabled;
  private @Nullable LoggedLoad log;

  TwoPhaseRows(PrecommitStore store, LoadMemory memory, boolean twoPhase) {
    this.store = store;
    this.memory = memory;
    isEnabled = twoPhase;
  }

  long getRowCount() {
    return log == null ? 0 : log.getRowCount();
  }

  /** Returns whether {@code buffer} has enough rows for {@link #tryLogRows}. */
  boolean isPartFull(RowBuffer buffer) {
    return isEnabled && buffer.getByteCount() >= store.getPartBytes(getRowBytes());
  }

  /** Empties {@code buffer} into the log, unless the load has to be staged. */
  boolean tryLogRows(RowBuffer buffer, WriteSchema schema, LongSupplier deadlineSupplier) {
    long rowBytes = getRowBytes() + buffer.getByteCount();
    isEnabled &=
        store.canLogRows(
            log == null ? Math.max(rowBytes, memory.getDeclaredInputBytes()) : rowBytes);
    if (!isEnabled) {
      return false;
    }
    if (log == null) {
      log = store.openLog(schema);
    }
    log.appendRows(buffer.takeRows(), deadlineSupplier.getAsLong());
    return true;
  }

  /**
   * Returns whether rows are logged, and together with {@code lastRows} they are too large, or
   * their sums need a lookup.
   */
  boolean needsStaging(KeyLookup lookup, WriteSchema schema, PartitionedRows lastRows) {
    return log != null
        && (!store.canLogRows(log.getRowBytes() + lastRows.byteCount())
            || lookup.mayOverflowSum(
                log.getEffects()
                    .plus(WriteEffects.ofRows(schema, lastRows, lookup.context().getImage()))
                    .sumBounds()));
  }

  void stopLogging() {
    isEnabled = false;
  }

  /** Passes the logged rows on in order, and forgets them. {@code consumer} may log new ones. */
  void takeRows(Consumer<PartitionedRows> consumer) {
    try (LoggedLoad taken = log) {
      log = null;
      if (taken != null) {
        taken.readRows(consumer);
      }
    }
  }

  /** Pre-commits the logged rows with those of {@code load}, or else uses {@code committer}. */
  CompletableFuture<LoadResult> commitLoad(BufferedLoad load, LoadCommitter committer) {
    LoggedLoad committed = log;
    log = null;
    return committed == null ? committer.commitLoad(load) : store.commitLoggedLoad(committed, load);
  }

  @Override
  public void close() {
    if (log != null) {
      log.close();
    }
  }

  private long getRowBytes() {
    return log == null ? 0 : log.getRowBytes();
  }
}
