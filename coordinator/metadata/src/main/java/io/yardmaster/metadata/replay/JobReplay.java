package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import java.util.OptionalLong;

/** Creates, updates and removes jobs. An update is a compare-and-set (S15). */
record JobReplay(MetadataDelta delta) {
  long createJob(Job job) {
    MetadataImage image = delta.toImage();
    image.requireFeature(Feature.JOBS, "A job");
    image.requireNoPendingAdoption();
    require(
        !job.getKind().isEmpty() && !Jobs.isFinished(job),
        ErrorCode.INVALID_ARGUMENT,
        "A new job needs a kind, and state RUNNING or PAUSED: kind='%s', state=%s",
        job.getKind(),
        job.getState());
    checkOwner(job);
    require(
        delta.jobs.values().stream().noneMatch(other -> Jobs.hasNameConflict(job, other)),
        ErrorCode.CONFLICT,
        "An unfinished job of kind=%s has name='%s'",
        job.getKind(),
        job.getName());
    checkTotalBytes();
    long jobId = allocateJobId();
    putJob(
        (job.getIsStream() ? job.toBuilder().setStreamState(job.getStreamState()) : job.toBuilder())
            .setId(jobId)
            .setStep(1)
            .setCreateTimeMillis(delta.timeMillis)
            .setUpdateTimeMillis(delta.timeMillis)
            .build());
    return jobId;
  }

  /** Applies a request of a user or a scheduler, for which the job need not be running. */
  void updateJob(JobUpdate update) {
    delta.toImage().requireFeature(Feature.JOBS, "A job");
    Job job = getJob(update.getJobId());
    require(
        !Jobs.isFinished(job),
        ErrorCode.CONFLICT,
        "jobId=%d has finished with state=%s",
        job.getId(),
        job.getState());
    require(
        update.getExpectedStep() == 0 || update.getExpectedStep() == job.getStep(),
        ErrorCode.CONFLICT,
        "jobId=%d has step=%d, expected %d",
        job.getId(),
        job.getStep(),
        update.getExpectedStep());
    require(
        update.getState() != Job.State.UNRECOGNIZED,
        ErrorCode.INVALID_ARGUMENT,
        "Unknown job state=%d",
        update.getStateValue());
    Job.Builder updated = job.toBuilder();
    if (applyFields(update, updated)) {
      updated.setStep(job.getStep() + 1);
    }
    update.getOffsetsList().forEach(offset -> applyOffset(offset, updated));
    if (job.getIsStream()) {
      StreamReplay.applyUpdate(update, updated);
      if (updated.getSourceOffsetsCount() > job.getSourceOffsetsCount()
          || updated.getDefinition().size() > job.getDefinition().size()) {
        checkTotalBytes();
      }
    }
    if (!updated.build().equals(job)) {
      putJob(updated.setUpdateTimeMillis(delta.timeMillis).build());
    }
    if (Jobs.isFinished(updated.build())) {
      new RewriteReplay(delta).recordJobEnd(job);
    }
  }

  /** Applies the update that accompanies a runner's commit or command. */
  void applyRunnerUpdate(JobUpdate update) {
    Job job = getJob(update.getJobId());
    require(
        job.getState() == Job.State.RUNNING,
        ErrorCode.CONFLICT,
        "jobId=%d has state=%s, expected RUNNING",
        job.getId(),
        job.getState());
    require(
        update.getExpectedStep() != 0,
        ErrorCode.INVALID_ARGUMENT,
        "The update of jobId=%d has no expectedStep",
        job.getId());
    updateJob(update);
  }

  void removeJob(long jobId) {
    Job job = getJob(jobId);
    require(
        Jobs.isFinished(job),
        ErrorCode.CONFLICT,
        "Cannot remove jobId=%d with state=%s",
        jobId,
        job.getState());
    delta.jobs = delta.jobs.minus(jobId);
  }

  /** Removes the jobs of a purged database or table. */
  void removeOwnedJobs(long ownerId) {
    for (Job job : delta.jobs.values()) {
      if (job.getDatabaseId() == ownerId || job.getTableId() == ownerId) {
        delta.jobs = delta.jobs.minus(job.getId());
      }
    }
  }

