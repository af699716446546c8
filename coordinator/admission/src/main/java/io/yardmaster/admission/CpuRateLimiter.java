package io.yardmaster.admission;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits all long computations together to a share of the carrier threads, so that short requests
 * find an idle one. Thread-safe, and never blocks.
 *
 * <p>{@link Thread#yield} cannot do that. It keeps a virtual thread in its carrier's own queue, and
 * a carrier takes threads that an event loop has woken only when that queue is empty.
 */
final class CpuRateLimiter {
  private static final double CARRIER_SHARE = 0.75;

  /** Slices that end together after an idle time cause no delay up to this much. */
  private static final long BURST_NANOS = Duration.ofMillis(4).toNanos();

  private final double coreCount;
  private final Timer delayTimer;

  /** When {@code coreCount} cores would have finished all charged slices. */
  private final AtomicLong finishNanos;

  CpuRateLimiter(int carrierCount, long nowNanos, MeterRegistry registry) {
    coreCount = CARRIER_SHARE * carrierCount;
    delayTimer = registry.timer(AdmissionQueue.DELAY_METRIC_NAME, "resource", "cpu_time");
    finishNanos = new AtomicLong(nowNanos - BURST_NANOS);
  }

  /** Charges a slice that has ended, and returns for how many nanoseconds its thread must pause. */
  long chargeSlice(long sliceNanos, long nowNanos) {
    long earliestNanos = nowNanos - BURST_NANOS;
    long costNanos = (long) (sliceNanos / coreCount);
    long delayNanos =
        finishNanos.updateAndGet(
                finish -> earliestNanos + Math.max(0, finish - earliestNanos) + costNanos)
            - nowNanos;
    if (delayNanos <= 0) {
      return 0;
    }
    delayTimer.record(delayNanos, TimeUnit.NANOSECONDS);
    return delayNanos;
  }
}
