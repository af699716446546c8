package io.yardmaster.engine.vector;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.Status;

/** Computed vectors exceed a limit on their size. Fewer rows at a time may succeed. */
public final class VectorTooLargeException extends EngineException {
  private static final long serialVersionUID = 1;

  public VectorTooLargeException(long byteCount, int maxByteCount) {
    super(
        Status.MEMORY_LIMIT,
        "Vectors of byteCount=%d exceed maxByteCount=%d".formatted(byteCount, maxByteCount));
  }
}
