package io.yardmaster.engine.vector;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.Status;

/** The strings of one vector exceed its builder's limit. Fewer rows at a time may succeed. */
public final class VectorTooLargeException extends EngineException {
  private static final long serialVersionUID = 1;

  VectorTooLargeException(long byteCount, int maxByteCount) {
    super(
        Status.MEMORY_LIMIT,
        "A string column of byteCount=%d exceeds maxByteCount=%d"
            .formatted(byteCount, maxByteCount));
  }
}
