package io.yardmaster.ingest.transaction;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;

/** The check before a commit that keeps a defect from taking a label without its rows. */
public final class RowAccounting {
  private RowAccounting() {}

  /**
   * Throws unless each input row is written or deliberately omitted.
   *
   * @param omittedRowCount the rows that were rejected, unselected, or deletions without effect
   */
  public static void checkRowCounts(
      long inputRowCount, long writtenRowCount, long omittedRowCount) {
    if (inputRowCount != writtenRowCount + omittedRowCount) {
      throw new YardmasterException(
          ErrorCode.INTERNAL_ERROR,
          "The load was not committed: inputRowCount=%d differs from writtenRowCount=%d + omittedRowCount=%d"
              .formatted(inputRowCount, writtenRowCount, omittedRowCount));
    }
  }
}
