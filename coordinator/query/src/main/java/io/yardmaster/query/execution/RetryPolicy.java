package io.yardmaster.query.execution;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.RejectedException;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.common.Backoff;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.time.Duration;

/**
 * Decides, for all stages and attempts of one query, which failures are retried, how often and
 * after what delay. Confined to the query's thread.
 */
final class RetryPolicy {
  private static final Backoff BACKOFF =
      new Backoff(Duration.ofMillis(50), 3, Duration.ofSeconds(5));

  /** The failures that may be transient. */
  private enum Cause {
    /** Other nodes have the data, so the retry needs no delay. */
    NODE_FAILED(14),
    /** A node may be restarting or busy. The delays add up to 0.65 s. */
    ALL_REPLICAS_FAILED(3),
    /** Other requests hold the memory. The delays add up to 6 s. */
    MEMORY_IN_USE(5);

    private final int maxRetryCount;

    Cause(int maxRetryCount) {
      this.maxRetryCount = maxRetryCount;
    }
  }

  private final RequestControl control;
  private final Budget queryMemory;
  private final Multiset<Cause> retries = EnumMultiset.create(Cause.class);

  RetryPolicy(RequestControl control, Budget queryMemory) {
    this.control = control;
    this.queryMemory = queryMemory;
  }

  /** Returns when a stage that has returned no rows may start again, or throws {@code failure}. */
  void awaitStageRetry(YardmasterException failure) {
    if (failure.getCode() != ErrorCode.UNAVAILABLE) {
      throw failure;
    }
    awaitRetry(Cause.NODE_FAILED, failure);
  }

  /** Returns when a query that has returned no rows may start again, or throws {@code failure}. */
  void awaitQueryRetry(YardmasterException failure) {
    if (failure.getCode() == ErrorCode.REPLICA_UNAVAILABLE) {
      awaitRetry(Cause.ALL_REPLICAS_FAILED, failure);
    } else if (failure instanceof RejectedException rejection && rejection.isFrom(queryMemory)) {
      awaitMemoryRetry(rejection);
    } else {
      awaitStageRetry(failure);
    }
  }

  /** Returns when the memory may be requested again, or throws {@code rejection}. */
  void awaitMemoryRetry(RejectedException rejection) {
    awaitRetry(Cause.MEMORY_IN_USE, rejection);
  }

  private void awaitRetry(Cause cause, YardmasterException failure) {
    int retryCount = retries.add(cause, 1);
    if (retryCount >= cause.maxRetryCount) {
      throw failure;
    }
    if (cause != Cause.NODE_FAILED) {
      control.sleep(BACKOFF.getDelay(retryCount));
    }
  }
}
