package io.yardmaster.benchmark;

import io.yardmaster.benchmark.driver.Driver;
import io.yardmaster.benchmark.driver.DriverClock;
import io.yardmaster.benchmark.report.ResourceMeter;
import io.yardmaster.benchmark.workload.LoadShape;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.QueryShape;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * What single requests for today's partition of the hottest table cost on an otherwise idle
 * cluster.
 *
 * @param idleSecond a second without requests; the other costs include this background
 * @param firstScans the first execution of each panel
 * @param answers its repetition on unchanged rows
 * @param load a load of 10,000 rows
 * @param refresh all panels once after that load
 */
record QueryCosts(
    Cost idleSecond,
    Map<QueryShape, Cost> firstScans,
    Map<QueryShape, Cost> answers,
    Cost load,
    Cost refresh) {
  /** Long enough for CPU times, which the kernel reports in steps of 10 ms per process. */
  private static final Duration SAMPLE_DURATION = Duration.ofSeconds(1);

  private static final double MAX_IDLE_CORE_COUNT = 1;
  private static final int MAX_IDLE_SAMPLE_COUNT = 30;

  /** The mean of one execution; {@code cpuMs} is the sum over coordinators and nodes. */
  record Cost(double cpuMs, double elapsedMs) {}

  static QueryCosts measure(Driver driver, ResourceMeter meter) {
    Cost idleSecond = waitUntilIdle(meter);
    List<Query> panels = driver.listHottestPanels();
    Map<QueryShape, Cost> firstScans = new EnumMap<>(QueryShape.class);
    Map<QueryShape, Cost> answers = new EnumMap<>(QueryShape.class);
    for (Query panel : panels) {
      firstScans.put(
          panel.shape(), measureCost(meter, Duration.ZERO, () -> driver.executeQuery(panel)));
      answers.put(
          panel.shape(), measureCost(meter, SAMPLE_DURATION, () -> driver.executeQuery(panel)));
    }
    return new QueryCosts(
        idleSecond,
        firstScans,
        answers,
        measureCost(
            meter, Duration.ZERO, () -> driver.changeHottestRows(LoadShape.LARGE_ROW_COUNT)),
        measureCost(meter, Duration.ZERO, () -> panels.forEach(driver::executeQuery)));
  }

  /** Lets the preload's compactions end, and returns the last sample, even if it is not idle. */
  private static Cost waitUntilIdle(ResourceMeter meter) {
    for (int sampleCount = 1; ; sampleCount++) {
      Cost sample = measureCost(meter, Duration.ZERO, () -> Polling.sleep(SAMPLE_DURATION));
      if (sample.cpuMs() < MAX_IDLE_CORE_COUNT * sample.elapsedMs()
          || sampleCount == MAX_IDLE_SAMPLE_COUNT) {
        return sample;
      }
    }
  }

  /** Runs {@code action} once, and then repeats it until {@code minDuration} has passed. */
  static Cost measureCost(ResourceMeter meter, Duration minDuration, Runnable action) {
    long initialCpuNanos = meter.measureCpuNanos();
    long startNanos = DriverClock.readNanos();
    int executionCount = 0;
    long elapsedNanos;
    do {
      action.run();
      executionCount++;
      elapsedNanos = DriverClock.readNanos() - startNanos;
    } while (elapsedNanos < minDuration.toNanos());
    return new Cost(
        (meter.measureCpuNanos() - initialCpuNanos) / 1e6 / executionCount,
        elapsedNanos / 1e6 / executionCount);
  }
}
