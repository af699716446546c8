package io.yardmaster.jobs;

import io.yardmaster.cluster.MasterClient;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Keeps jobs in the journal. Without {@link Feature#JOBS} it keeps <i>soft</i> jobs instead, which
 * exist only in the memory of the master's coordinator. Confined to the jobs' loop.
 */
final class JobStore {
  private final MasterClient master;
  private PSortedMap<Long, Job> softJobs = TreePMap.empty();

  /** The ids of soft jobs are negative, and ascend like those that replay assigns. */
  private long nextSoftJobId = Long.MIN_VALUE;

  JobStore(MasterClient master) {
    this.master = master;
  }

  /** Returns an immutable map, which is the same object until a job changes. */
  PSortedMap<Long, Job> getJobs(MetadataImage image) {
    return image.supports(Feature.JOBS) ? image.jobs() : softJobs;
  }

  /** Returns the soft jobs, which stay as they were when the feature level was raised. */
  Collection<Job> listSoftJobs() {
    return softJobs.values();
  }

  void discardSoftJobs() {
    softJobs = TreePMap.empty();
  }

  CompletableFuture<?> createJob(Job job, MetadataImage image) {
    if (image.supports(Feature.JOBS)) {
      return master.execute(Command.newBuilder().setCreateJob(job).build());
    }
    return putSoftJob(job.toBuilder().setId(nextSoftJobId++).setStep(1));
  }

  CompletableFuture<?> updateJob(JobUpdate update) {
    if (update.getJobId() >= 0) {
      return master.execute(Command.newBuilder().setUpdateJob(update).build());
    }
    Job job = softJobs.get(update.getJobId());
    if (job == null) {
      return CompletableFuture.failedFuture(
          new YardmasterException(ErrorCode.CONFLICT, "The soft job was discarded"));
    }
    // A soft job has one runner and cannot be paused, so expected_step needs no check.
    return putSoftJob(
        job.toBuilder()
            .setState(update.hasState() ? update.getState() : job.getState())
            .setRunner(update.hasRunner() ? update.getRunner() : job.getRunner())
            .setProgress(update.hasProgress() ? update.getProgress() : job.getProgress()));
  }

  CompletableFuture<?> removeJob(long jobId) {
    if (jobId >= 0) {
      return master.execute(Command.newBuilder().setRemoveJobId(jobId).build());
    }
    softJobs = softJobs.minus(jobId);
    return CompletableFuture.completedFuture(true);
  }

  private CompletableFuture<?> putSoftJob(Job.Builder job) {
    softJobs = softJobs.plus(job.getId(), job.build());
    return CompletableFuture.completedFuture(true);
  }
}
