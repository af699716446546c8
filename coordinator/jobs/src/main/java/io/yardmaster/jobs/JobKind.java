package io.yardmaster.jobs;

import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import java.util.List;
import java.util.Optional;

/**
 * The code of one kind of job. Its methods are pure functions of their arguments, because any
 * coordinator may call them for any step, repeatedly. They run on the loop that all jobs share.
 */
public interface JobKind {
  /** Returns the value of {@code Job.kind}. It is stored, so it never changes. */
  String getName();

  /** Returns what the running {@code job} does next. */
  JobStep planStep(Job job, MetadataImage image, long nowMillis);

  /**
   * For a periodic kind: returns the job that is due, if any. The master calls it while the kind's
   * newest job, {@code previous}, is absent or finished. Only such jobs also run without {@code
   * Feature.JOBS}, so their steps must end with {@link StepContext#updateJob}.
   */
  default Optional<Job> planNextJob(Optional<Job> previous, long nowMillis) {
    return Optional.empty();
  }

  /**
   * Returns the jobs that {@code catalog} calls for, each with a name. The master creates one
   * unless the last job of that name is unfinished, has failed or was cancelled.
   */
  default List<Job> listRequiredJobs(Catalog catalog) {
    return List.of();
  }

  /** Returns the alert that the master raises for the kind's newest job, in any state. */
  default Optional<String> findAlert(Job job, MetadataImage image) {
    return Optional.empty();
  }
}
