package io.yardmaster.benchmark.driver;

/** The clock of a history: nanoseconds since the driver was loaded, so that times are readable. */
public final class DriverClock {
  private static final long ORIGIN_NANOS = System.nanoTime();

  private DriverClock() {}

  public static long readNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }
}
