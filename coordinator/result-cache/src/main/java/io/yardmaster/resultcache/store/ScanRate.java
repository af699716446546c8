package io.yardmaster.resultcache.store;

/**
 * The cost of one kind of scan in relation to the tablets that it opens.
 *
 * @param scannedFraction the part of the stored rows that it reads, which a seek makes small
 * @param nanosPerRow the nodes' time for each row that it reads
 * @param isMeasured false for an assumption
 */
public record ScanRate(double scannedFraction, double nanosPerRow, boolean isMeasured) {

  /** Opening a tablet costs a node about as much as scanning this many rows. */
  static final long ROWS_PER_OPENED_TABLET = 500;

  /** As for a UNIQUE table. Appended rows take a tenth to a quarter of it. */
  private static final double ASSUMED_NANOS_PER_ROW = 200;

  public static final ScanRate FULL_SCAN = new ScanRate(1, ASSUMED_NANOS_PER_ROW, false);
  public static final ScanRate SEEK = new ScanRate(0, ASSUMED_NANOS_PER_ROW, false);

  /** The weight of a new sample in the geometric mean of the fraction. */
  private static final double SAMPLE_WEIGHT = 0.25;

  /** Busy nodes and cold code only add time, so the time falls at once and rises by this factor. */
  private static final double MAX_TIME_INCREASE = 1.25;

  public long estimateScannedRowCount(long storedRowCount) {
    return (long) (scannedFraction * storedRowCount);
  }

  public long estimateNanos(long storedRowCount, int tabletCount) {
    return (long)
        (nanosPerRow
            * (estimateScannedRowCount(storedRowCount) + ROWS_PER_OPENED_TABLET * tabletCount));
  }

  /**
   * Returns the rate after a further scan. The fraction follows the typical scan, so that one large
   * customer does not make the look-ups of all others wait.
   */
  public ScanRate addSample(ScanStatistics sample, long storedRowCount, int tabletCount) {
    double fraction = Math.min(1, (sample.scannedRowCount() + 1.0) / (storedRowCount + 1));
    double nanos =
        (double) sample.nodeNanos()
            / (sample.scannedRowCount() + ROWS_PER_OPENED_TABLET * tabletCount);
    return isMeasured
        ? new ScanRate(
            scannedFraction * Math.pow(fraction / scannedFraction, SAMPLE_WEIGHT),
            Math.min(nanos, MAX_TIME_INCREASE * nanosPerRow),
            true)
        : new ScanRate(fraction, nanos, true);
  }

  public ScanRate withFullScan() {
    return new ScanRate(1, nanosPerRow, isMeasured);
  }
}
