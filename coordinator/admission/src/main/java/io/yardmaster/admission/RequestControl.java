package io.yardmaster.admission;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The deadline, cancellation and CPU time slices of a request that runs on a thread of its own.
 * Only {@link #cancel} may be called by other threads.
 */
public final class RequestControl {
  private static final ScopedValue<RequestControl> CURRENT = ScopedValue.newInstance();

  /** Virtual threads are not preempted, so a long computation may be paused this often. */
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** A longer slice has probably blocked. Virtual threads have no CPU time clock. */
  private static final long MAX_CHARGED_SLICE_NANOS = 5 * TIME_SLICE_NANOS;

  /** Frees the carrier in case such a slice did compute, or was preempted. */
  private static final long MIN_PAUSE_AFTER_LONG_SLICE_NANOS = TIME_SLICE_NANOS / 2;

  /** Loads and panels end within this many slices, and so are never paused. */
  private static final int UNCHARGED_SLICE_COUNT = 10;

  private static final int ITERATIONS_PER_CHECK = 1_024;

  /** Keeps the deadline arithmetic far from overflow. */
  static final Duration MAX_TIMEOUT = Duration.ofDays(365);

  private final Admission admission;
  private final String user;
  private final EventLoop clock;
  private final long startNanos;
  private long timeoutNanos;
  private long sliceStartNanos;
  private long sliceCount;
  private long computeNanos;
  private long queueNanos;
  private volatile boolean cancelled;
  private volatile @Nullable Thread waitingThread;

  public RequestControl(Admission admission, String user, Duration timeout) {
    this.admission = admission;
    this.user = user;
    this.clock = admission.getClock();
    this.startNanos = clock.nanoTime();
    this.sliceStartNanos = startNanos;
    setTimeout(timeout);
  }

  /**
   * Calls {@link #checkRunning} of the request that this thread runs within {@link #callAsCurrent},
   * if any. It is for code that libraries call back, such as parser rules and optimizer rules.
   */
  public static void checkCurrent() {
    if (CURRENT.isBound()) {
      CURRENT.get().checkRunning();
    }
  }

  /** Calls {@link #checkCurrent} in few iterations of a loop whose body costs less than that. */
  public static void checkCurrentInLoop(int iteration) {
    if (iteration % ITERATIONS_PER_CHECK == ITERATIONS_PER_CHECK - 1) {
      checkCurrent();
    }
  }

  public static Optional<RequestControl> findCurrent() {
    return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
  }

  /** Keeps a wait that has just ended from counting as CPU time of the current request, if any. */
  public static void restartCurrentSlice() {
    if (CURRENT.isBound()) {
      RequestControl control = CURRENT.get();
      control.sliceStartNanos = control.clock.nanoTime();
    }
  }

  /**
   * Runs {@code call}, which cannot yield or be stopped, on a thread that the operating system
   * preempts. The current request can then end at its deadline, while the call keeps its permit
   * until it returns.
   */
  public static <T> T callIsolated(Supplier<T> call) {
    if (!CURRENT.isBound()) {
      return call.get();
    }
    RequestControl control = CURRENT.get();
    Permit permit = control.awaitPermit(control.requestPermit(ResourceGroup.ISOLATED_CALLS, 1));
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            call, Thread.ofPlatform().name("isolated-call").daemon()::start);
    control.awaitResult(
        result.handle(
            (_, _) -> {
              permit.close();
              return permit;
            }));
    if (result.isCompletedExceptionally()) {
      Throwables.throwIfUnchecked(result.exceptionNow());
    }
    return result.resultNow();
  }

  public <T extends @Nullable Object, X extends Throwable> T callAsCurrent(
      ScopedValue.CallableOp<T, X> action) throws X {
    return ScopedValue.where(CURRENT, this).call(action);
  }

  /** {@code timeout} counts from the start of the request. */
  public void setTimeout(Duration timeout) {
    timeoutNanos = Comparators.min(timeout, MAX_TIMEOUT).toNanos();
  }

  public long getDeadlineNanos() {
    return startNanos + timeoutNanos;
  }

  /** Returns the time until the deadline, or throws like {@link #checkRunning}. */
  public Duration getRemainingTime() {
    long nowNanos = clock.nanoTime();
    throwIfStopped(nowNanos);
    return Duration.ofNanos(getDeadlineNanos() - nowNanos);
  }

  /** Returns the time spent in {@link #awaitPermit}. */
  public Duration getQueueTime() {
    return Duration.ofNanos(queueNanos);
  }

  /** Returns about how long the request has computed, in whole time slices. */
  public long getComputeNanos() {
    return computeNanos;
  }

  /** Charges every further slice, because the request is known to be a long computation. */
  public void markLongComputation() {
    sliceCount = Math.max(sliceCount, UNCHARGED_SLICE_COUNT);
  }

  public String getUser() {
    return user;
  }

  public void cancel() {
    cancelled = true;
    LockSupport.unpark(waitingThread);
  }

  /**
   * Throws {@code CANCELLED} or {@code TIMEOUT} if the request must stop, and pauses while long
   * computations exceed their share of the CPU time.
   */
  public void checkRunning() {
    long nowNanos = clock.nanoTime();
    throwIfStopped(nowNanos);
    if (nowNanos - sliceStartNanos >= TIME_SLICE_NANOS) {
      long chargedNanos = Math.min(nowNanos - sliceStartNanos, MAX_CHARGED_SLICE_NANOS);
      computeNanos += chargedNanos;
      if (++sliceCount > UNCHARGED_SLICE_COUNT) {
        pauseAfterSlice(chargedNanos, nowNanos);
      }
      sliceStartNanos = clock.nanoTime();
    }
  }

  /**
   * Blocks until {@code future} is complete or the request must stop. It never alters the future.
   */
  @CanIgnoreReturnValue
  public <T> T awaitResult(CompletableFuture<T> future) {
    if (!future.isDone()) {
      // The slice continues afterwards, or a request that waits for each page would never end one.
      long usedSliceNanos = Math.min(clock.nanoTime() - sliceStartNanos, TIME_SLICE_NANOS);
      Thread thread = Thread.currentThread();
      waitingThread = thread;
      var _ = future.whenComplete((_, _) -> LockSupport.unpark(thread));
      // A timed park of a virtual thread would wake the JDK's timer thread.
      EventLoop.Cancellable deadlineTimer =
          clock.schedule(
              Duration.ofNanos(getDeadlineNanos() - clock.nanoTime()),
              () -> LockSupport.unpark(thread));
      try {
        while (!future.isDone()) {
          throwIfStopped(clock.nanoTime());
          LockSupport.park(future);
        }
      } finally {
        deadlineTimer.cancel();
      }
      waitingThread = null;
      sliceStartNanos = clock.nanoTime() - usedSliceNanos;
    }
    if (future.isCompletedExceptionally()) {
      throwIfStopped(clock.nanoTime());
      throw YardmasterException.from(future.exceptionNow());
    }
    return future.resultNow();
  }

  /** See {@link AdmissionQueue#requestPermit}. */
  public Permit requestPermit(ResourceGroup group, long amount) {
    return admission.getQueue(group).requestPermit(user, amount);
  }

  /** Like {@link #requestPermit}, but also rejects work that would not finish by its deadline. */
  public Permit requestPermitWithinDeadline(ResourceGroup group) {
    return admission.getQueue(group).requestPermit(user, 1, getRemainingTime().toNanos());
  }

  /** Blocks until {@code permit} is granted, and returns it. Closes it if the wait fails. */
  @CanIgnoreReturnValue
  public Permit awaitPermit(Permit permit) {
    long waitStartNanos = clock.nanoTime();
    try {
      return awaitResult(permit.getGrant());
    } catch (RuntimeException e) {
      permit.close();
      throw e;
    } finally {
      queueNanos += clock.nanoTime() - waitStartNanos;
    }
  }

  public void sleep(Duration duration) {
    CompletableFuture<Duration> timer = new CompletableFuture<>();
    clock.schedule(duration, () -> timer.complete(duration));
    awaitResult(timer);
  }

  private void pauseAfterSlice(long chargedNanos, long nowNanos) {
    long delayNanos = admission.getCpuRateLimiter().chargeSlice(chargedNanos, nowNanos);
    if (chargedNanos == MAX_CHARGED_SLICE_NANOS) {
      delayNanos = Math.max(delayNanos, MIN_PAUSE_AFTER_LONG_SLICE_NANOS);
    }
    waitingThread = Thread.currentThread();
    LockSupport.parkNanos(Math.min(delayNanos, getDeadlineNanos() - nowNanos));
    waitingThread = null;
  }

  /** Returns a control for another thread of this request. It is not cancelled with this one. */
  RequestControl createSibling(Duration timeout) {
    return new RequestControl(admission, user, timeout);
  }

  private void throwIfStopped(long nowNanos) {
    if (cancelled || Thread.currentThread().isInterrupted()) {
      throw new YardmasterException(ErrorCode.CANCELLED, "Query execution was interrupted");
    }
    if (nowNanos - startNanos >= timeoutNanos) {
      throw new YardmasterException(
          ErrorCode.TIMEOUT,
          "The request exceeded its timeout=%dms"
              .formatted(TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
    }
  }
}
