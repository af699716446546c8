package io.yardmaster.admission;

import io.yardmaster.common.EventLoop;
import java.time.Duration;

/**
 * Sets the limits of {@link ResourceGroup#PACED_FRAGMENTS} and of the small scans on each node by
 * congestion control, so that scans use only the capacity that loads leave. Thread-safe: its state
 * is confined to the clock's thread.
 *
 * <p>Nodes have no priorities and do not report their load. The signal is the time from a commit
 * until it is visible, which includes the CPU and disk queues of its nodes, and which every
 * coordinator reads from the journal. The limit settles where about one publish in 25 exceeds the
 * target. See journal/heavy-neighbors.md.
 */
public final class ScanConcurrencyLimiter {
  private static final int MIN_LIMIT = 4;
  private static final int INITIAL_LIMIT = 8;
  private static final int MIN_LIMIT_PER_NODE = 2;
  private static final double MIN_DECREASE_FACTOR = 0.5;
  private static final double MAX_DECREASE_FACTOR = 0.8;

  /** Frequent publishes raise the limit by this factor each, and rare ones by the elapsed time. */
  private static final double MIN_INCREASE_FACTOR = 1.01;

  private static final double DOUBLING_SECONDS = 2;

  /** Without a publish for this long, there are no loads to protect and there is no limit. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** Publishes that are still slow after a net decrease by this factor are not slowed by scans. */
  private static final double FUTILE_DECREASE_FACTOR = 0.01;

  private final AdmissionQueue queue;
  private final NodeQueues smallQueues;
  private final EventLoop clock;
  private final PublishLatencyTarget target;
  private double limit = INITIAL_LIMIT;
  private double limitBeforeDecrease = INITIAL_LIMIT;
  private double limitPerNode;
  private long maxLimitPerNode;

  /** The product of recent changes, at most 1. It ignores local demand, so coordinators agree. */
  private double netDecreaseFactor = 1;

  private long lastPublishNanos;
  private long lastDecreaseNanos;
  private boolean isIdle = true;

  ScanConcurrencyLimiter(
      AdmissionQueue queue, NodeQueues smallQueues, Duration minTarget, EventLoop clock) {
    this.queue = queue;
    this.smallQueues = smallQueues;
    maxLimitPerNode = smallQueues.getLimitPerNode();
    limitPerNode = (double) maxLimitPerNode;
    this.clock = clock;
    target = new PublishLatencyTarget(minTarget);
    lastPublishNanos = clock.nanoTime();
    lastDecreaseNanos = lastPublishNanos;
    queue
        .getBudget()
        .registerGauge(
            "yardmaster.admission.target.latency.seconds", () -> target.getNanos() / 1e9);
  }

  /** Reports that a transaction has just become visible, {@code latency} after its commit. */
  public void recordPublish(Duration latency) {
    clock.execute(() -> handlePublish(Math.max(0, latency.toNanos())));
  }

  /** Must run on the clock's thread. With loads, a higher limit is reached gradually. */
  void setMaxLimitPerNode(long newLimit) {
    maxLimitPerNode = newLimit;
    limitPerNode = Math.min(limitPerNode, (double) newLimit);
    smallQueues.setLimitPerNode(isIdle ? newLimit : Math.round(limitPerNode));
  }

  private void handlePublish(long latencyNanos) {
    long nowNanos = clock.nanoTime();
    double elapsedSeconds = (nowNanos - lastPublishNanos) / 1e9;
    lastPublishNanos = nowNanos;
    double targetNanos = target.getNanos();
    if (latencyNanos <= targetNanos) {
      double factor = Math.pow(2, elapsedSeconds / DOUBLING_SECONDS);
      scaleLimit(Math.clamp(factor, MIN_INCREASE_FACTOR, 2));
    } else if (nowNanos - lastDecreaseNanos >= latencyNanos) { // It began after that decrease.
      lastDecreaseNanos = nowNanos;
      scaleLimit(Math.clamp(targetNanos / latencyNanos, MIN_DECREASE_FACTOR, MAX_DECREASE_FACTOR));
    }
    if (netDecreaseFactor < FUTILE_DECREASE_FACTOR) {
      netDecreaseFactor = 1;
      if (target.recordFutileDecrease()) {
        limit = Math.max(limit, limitBeforeDecrease);
      }
    }
    if (netDecreaseFactor >= 1) {
      limitBeforeDecrease = limit;
    }
    target.recordPublish(latencyNanos, elapsedSeconds);
    queue.setLimit(Math.round(limit));
    smallQueues.setLimitPerNode(Math.round(limitPerNode));
    if (isIdle) {
      checkIdleTimeout();
    }
  }

  /** A limit that nothing waits for has not been tested, and so grows only if it has a maximum. */
  private void scaleLimit(double factor) {
    netDecreaseFactor = Math.min(1, netDecreaseFactor * factor);
    limitPerNode =
        Math.min((double) maxLimitPerNode, Math.max(MIN_LIMIT_PER_NODE, limitPerNode * factor));
    if (factor < 1 || queue.getWaitingCount() > 0) {
      limit = Math.max(MIN_LIMIT, limit * factor);
    }
  }

  private void checkIdleTimeout() {
    Duration remainingTime = IDLE_TIMEOUT.minusNanos(clock.nanoTime() - lastPublishNanos);
    isIdle = !remainingTime.isPositive();
    if (isIdle) {
      queue.setLimit(Long.MAX_VALUE);
      smallQueues.setLimitPerNode(maxLimitPerNode);
    } else {
      clock.schedule(remainingTime, this::checkIdleTimeout);
    }
  }
}
