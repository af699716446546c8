package io.yardmaster.benchmark.driver;

import java.time.Duration;

/** Work that one client repeats beside the measured traffic. */
public enum BackgroundJob {
  /** A load into every partition of a table, which is drawn like those of the traffic. */
  BACKFILL(Duration.ofSeconds(5)),
  /** Loads of about 40 MB into a table of their own. */
  BULK_LOAD(Duration.ZERO),
  /** Changes the columns and partitions of loaded tables, and creates and drops others. */
  DDL(Duration.ofSeconds(1)),
  /** Creates and drops a table with twice as many tablets as all others together. */
  LARGE_DDL(Duration.ofSeconds(10)),
  /** Rewrites a loaded table, to another bucket count or with a column of another type. */
  REWRITE(Duration.ofSeconds(1)),
  /** A load of 10,000 rows into the hottest table. */
  LARGE_LOAD(Duration.ofSeconds(5));

  private final Duration pause;

  BackgroundJob(Duration pause) {
    this.pause = pause;
  }

  /** Returns the time between repetitions. */
  Duration getPause() {
    return pause;
  }
}
