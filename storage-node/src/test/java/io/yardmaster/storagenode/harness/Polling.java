package io.yardmaster.storagenode.harness;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for what a node does in the background. */
public final class Polling {
  /** It only ends a test that would hang; no test depends on the speed of the machine. */
  public static final Duration TEST_TIMEOUT = Duration.ofMinutes(2);

  private Polling() {}

  public static void waitUntil(String description, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > TEST_TIMEOUT.toNanos()) {
        throw new AssertionError("Timed out waiting until " + description);
      }
      sleepFor(Duration.ofMillis(5));
    }
  }

  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
