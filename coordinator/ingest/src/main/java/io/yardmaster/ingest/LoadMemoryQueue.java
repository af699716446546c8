package io.yardmaster.ingest;

import io.yardmaster.admission.Budget;
import io.yardmaster.admission.RejectedException;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * The loads that wait for memory, and meanwhile read no input. Thread-safe; its state is confined
 * to {@code loop}, which also uses a load's {@link Reservation} while that load waits.
 */
final class LoadMemoryQueue {
  /** Lookups and other memory shares release memory too, and do not notify this queue. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** After this time without any grant, the holders of the memory are not about to release it. */
  private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * @param tryGrow raises the load's reservation to its argument, if that fits now
   * @param minBytes granted instead of {@code preferredBytes} if the queue stalls or at the timeout
   * @param hasPriority whether the load precedes all loads without priority
   */
  record Request(
      LongPredicate tryGrow,
      long preferredBytes,
      long minBytes,
      boolean hasPriority,
      Duration timeout) {}

  private record Waiter(Request request, long arrivalNanos, CompletableFuture<Long> grant) {}

  private final Budget budget;
  private final EventLoop loop;
  private final List<Waiter> waiters = new ArrayList<>();
  private long grantNanos;
  private boolean isPollScheduled;
  private volatile boolean hasWaiters;

  LoadMemoryQueue(Budget budget, EventLoop loop) {
    this.budget = budget;
    this.loop = loop;
    grantNanos = loop.nanoTime();
  }

  boolean hasWaiters() {
    return hasWaiters;
  }

  /** Blocks, and returns the granted bytes. Throws {@link RejectedException} at the timeout. */
  long awaitGrant(Request request) {
    CompletableFuture<Long> grant = requestGrant(request);
    try {
      return RequestControl.findCurrent()
          .map(control -> control.awaitResult(grant))
          .orElseGet(() -> Futures.await(grant));
    } finally {
      if (!grant.isDone()) {
        // The caller may use its reservation again only once the loop no longer does.
        Futures.await(CompletableFuture.supplyAsync(() -> grant.cancel(false), loop));
      }
    }
  }

  CompletableFuture<Long> requestGrant(Request request) {
    Waiter waiter = new Waiter(request, loop.nanoTime(), new CompletableFuture<>());
    loop.execute(
        () -> {
          waiters.add(waiter);
          schedulePoll();
        });
    return waiter.grant();
  }

  private void schedulePoll() {
    hasWaiters = !waiters.isEmpty();
    if (hasWaiters && !isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(POLL_INTERVAL, this::pollWaiters);
    }
  }

  /** A waiter that does not fit blocks no later one, which may belong to another table or user. */
  private void pollWaiters() {
    isPollScheduled = false;
    waiters.removeIf(waiter -> waiter.request().hasPriority() && tryFinishWait(waiter));
    waiters.removeIf(waiter -> !waiter.request().hasPriority() && tryFinishWait(waiter));
    schedulePoll();
  }

  private boolean tryFinishWait(Waiter waiter) {
    if (waiter.grant().isCancelled()) {
      return true;
    }
    Request request = waiter.request();
    long nowNanos = loop.nanoTime();
    if (request.tryGrow().test(request.preferredBytes())) {
      grantNanos = nowNanos;
      return waiter.grant().complete(request.preferredBytes());
    }
    long waitNanos = nowNanos - waiter.arrivalNanos();
    boolean hasTimedOut = waitNanos >= request.timeout().toNanos();
    boolean hasStalled = Math.min(waitNanos, nowNanos - grantNanos) >= STALL_NANOS;
    if ((hasTimedOut || hasStalled) && request.tryGrow().test(request.minBytes())) {
      return waiter.grant().complete(request.minBytes());
    }
    return hasTimedOut
        && waiter
            .grant()
            .completeExceptionally(
                budget.reject(
                    RejectedException.Reason.QUEUE_TIMEOUT,
                    "the load waited waitMillis=%d for requestBytes=%d"
                        .formatted(waitNanos / 1_000_000, request.minBytes())));
  }
}
