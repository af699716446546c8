package io.yardmaster.ingest.transaction;

import java.util.concurrent.CompletableFuture;

/** Takes buffered loads from validated rows to their outcome. */
@FunctionalInterface
public interface LoadCommitter {
  /**
   * Thread-safe, and never blocks. A failure other than {@code OUTCOME_UNKNOWN} means that this
   * attempt never takes effect (S5).
   */
  CompletableFuture<LoadResult> commitLoad(BufferedLoad load);
}
