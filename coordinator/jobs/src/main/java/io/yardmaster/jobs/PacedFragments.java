package io.yardmaster.jobs;

import io.yardmaster.admission.AdmissionQueue;
import io.yardmaster.admission.Permit;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link StepContext#runFragments}. Like a query, it waits for one permit at a time.
 */
final class PacedFragments {
  /** All jobs together get one user's share of the permits. */
  private static final String USER = "background_jobs";

  private final Iterator<Supplier<CompletableFuture<?>>> fragments;
  private final int maxConcurrency;
  private final AdmissionQueue permits;
  private final EventLoop loop;
  private final BooleanSupplier isStopped;
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private int runningCount;
  private boolean awaitsPermit;

  PacedFragments(
      Iterator<Supplier<CompletableFuture<?>>> fragments,
      int maxConcurrency,
      AdmissionQueue permits,
      EventLoop loop,
      BooleanSupplier isStopped) {
    this.fragments = fragments;
    this.maxConcurrency = maxConcurrency;
    this.permits = permits;
    this.loop = loop;
    this.isStopped = isStopped;
  }

  CompletableFuture<?> start() {
    requestPermit();
    return completion;
  }

  private void requestPermit() {
    if (completion.isDone() || awaitsPermit || runningCount == maxConcurrency) {
      return;
    }
    try {
      if (fragments.hasNext()) {
        Permit permit = permits.requestPermit(USER, 1);
        awaitsPermit = true;
        // As in a query, the fragment starts without the permit at the queue's timeout.
        var _ = permit.getGrant().whenCompleteAsync((_, _) -> startFragment(permit), loop);
      } else if (runningCount == 0) {
        completion.complete(true);
      }
    } catch (RuntimeException e) {
      completion.completeExceptionally(e);
    }
  }

  private void startFragment(Permit permit) {
    awaitsPermit = false;
    runningCount++;
    var _ = executeNext().whenCompleteAsync((_, failure) -> finishFragment(permit, failure), loop);
    requestPermit();
  }

  private CompletableFuture<?> executeNext() {
    if (isStopped.getAsBoolean()) {
      completion.completeExceptionally(
          new YardmasterException(ErrorCode.CANCELLED, "The job no longer runs here"));
    }
    try {
      return completion.isDone() ? completion : fragments.next().get();
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void finishFragment(Permit permit, @Nullable Throwable failure) {
    permit.close();
    runningCount--;
    if (failure != null) {
      completion.completeExceptionally(failure);
    }
    requestPermit();
  }
}
