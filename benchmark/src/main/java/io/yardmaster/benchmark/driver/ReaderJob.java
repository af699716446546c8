package io.yardmaster.benchmark.driver;

/** The large queries that closed-loop clients repeat beside the measured traffic. */
public enum ReaderJob {
  /** Ad hoc aggregates over 30 to 180 days of the largest table, which no cache can answer. */
  AD_HOC(100),
  /** All rows of the largest table, read as fast as they come. */
  EXPORT(3),
  /** The same rows, read at about 1,000 a second. */
  SLOW_EXPORT(600);

  final int clientCount;

  ReaderJob(int clientCount) {
    this.clientCount = clientCount;
  }
}
