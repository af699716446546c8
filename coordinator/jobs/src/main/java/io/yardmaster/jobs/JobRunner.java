package io.yardmaster.jobs;

import com.google.common.base.Ascii;
import io.yardmaster.admission.AdmissionQueue;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.Backoff;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the jobs that are assigned to this coordinator, each one step at a time. It need not notice
 * a pause or a reassignment in time, because replay refuses the steps of a former runner (S15).
 */
final class JobRunner {
  private static final Logger logger = LoggerFactory.getLogger(JobRunner.class);
  private static final Backoff BACKOFF =
      new Backoff(Duration.ofMillis(100), 2, Duration.ofSeconds(10));

  private final ClusterContext cluster;
  private final Map<String, JobKind> kinds;
  private final JobStore store;
  private final AdmissionQueue permits;
  private final EventLoop loop;
  private final String ownAddress;
  private final Map<Long, Execution> executions = new HashMap<>();

  JobRunner(
      ClusterContext cluster,
      Map<String, JobKind> kinds,
      JobStore store,
      AdmissionQueue permits,
      EventLoop loop) {
    this.cluster = cluster;
    this.kinds = kinds;
    this.store = store;
    this.permits = permits;
    this.loop = loop;
    ownAddress = cluster.settings().get(CoordinatorSettings.RPC_ADDRESS);
  }

  /** Starts the jobs that were assigned since the last call, and stops those that have left. */
  void updateExecutions() {
    Map<Long, Job> jobs = store.getJobs(cluster.metadata().getImage());
    executions.keySet().removeIf(jobId -> !runsHere(jobs.get(jobId)));
    for (Job job : jobs.values()) {
      if (runsHere(job) && !executions.containsKey(job.getId())) {
        Execution execution = new Execution(job.getId());
        executions.put(job.getId(), execution);
        execution.startStep();
      }
    }
  }

  private boolean runsHere(@Nullable Job job) {
    return job != null && job.getState() == Job.State.RUNNING && job.getRunner().equals(ownAddress);
  }

  /** The steps of one job, from its assignment until it stops running here. */
  private final class Execution {
    private final long jobId;
    private int retryCount;

    Execution(long jobId) {
      this.jobId = jobId;
    }

    /** The barrier makes the image show the previous step, also if that was a commit. */
    void startStep() {
      if (isStopped()) {
        return;
      }
      var _ =
          cluster
              .metadata()
              .awaitReadBarrier()
              .whenCompleteAsync(
                  (image, failure) -> {
                    if (failure == null) {
                      executeStep(image);
                    } else {
                      scheduleRetry();
                    }
                  },
                  loop);
    }

    private void executeStep(MetadataImage image) {
      Job job = store.getJobs(image).get(jobId);
      if (job == null || !runsHere(job) || isStopped()) {
        executions.remove(jobId, this);
        return;
      }
      StepContext context = new StepContext(job, cluster, store, permits, loop, this::isStopped);
      var _ =
          CompletableFuture.completedFuture(job)
              .thenCompose(
                  _ -> getKind(job).planStep(job, image, loop.currentTimeMillis()).execute(context))
              .whenCompleteAsync(
                  (_, failure) -> {
                    if (failure == null) {
                      retryCount = 0;
                      startStep();
                    } else if (!isStopped()) {
                      handleFailure(job, context, YardmasterException.from(failure));
                    }
                  },
                  loop);
    }

    private JobKind getKind(Job job) {
      JobKind kind = kinds.get(job.getKind());
      if (kind == null) {
        throw new YardmasterException(
            ErrorCode.NOT_SUPPORTED,
            "This release has no job of kind='%s'".formatted(job.getKind()));
      }
      return kind;
    }

    /** The update has the step's precondition, so a former runner cannot fail the job either. */
    private void handleFailure(Job job, StepContext context, YardmasterException failure) {
      String cause = Ascii.truncate(failure.getMessage(), Jobs.MAX_MESSAGE_LENGTH, "...");
      JobUpdate.Builder update = context.newUpdate();
      if (failure.getCode().isTransient()) {
        logger.info("Repeating step={} of jobId={}: {}", job.getStep(), jobId, cause);
        update.setMessage("Retrying after: " + cause);
        if (failure.getCode() == ErrorCode.CONFLICT
            || update.getMessage().equals(job.getMessage())) {
          scheduleRetry();
          return;
        }
      } else {
        logger.error(
            "step={} of jobId={}, kind={}, failed", job.getStep(), jobId, job.getKind(), failure);
        update.setState(Job.State.FAILED).setMessage(cause);
      }
      var _ = context.updateJob(update).whenCompleteAsync((_, _) -> scheduleRetry(), loop);
    }

    private void scheduleRetry() {
      loop.schedule(BACKOFF.getDelay(retryCount++), this::startStep);
    }

    private boolean isStopped() {
      return !equals(executions.get(jobId));
    }
  }
}
