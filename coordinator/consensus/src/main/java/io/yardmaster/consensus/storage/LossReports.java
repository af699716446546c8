package io.yardmaster.consensus.storage;

import io.yardmaster.common.Epochs;
import io.yardmaster.consensus.proto.LogPosition;

/** Interprets a member record's {@code loss_report_term}. */
public final class LossReports {
  private LossReports() {}

  /**
   * Returns whether the log that ends at {@code lastLog} is reported to lack committed entries, and
   * has had no forced recovery since.
   */
  public static boolean isLogOutdated(long lossReportTerm, LogPosition lastLog) {
    return lossReportTerm != 0
        && Epochs.countForcedRecoveries(lossReportTerm, lastLog.getTerm()) <= 0;
  }
}
