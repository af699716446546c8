package io.yardmaster.resultcache.store;

import java.time.Duration;

/** A sum in which each amount counts half as much after every half-life. Not thread-safe. */
final class DecayingSum {
  private static final double HALF_LIFE_NANOS = (double) Duration.ofMinutes(5).toNanos();

  private double sum;
  private long updateNanos;

  double getSum(long nowNanos) {
    return sum == 0 ? 0 : sum * Math.pow(0.5, (nowNanos - updateNanos) / HALF_LIFE_NANOS);
  }

  void addAmount(double amount, long nowNanos) {
    setSum(getSum(nowNanos) + amount, nowNanos);
  }

  void setSum(double newSum, long nowNanos) {
    sum = newSum;
    updateNanos = nowNanos;
  }
}