  private void checkTotalBytes() {
    long totalBytes = delta.jobs.values().stream().mapToLong(Job::getSerializedSize).sum();
    require(
        totalBytes < Jobs.MAX_TOTAL_BYTES,
        ErrorCode.LIMIT_EXCEEDED,
        "The %d jobs have totalBytes=%d, and the limit is %d",
        delta.jobs.size(),
        totalBytes,
        Jobs.MAX_TOTAL_BYTES);
  }

  private void checkOwner(Job job) {
    if (job.getTableId() != 0) {
      require(
          delta.catalog.getTable(job.getTableId()).databaseId() == job.getDatabaseId(),
          ErrorCode.INVALID_ARGUMENT,
          "tableId=%d is not in databaseId=%d",
          job.getTableId(),
          job.getDatabaseId());
    }
    if (job.getDatabaseId() != 0) {
      require(
          delta.catalog.databases().containsKey(job.getDatabaseId())
              && !delta.catalog.recycleBin().containsKey(job.getDatabaseId()),
          ErrorCode.DATABASE_NOT_FOUND,
          "The database with databaseId=%d was dropped",
          job.getDatabaseId());
      // The manifest for a previous coordinator has no jobs, and only those of the cluster can
      // start again.
      delta.toImage().requireFinalCutOver("A job of a database or table");
    }
  }

  /** Takes a txn_id, since a journal that has allocated an object id can adopt no tier. */
  private long allocateJobId() {
    long jobId = delta.cluster.getNextTxnId();
    delta.cluster = delta.cluster.toBuilder().setNextTxnId(jobId + 1).build();
    return jobId;
  }

  /** Returns whether {@code update} has a field that starts a new step. */
  private static boolean applyFields(JobUpdate update, Job.Builder job) {
    if (update.hasState()) {
      job.setState(update.getState());
    }
    if (update.hasRunner()) {
      job.setRunner(update.getRunner());
    }
    if (update.hasDefinition()) {
      job.setDefinition(update.getDefinition());
    }
    if (update.hasProgress()) {
      job.setProgress(update.getProgress());
    }
    if (update.hasMessage()) {
      job.setMessage(update.getMessage());
    }
    return update.hasState()
        || update.hasRunner()
        || update.hasDefinition()
        || update.hasProgress()
        || update.hasMessage();
  }

  private static void applyOffset(JobUpdate.OffsetUpdate update, Job.Builder job) {
    OptionalLong offset =
        job.containsSourceOffsets(update.getSource())
            ? OptionalLong.of(job.getSourceOffsetsOrThrow(update.getSource()))
            : OptionalLong.empty();
    OptionalLong expectedOffset =
        update.hasExpectedOffset()
            ? OptionalLong.of(update.getExpectedOffset())
            : OptionalLong.empty();
    require(
        offset.equals(expectedOffset),
        ErrorCode.CONFLICT,
        "source='%s' of jobId=%d has offset=%s, expected %s",
        update.getSource(),
        job.getId(),
        formatOffset(offset),
        formatOffset(expectedOffset));
    if (update.hasOffset()) {
      job.putSourceOffsets(update.getSource(), update.getOffset());
    } else {
      job.removeSourceOffsets(update.getSource());
    }
  }

  private static String formatOffset(OptionalLong offset) {
    return offset.isPresent() ? Long.toString(offset.getAsLong()) : "none";
  }

  private Job getJob(long jobId) {
    Job job = delta.jobs.get(jobId);
    if (job == null) {
      throw new YardmasterException(ErrorCode.OBJECT_NOT_FOUND, "Unknown jobId=" + jobId);
    }
    return job;
  }

  private void putJob(Job job) {
    require(
        job.getSerializedSize() <= Jobs.MAX_JOB_BYTES,
        ErrorCode.LIMIT_EXCEEDED,
        "The size of jobId=%d, %d bytes, exceeds the limit of %d",
        job.getId(),
        job.getSerializedSize(),
        Jobs.MAX_JOB_BYTES);
    delta.jobs = delta.jobs.plus(job.getId(), job);
  }
}
