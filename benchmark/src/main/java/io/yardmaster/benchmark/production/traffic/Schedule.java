package io.yardmaster.benchmark.production.traffic;

import com.google.common.collect.Range;
import io.yardmaster.benchmark.driver.DriverClock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * The warm-up and the measured window, on the driver's clock. The rates rise during the warm-up.
 * Loads have a peak in the window's first half, for a sixth of it, and their mean factor is 1.
 *
 * @param senderOutage the loads that are due in it are all sent at its end
 */
public record Schedule(
    long warmUpStartNanos,
    long startNanos,
    long endNanos,
    double peakFactor,
    Range<Long> senderOutage) {
  private static final double INITIAL_FACTOR = 0.1;

  public boolean isMeasured(long nanos) {
    return nanos >= startNanos && nanos < endNanos;
  }

  long getSendNanos(long dueNanos) {
    return senderOutage.contains(dueNanos) ? senderOutage.upperEndpoint() : dueNanos;
  }

  public double getSeconds() {
    return (endNanos - startNanos) / 1e9;
  }

  /**
   * Interpreted code cannot keep up with the full rates, and its backlog would outlast the warm-up.
   */
  double getQueryRateFactor(long nanos) {
    if (nanos >= startNanos || startNanos == warmUpStartNanos) {
      return 1;
    }
    return Math.clamp(
        1.3 * (nanos - warmUpStartNanos) / (startNanos - warmUpStartNanos), INITIAL_FACTOR, 1);
  }

  double getLoadRateFactor(long nanos) {
    long twelfth = Math.floorDiv(12 * (nanos - startNanos), endNanos - startNanos);
    return twelfth == 3 || twelfth == 4
        ? peakFactor
        : getQueryRateFactor(nanos) * (6 - peakFactor) / 5;
  }

  static void waitUntil(long nanos) {
    while (DriverClock.readNanos() < nanos) {
      LockSupport.parkNanos(nanos - DriverClock.readNanos());
    }
  }

  /**
   * Returns the arrival after {@code nanos} of a Poisson process whose rate varies with {@code
   * rateFactor}.
   */
  long drawNextArrival(
      long nanos,
      double arrivalsPerSecond,
      LongToDoubleFunction rateFactor,
      RandomGenerator random) {
    long arrivalNanos = nanos;
    do {
      arrivalNanos += (long) (1e9 * random.nextExponential() / (arrivalsPerSecond * peakFactor));
    } while (random.nextDouble(peakFactor) >= rateFactor.applyAsDouble(arrivalNanos));
    return arrivalNanos;
  }
}
