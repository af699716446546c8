package io.yardmaster.ingest.stream;

import java.io.InputStream;
import java.time.Duration;

/** The body of a Stream Load, which may still be arriving. */
public interface LoadBody {
  /**
   * Returns the bytes, as a stream that throws if they are truncated.
   *
   * @param timeout for the whole body
   * @param stallListener runs within a read that has waited long for the sender. It may block, and
   *     what it throws fails that read without consuming a byte.
   */
  InputStream openStream(Duration timeout, Runnable stallListener);

  /** Allows buffering {@code byteCount} more bytes, in up to twice as much memory. */
  default void setReadAhead(int byteCount) {}

  /** Estimates the length in bytes from what has arrived so far. */
  long estimateLength();

  /** Returns a lower bound of the bytes that have arrived, whether they were read or not. */
  default long countReceivedBytes() {
    return 0;
  }

  /** Returns whether the last byte has arrived. */
  boolean isComplete();

  /** Returns how much of the load's timeout earlier attempts have used. */
  Duration getEarlierAttemptTime();
}
