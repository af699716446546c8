package io.yardmaster.admission;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.Timer;
import io.yardmaster.admission.RejectedException.Reason;
import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for one budget. The next grant goes to the waiting user who holds the
 * least, so one user's backlog delays the others by at most one request. Rejections also go to the
 * user with the backlog. Thread-safe, and never blocks.
 */
public final class AdmissionQueue {
  static final String DELAY_METRIC_NAME = "yardmaster.admission.delay";
  static final String WAITING_METRIC_NAME = "yardmaster.admission.waiting";

  /** A request for at most this fraction of the budget does not wait behind larger ones. */
  private static final int SMALL_REQUEST_DIVISOR = 16;

  /**
   * At three times the capacity, a new request waits three times as long as the oldest one has.
   * With this divisor it still starts before its deadline, and the work that starts can finish.
   */
  private static final int REMAINING_TIME_DIVISOR = 4;

  /** A budget takes no lock, so it cannot notify the queue when a sibling frees shared memory. */
  private static final Duration PARENT_POLL_INTERVAL = Duration.ofMillis(20);

  /**
   * The bounds on waiting.
   *
   * @param settingPrefix starts the names of the two durations in rejections
   * @param maxDelay a user's new requests are rejected while an earlier one has waited longer
   * @param guaranteedAmount what each user can hold even if others hold the whole budget
   */
  record Limits(
      int maxLength,
      String settingPrefix,
      Duration maxDelay,
      Duration timeout,
      long guaranteedAmount) {
    Limits(int maxLength, String settingPrefix, Duration maxDelay, Duration timeout) {
      this(maxLength, settingPrefix, maxDelay, timeout, /* guaranteedAmount= */ 0);
    }
  }

  private final Budget budget;
  private final Supplier<Limits> limits;
  private final EventLoop clock;
  private final Timer delayTimer;

  // Guarded by this.
  private final Map<String, Deque<Permit>> waitingByUser = new LinkedHashMap<>();
  private final Map<String, Long> heldAmountByUser = new HashMap<>();
  private int waitingCount;
  private boolean isPollScheduled;

  AdmissionQueue(Budget budget, Supplier<Limits> limits, EventLoop clock) {
    this.budget = budget;
    this.limits = limits;
    this.clock = clock;
    this.delayTimer = budget.registerTimer(DELAY_METRIC_NAME);
    budget.registerGauge(WAITING_METRIC_NAME, this::getWaitingCount);
  }

  /**
   * Returns a permit that is granted or waiting, or throws {@link RejectedException}. The caller
   * must close it. An {@code amount} above the budget's limit takes the whole budget.
   */
  public Permit requestPermit(String user, long amount) {
    return requestPermit(user, amount, Long.MAX_VALUE);
  }

  /** Also rejects a request whose deadline, in {@code remainingNanos}, would pass in the queue. */
  synchronized Permit requestPermit(String user, long amount, long remainingNanos) {
    Permit permit = new Permit(this, user, Math.min(amount, budget.getLimit()), clock.nanoTime());
    boolean skipsQueue =
        waitingCount == 0
            || isGuaranteed(permit)
            || amount <= budget.getLimit() / SMALL_REQUEST_DIVISOR;
    if (skipsQueue && tryHold(permit)) {
      permit.getGrant().complete(permit);
      return permit;
    }
    checkQueueDelay(permit, remainingNanos);
    if (waitingCount >= limits.get().maxLength()) {
      evictPermitFor(user);
    }
    waitingByUser.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(permit);
    waitingCount++;
    permit.expiry = clock.schedule(limits.get().timeout(), () -> expirePermit(permit));
    schedulePoll();
    return permit;
  }

  public Budget getBudget() {
    return budget;
  }

  public synchronized int getWaitingCount() {
    return waitingCount;
  }

  /** Only for a queue whose permits have the amount 1, since a larger one might never fit. */
  void setLimit(long limit) {
    if (limit != budget.getLimit()) {
      budget.setLimit(limit);
      grantWaitingPermits();
    }
  }

  synchronized void forceAdd(Permit permit, long addedAmount) {
    if (permit.isHeld) {
      budget.forceReserve(addedAmount);
      permit.amount += addedAmount;
      heldAmountByUser.merge(permit.user, addedAmount, Long::sum);
    }
  }

  void shrinkPermit(Permit permit, long newAmount) {
    synchronized (this) {
      long freedAmount = permit.amount - newAmount;
      if (!permit.isHeld || freedAmount <= 0) {
        return;
      }
      budget.release(freedAmount);
      permit.amount = newAmount;
      heldAmountByUser.merge(permit.user, -freedAmount, Long::sum);
    }
    grantWaitingPermits();
  }

  void releasePermit(Permit permit) {
    synchronized (this) {
      if (permit.isHeld) {
        permit.isHeld = false;
        budget.release(permit.amount);
        heldAmountByUser.computeIfPresent(
            permit.user, (_, held) -> held == permit.amount ? null : held - permit.amount);
      } else if (!removeWaiting(permit)) {
        return;
      }
    }
    grantWaitingPermits();
  }

