package io.yardmaster.resultcache.delta;

import io.yardmaster.protocol.Column;
import java.time.Duration;
import java.util.List;

/** What the earlier reads of one partition tell the next. Only the event loop sets columns. */
final class ReadHints {
  private static final long AMORTIZATION_NANOS = Duration.ofSeconds(30).toNanos();

  private long unchargedFillNanos;
  private long lastChargeNanos;
  private volatile List<Column> columns = List.of();
  private volatile int minPrefixLength;

  /** Returns the columns of all readers so far, so that one read serves them all. */
  List<Column> getColumns() {
    return columns;
  }

  void setColumns(List<Column> newColumns) {
    columns = newColumns;
  }

  /**
   * Returns the part of the fills so far that is due now. A fill serves many later versions, and
   * charged at once it would drop entries that have just been built.
   */
  synchronized long amortizeFills(long addedNanos, long nowNanos) {
    double dueShare = Math.min(1, (double) (nowNanos - lastChargeNanos) / AMORTIZATION_NANOS);
    long dueNanos = (long) (unchargedFillNanos * dueShare);
    unchargedFillNanos += addedNanos - dueNanos;
    lastChargeNanos = nowNanos;
    return dueNanos;
  }

  /** Returns a number of key columns below which seeks have found too many rows. */
  int getMinPrefixLength() {
    return minPrefixLength;
  }

  void setMinPrefixLength(int length) {
    minPrefixLength = length;
  }
}
