package io.yardmaster.statement.rewrite;

import static java.util.Objects.requireNonNull;

import io.yardmaster.admission.Admission;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.jobs.JobKind;
import io.yardmaster.jobs.JobStep;
import io.yardmaster.jobs.StepContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.query.execution.DistributedQueryExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** The kind of job that carries out one of the {@link Rewrites}. */
public final class RewriteJob implements JobKind {
  public static final String NAME = "REWRITE";

  /** Bounds the buffers of one coordinator. */
  private static final int MAX_RUNNING_STEP_COUNT = 2;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final RewriteServices services;

  /** Confined to the jobs' loop. */
  private int runningStepCount;

  public RewriteJob(LoadService loads, DistributedQueryExecutor executor, Admission admission) {
    services = new RewriteServices(loads, executor, admission);
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public JobStep planStep(Job job, MetadataImage image, long nowMillis) {
    if (!image.catalog().rewrites().isRunBy(job)) {
      return context ->
          context.updateJob(
              context
                  .newUpdate()
                  .setState(Job.State.CANCELLED)
                  .setMessage("A manifest has no unfinished rewrite"));
    }
    if (image.catalog().findTable(job.getTableId()).isEmpty()) {
      return new JobStep.Wait(POLL_INTERVAL.multipliedBy(10)); // It can be recovered.
    }
    return context -> executeStep(job, context);
  }

  private CompletableFuture<?> executeStep(Job job, StepContext context) {
    if (runningStepCount == MAX_RUNNING_STEP_COUNT) {
      return new JobStep.Wait(POLL_INTERVAL).execute(context);
    }
    runningStepCount++;
    AtomicReference<Duration> delay = new AtomicReference<>(Duration.ZERO);
    Supplier<CompletableFuture<?>> fragment =
        () ->
            CompletableFuture.runAsync(
                () -> delay.set(runStep(job)), services.getTransactions().workers());
    return context
        .runFragments(List.of(fragment).iterator(), 1)
        .whenCompleteAsync((_, _) -> runningStepCount--, context.getLoop())
        .thenComposeAsync(
            _ -> new JobStep.Wait(requireNonNull(delay.get())).execute(context), context.getLoop());
  }

  /** Returns the time to wait before the next step. */
  private Duration runStep(Job job) {
    RewriteProgress progress = new RewriteProgress(services, job);
    try {
      return new RewriteStep(services, progress).run();
    } catch (YardmasterException e) {
      throw switch (e.getCode()) {
        // DDL has removed a partition or the table, which the next step sees.
        case TRANSACTION_ABORTED, PARTITION_NOT_FOUND, TABLE_NOT_FOUND ->
            new YardmasterException(ErrorCode.UNAVAILABLE, e.getMessage(), e);
        // The runner could not record the failure after a record of this step.
        case INVALID_DATA, NOT_SUPPORTED, LIMIT_EXCEEDED -> progress.failJob(e);
        default -> e;
      };
    }
  }
}
