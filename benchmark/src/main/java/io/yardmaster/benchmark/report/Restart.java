package io.yardmaster.benchmark.report;

import io.yardmaster.benchmark.driver.RequestLog.Timing;
import io.yardmaster.benchmark.driver.TrafficResult;

/** When all coordinators were started again, and when one of them first answered as the master. */
public record Restart(long startNanos, long electionNanos) {
  private static final double RECOVERED_PANEL_P99_MILLIS = 100;

  /**
   * How the traffic recovered.
   *
   * @param electionMs from the start of the processes
   * @param loadsResumedMs from the election to the first visible load
   * @param panelsRecoveredSeconds from the start of the processes until panel p99 stays at 100 ms
   */
  public record Recovery(double electionMs, double loadsResumedMs, double panelsRecoveredSeconds) {}

  public Recovery measureRecovery(TrafficResult traffic) {
    return new Recovery(
        (electionNanos - startNanos) / 1e6,
        traffic.loads().getTimings().stream()
            .filter(Timing::succeeded)
            .filter(timing -> timing.completedNanos() > startNanos)
            .mapToDouble(timing -> Math.max(0, timing.completedNanos() - electionNanos) / 1e6)
            .min()
            .orElse(Double.POSITIVE_INFINITY),
        new LatencyWindows(traffic.getPanels().getTimings(), startNanos)
            .findRecoverySeconds(RECOVERED_PANEL_P99_MILLIS));
  }
}
