package io.yardmaster.ingest.format;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;

/** Keeps {@code max_filter_ratio} from dropping many rows of a CSV body as one. */
public final class MultilineRecords {
  private MultilineRecords() {}

  /**
   * Ends the load if a rejected record {@linkplain TextRow#getAbsorbedLineCount may hold several
   * rows}.
   */
  public static void requireSingleRow(long lineNumber, long absorbedLineCount, String reason) {
    if (absorbedLineCount > 0) {
      throw new YardmasterException(
          ErrorCode.INVALID_DATA,
          "Lines %d to %d: %s. A stray quote may have joined several rows, so they cannot be filtered"
              .formatted(lineNumber, lineNumber + absorbedLineCount, reason));
    }
  }
}
