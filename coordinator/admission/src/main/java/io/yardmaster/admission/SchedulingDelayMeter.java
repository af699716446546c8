package io.yardmaster.admission;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures how long a task that is due waits until it runs: for a core, for the garbage collector,
 * and behind the requests of this process. Unlike CPU utilization, that also shows the time which a
 * hypervisor or another process takes. Thread-safe.
 */
public final class SchedulingDelayMeter {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

  /** The average covers about half a second. */
  private static final int AVERAGED_SAMPLE_COUNT = 25;

  /** A pause of any length is one sample of at most this delay. */
  private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(200).toNanos();

  private final EventLoop timers;
  private final Executor requestExecutor;
  private final AtomicLong averageNanos = new AtomicLong();

  /** Samples until {@code timers} is closed, which must run nothing else and defer no timer. */
  public SchedulingDelayMeter(EventLoop timers, Executor requestExecutor, MeterRegistry registry) {
    this.timers = timers;
    this.requestExecutor = requestExecutor;
    TimeGauge.builder("yardmaster.scheduling.delay", averageNanos::get, TimeUnit.NANOSECONDS)
        .description("Recent mean time that a due task has waited for a core")
        .register(registry);
    scheduleSample();
  }

  public long getDelayNanos() {
    return averageNanos.get();
  }

  private void scheduleSample() {
    long dueNanos = timers.nanoTime() + SAMPLE_INTERVAL.toNanos();
    timers.schedule(
        SAMPLE_INTERVAL,
        () -> {
          requestExecutor.execute(() -> recordSample(timers.nanoTime() - dueNanos));
          scheduleSample();
        });
  }

  private void recordSample(long delayNanos) {
    long sampleNanos = Math.clamp(delayNanos, 0, MAX_SAMPLE_NANOS);
    averageNanos.updateAndGet(nanos -> nanos + (sampleNanos - nanos) / AVERAGED_SAMPLE_COUNT);
  }
}
