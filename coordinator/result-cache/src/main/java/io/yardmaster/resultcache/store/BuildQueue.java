package io.yardmaster.resultcache.store;

import io.yardmaster.admission.AdmissionQueue;
import io.yardmaster.admission.Permit;
import io.yardmaster.admission.RejectedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * Gives the permits of an {@link AdmissionQueue} to the steps of builds by priority, which may
 * change while they wait. Thread-safe, and never blocks.
 *
 * <p>Each step requests a permit, but a grant goes to the step with the highest priority at that
 * time, and a rejection to the one with the lowest.
 */
final class BuildQueue {
  /** A build that has started holds memory, so only a much more urgent one precedes it. */
  private static final double STARTED_PRIORITY_FACTOR = 8;

  private final AdmissionQueue queue;
  private final Executor executor;

  // Guarded by this.
  private final List<Waiter> waiters = new ArrayList<>();

  private record Waiter(DoubleSupplier priority, CompletableFuture<Permit> grant) {}

  BuildQueue(AdmissionQueue queue, Executor executor) {
    this.queue = queue;
    this.executor = executor;
  }

  boolean hasBacklog() {
    return queue.getWaitingCount() > 0;
  }

  /** One build leaves half of the permits to others. */
  long getMaxStepCountPerBuild() {
    return Math.ceilDiv(queue.getBudget().getLimit(), 2);
  }

  /** Returns the scanner of one build, whose scans each wait for a permit. */
  ViewScanner createQueuedScanner(ViewScanner scanner, DoubleSupplier priority) {
    AtomicBoolean hasStarted = new AtomicBoolean();
    return (plan, partitions) ->
        new QueuedScan(
            requestPermit(
                () -> priority.getAsDouble() * (hasStarted.get() ? STARTED_PRIORITY_FACTOR : 1)),
            () -> {
              hasStarted.set(true);
              return scanner.startScan(plan, partitions);
            });
  }

  private CompletableFuture<Permit> requestPermit(DoubleSupplier priority) {
    Waiter waiter = new Waiter(priority, new CompletableFuture<>());
    synchronized (this) {
      waiters.add(waiter);
    }
    try {
      var _ =
          queue
              .requestPermit("result_cache", 1)
              .getGrant()
              .whenCompleteAsync(
                  (permit, failure) -> {
                    if (failure != null) {
                      rejectLastWaiter(failure);
                    } else if (!removeWaiter(/* isGrant= */ true).grant().complete(permit)) {
                      permit.close();
                    }
                  },
                  executor);
    } catch (RejectedException e) {
      rejectLastWaiter(e);
    }
    return waiter.grant();
  }

  private void rejectLastWaiter(Throwable rejection) {
    removeWaiter(/* isGrant= */ false).grant().completeExceptionally(rejection);
  }

  /**
   * Prefers a cancelled waiter. Among equals, a grant takes the oldest and a rejection the newest.
   */
  private synchronized Waiter removeWaiter(boolean isGrant) {
    List<Waiter> ordered = isGrant ? waiters : waiters.reversed();
    Comparator<Waiter> byPriority =
        Comparator.comparingDouble(waiter -> waiter.priority().getAsDouble());
    Waiter selected =
        Collections.max(
            ordered,
            Comparator.comparing((Waiter waiter) -> waiter.grant().isCancelled())
                .thenComparing(isGrant ? byPriority : byPriority.reversed()));
    ordered.remove(selected);
    return selected;
  }

  /** Holds its permit until the nodes have returned the last rows, which may not be merged yet. */
  private static final class QueuedScan implements ViewScanner.Scan {
    private final CompletableFuture<Permit> grant;
    private final CompletableFuture<ViewScanner.Scan> scan;

    QueuedScan(CompletableFuture<Permit> grant, Supplier<ViewScanner.Scan> starter) {
      this.grant = grant;
      this.scan = grant.thenApply(_ -> starter.get());
    }

    @Override
    public CompletableFuture<Optional<Iterator<ViewScanner.PartitionRows>>> fetchRows() {
      return scan.thenCompose(ViewScanner.Scan::fetchRows)
          .whenComplete(
              (rows, failure) -> {
                if (failure != null || rows.isEmpty()) {
                  releasePermit();
                }
              });
    }

    @Override
    public long getNodeNanos() {
      return scan.resultNow().getNodeNanos();
    }

    @Override
    public void close() {
      grant.cancel(false);
      var _ = scan.thenAccept(ViewScanner.Scan::close);
      releasePermit();
    }

    private void releasePermit() {
      var _ = grant.thenAccept(Permit::close);
    }
  }
}
