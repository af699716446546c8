package io.yardmaster.benchmark;

import io.yardmaster.benchmark.driver.DriverClock;
import java.util.Locale;

/** Prints to standard error, with the times that violations quote and the time of day for logs. */
final class Progress {
  private Progress() {}

  static void print(String message) {
    System.err.printf(
        Locale.ROOT,
        "[%tT %6.1f s] %s%n",
        System.currentTimeMillis(),
        DriverClock.readNanos() / 1e9,
        message);
  }
}
