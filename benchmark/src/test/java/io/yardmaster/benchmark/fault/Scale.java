package io.yardmaster.benchmark.fault;

import java.time.Duration;

/** Shortens the longest scenarios: {@code -Dyardmaster.scale=0.1} runs a tenth of each. */
final class Scale {
  private static final double FACTOR =
      Double.parseDouble(System.getProperty("yardmaster.scale", "1"));

  private Scale() {}

  static int scaleCount(int count) {
    return (int) (count * FACTOR);
  }

  static Duration scaleDuration(Duration duration) {
    return Duration.ofMillis((long) (duration.toMillis() * FACTOR));
  }
}
