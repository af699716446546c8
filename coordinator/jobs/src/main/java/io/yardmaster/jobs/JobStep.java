package io.yardmaster.jobs;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A bounded part of a job. It may be interrupted or repeated, also by two coordinators at once, so
 * only its last record may have a visible effect. That record carries {@link
 * StepContext#newUpdate}, which replay refuses if the job has changed since the step was planned.
 */
public interface JobStep {
  /**
   * Starts the step without blocking. After a transient failure, such as {@code UNAVAILABLE} or
   * {@code CONFLICT}, the runner plans again; any other failure fails the job.
   */
  CompletableFuture<?> execute(StepContext context);

  /** Has the runner plan again after {@code delay}. */
  record Wait(Duration delay) implements JobStep {
    @Override
    public CompletableFuture<?> execute(StepContext context) {
      CompletableFuture<Boolean> expiry = new CompletableFuture<>();
      context.getLoop().schedule(delay, () -> expiry.complete(true));
      return expiry;
    }
  }
}
