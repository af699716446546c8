package io.yardmaster.storagenode.clone;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Limits all the clones into a node to {@code clone_bytes_per_second}. Thread-safe. */
final class CloneThrottle {
  private static final long CANCELLATION_POLL_NANOS = Duration.ofMillis(100).toNanos();

  private final double nanosPerByte;
  private long reservedUntilNanos = System.nanoTime();

  /** A rate of 0 is unlimited. */
  CloneThrottle(long bytesPerSecond) {
    nanosPerByte = bytesPerSecond == 0 ? 0 : 1e9 / (double) bytesPerSecond;
  }

  /** Waits until bytes whose transfer began at {@code startNanos} are within the rate. */
  void awaitBytes(int byteCount, long startNanos, Runnable cancellationCheck) {
    long endNanos = reserveBytes(byteCount, startNanos);
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(Math.min(CANCELLATION_POLL_NANOS, endNanos - System.nanoTime()));
      cancellationCheck.run();
    }
  }

  private synchronized long reserveBytes(int byteCount, long startNanos) {
    reservedUntilNanos +=
        Math.max(0, startNanos - reservedUntilNanos) + (long) (byteCount * nanosPerByte);
    return reservedUntilNanos;
  }
}
