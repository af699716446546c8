package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.Batch;
import org.jspecify.annotations.Nullable;

/** A stream of batches, for one thread. */
public interface BatchReader {
  /** Returns the next batch, which may be empty, or null at the end. */
  @Nullable Batch readBatch();

  /** Returns the memory that the reader holds between calls. */
  default long getRetainedBytes() {
    return 0;
  }
}