  /** Completes the grants outside the lock, because they may start the work. */
  private void grantWaitingPermits() {
    for (Permit permit = holdNextPermit(); permit != null; permit = holdNextPermit()) {
      permit.getGrant().complete(permit);
    }
  }

  private synchronized @Nullable Permit holdNextPermit() {
    if (waitingCount == 0) {
      return null;
    }
    String user =
        Collections.min(
            waitingByUser.keySet(),
            Comparator.comparingLong(name -> heldAmountByUser.getOrDefault(name, 0L)));
    Deque<Permit> backlog = requireNonNull(waitingByUser.get(user));
    Permit permit = backlog.element();
    if (!tryHold(permit)) {
      schedulePoll();
      return null;
    }
    // The user moves to the end, so that users who hold equal amounts are served round-robin.
    waitingByUser.remove(user);
    waitingByUser.put(user, backlog);
    removeWaiting(permit);
    return permit;
  }

  private boolean tryHold(Permit permit) {
    if (isGuaranteed(permit)) {
      budget.forceReserve(permit.amount);
    } else if (!budget.tryReserve(permit.amount)) {
      return false;
    }
    permit.isHeld = true;
    heldAmountByUser.merge(permit.user, permit.amount, Long::sum);
    return true;
  }

  private boolean isGuaranteed(Permit permit) {
    return permit.amount
        <= limits.get().guaranteedAmount() - heldAmountByUser.getOrDefault(permit.user, 0L);
  }

  private void schedulePoll() {
    if (budget.hasParent() && !isPollScheduled) {
      isPollScheduled = true;
      clock.schedule(PARENT_POLL_INTERVAL, this::pollBudget);
    }
  }

  private void pollBudget() {
    synchronized (this) {
      isPollScheduled = false;
    }
    grantWaitingPermits();
  }

  private void checkQueueDelay(Permit permit, long remainingNanos) {
    Deque<Permit> backlog = waitingByUser.get(permit.user);
    if (backlog == null) {
      return;
    }
    long delayNanos = permit.arrivalNanos - backlog.getFirst().arrivalNanos;
    if (delayNanos > remainingNanos / REMAINING_TIME_DIVISOR) {
      throw budget.reject(
          Reason.QUEUE_DELAY,
          "a request of user=%s has waited for %dms, so this one would not finish in its remaining time of %dms"
              .formatted(
                  permit.user,
                  TimeUnit.NANOSECONDS.toMillis(delayNanos),
                  TimeUnit.NANOSECONDS.toMillis(remainingNanos)));
    }
    if (delayNanos > limits.get().maxDelay().toNanos()) {
      throw budget.reject(
          Reason.QUEUE_DELAY,
          "a request of user=%s has waited longer than %smax_queue_delay=%dms"
              .formatted(
                  permit.user, limits.get().settingPrefix(), limits.get().maxDelay().toMillis()));
    }
  }

  /**
   * Rejects the newest request of the longest backlog, which may be the one that has just arrived.
   */
  private void evictPermitFor(String user) {
    RejectedException rejection =
        budget.reject(
            Reason.QUEUE_FULL,
            "%s=%d requests are waiting"
                .formatted(AdmissionSettings.MAX_QUEUE_LENGTH.name(), limits.get().maxLength()));
    Deque<Permit> ownBacklog = waitingByUser.get(user);
    int ownLength = ownBacklog == null ? 1 : ownBacklog.size() + 1;
    Permit evicted =
        waitingByUser.values().stream()
            .max(Comparator.comparingInt(Deque::size))
            .filter(backlog -> backlog.size() > ownLength)
            .orElseThrow(() -> rejection)
            .getLast();
    removeWaiting(evicted);
    evicted.getGrant().completeExceptionally(rejection);
  }

  private void expirePermit(Permit permit) {
    if (removeWaiting(permit)) {
      permit
          .getGrant()
          .completeExceptionally(
              budget.reject(
                  Reason.QUEUE_TIMEOUT,
                  "the request has waited for %squeue_timeout=%dms"
                      .formatted(limits.get().settingPrefix(), limits.get().timeout().toMillis())));
      grantWaitingPermits();
    }
  }

  /** Returns whether {@code permit} was waiting. */
  @CanIgnoreReturnValue
  private synchronized boolean removeWaiting(Permit permit) {
    Deque<Permit> backlog = waitingByUser.get(permit.user);
    if (backlog == null || !backlog.remove(permit)) {
      return false;
    }
    if (backlog.isEmpty()) {
      waitingByUser.remove(permit.user);
    }
    waitingCount--;
    permit.expiry.cancel();
    delayTimer.record(Duration.ofNanos(clock.nanoTime() - permit.arrivalNanos));
    return true;
  }
}
