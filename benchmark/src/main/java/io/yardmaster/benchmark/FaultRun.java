package io.yardmaster.benchmark;

import com.google.common.collect.Range;
import io.yardmaster.benchmark.driver.DriverClock;
import io.yardmaster.benchmark.driver.RequestLog.Timing;
import io.yardmaster.benchmark.driver.TrafficResult;
import io.yardmaster.benchmark.report.CopyMeter;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.fault.ReplicaAudit;
import io.yardmaster.testing.history.Violation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The {@link ProductionFault} of one run, and the recovery from it. */
final class FaultRun {
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(5);

  /**
   * The times count from the start of the measured window.
   *
   * @param backlogDrainSeconds from the fault's end until all earlier loads were visible
   * @param newReplicas the replicas of existing tablets that repair or rebalancing has added
   */
  record Summary(
      String kind,
      double startSecond,
      double endSecond,
      double backlogDrainSeconds,
      long newReplicas) {}

  private final ProductionFault fault;
  private final Deployment deployment;
  private final long startNanos;
  private final CopyMeter copyMeter;
  private final CompletableFuture<Long> endNanos;

  /** Injects {@code fault} at the start of {@code periodNanos}, in the background. */
  FaultRun(ProductionFault fault, Deployment deployment, Range<Long> periodNanos) {
    this.fault = fault;
    this.deployment = deployment;
    startNanos = periodNanos.lowerEndpoint();
    copyMeter = new CopyMeter(fault.needsOwnCluster() ? deployment.nodes() : List.of());
    Duration duration = Duration.ofNanos(periodNanos.upperEndpoint() - startNanos);
    endNanos =
        CompletableFuture.supplyAsync(
            () -> injectFault(duration),
            task -> Thread.ofPlatform().name("fault").daemon().start(task));
  }

  private long injectFault(Duration duration) {
    Polling.sleep(Duration.ofNanos(Math.max(0, startNanos - DriverClock.readNanos())));
    Progress.print("The fault %s starts".formatted(fault));
    if (deployment instanceof Deployment.Local local) {
      fault.injectFault(local.cluster(), duration);
    } else {
      Polling.sleep(duration);
    }
    Progress.print("The fault %s has ended".formatted(fault));
    return DriverClock.readNanos();
  }

  /** Waits for the end of the fault, and for the members that it has restarted. */
  Summary summarizeFault(TrafficResult traffic) {
    long faultEndNanos = endNanos.join();
    if (deployment instanceof Deployment.Local local) {
      local.cluster().start();
    }
    double drainSeconds =
        traffic.loads().getTimings().stream()
            .filter(timing -> timing.scheduledNanos() < faultEndNanos)
            .mapToDouble(timing -> getSecondsAfter(timing, faultEndNanos))
            .reduce(0, Math::max);
    return new Summary(
        fault.toString(),
        (startNanos - traffic.startNanos()) / 1e9,
        (faultEndNanos - traffic.startNanos()) / 1e9,
        drainSeconds,
        copyMeter.measureCopies(/* loadedRowCount= */ 0).replicas());
  }

  /** Waits until all replicas have caught up, and compares them. */
  Optional<Violation> verifyReplicas() {
    if (!fault.needsOwnCluster()) {
      return Optional.empty();
    }
    Progress.print("Waiting for repair, and comparing all replicas");
    return new ReplicaAudit(deployment.nodes()).verifyRepair(REPAIR_TIMEOUT);
  }

  private static double getSecondsAfter(Timing timing, long nanos) {
    return timing.succeeded() ? (timing.completedNanos() - nanos) / 1e9 : Double.POSITIVE_INFINITY;
  }
}
