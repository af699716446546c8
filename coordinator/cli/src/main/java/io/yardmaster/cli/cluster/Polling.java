package io.yardmaster.cli.cluster;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for the state of other processes. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  /**
   * Polls until {@code obstacle} returns nothing, and otherwise returns its value at the timeout.
   */
  public static <T> Optional<T> waitUntilAbsent(Duration timeout, Supplier<Optional<T>> obstacle) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Optional<T> value = obstacle.get();
      if (value.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
        return value;
      }
      sleep(INTERVAL);
    }
  }

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    return waitUntilAbsent(
            timeout, () -> condition.getAsBoolean() ? Optional.empty() : Optional.of(condition))
        .isEmpty();
  }

  /** Like {@link #waitUntil}, but a timeout throws an exception that names {@code expectation}. */
  public static void requireWithin(
      Duration timeout, String expectation, BooleanSupplier condition) {
    if (!waitUntil(timeout, condition)) {
      throw new ClusterException(
          "Timed out after %d s waiting for %s".formatted(timeout.toSeconds(), expectation));
    }
  }

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("Interrupted while waiting", e);
    }
  }
}
