package io.yardmaster.common;

import java.time.Duration;

/**
 * Delays between attempts that grow by {@code factor} from {@code initialDelay} to {@code
 * maxDelay}.
 */
public record Backoff(Duration initialDelay, int factor, Duration maxDelay) {
  /** Returns the delay before a retry that {@code retryCount} other retries have preceded. */
  public Duration getDelay(int retryCount) {
    double delayNanos = initialDelay.toNanos() * Math.pow(factor, retryCount);
    return delayNanos < maxDelay.toNanos() ? Duration.ofNanos((long) delayNanos) : maxDelay;
  }
}
