package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.Job;

/** The rules for journaled jobs that replay, manifests and runners share. */
public final class Jobs {
  /** The serialized size of one job, with its definition, progress and source offsets. */
  public static final int MAX_JOB_BYTES = 256 << 10;

  /** No job is created once all jobs, finished ones too, have this size (S12). */
  public static final long MAX_TOTAL_BYTES = 32 << 20;

  public static final int MAX_MESSAGE_LENGTH = 2_000;

  /** How many of its last rejected records a stream keeps. */
  public static final int MAX_REJECTED_RECORD_COUNT = 50;

  private Jobs() {}

  public static boolean isFinished(Job job) {
    return job.getState() != Job.State.RUNNING && job.getState() != Job.State.PAUSED;
  }

  /** Returns whether two jobs cannot both exist, because they claim the same name. */
  public static boolean hasNameConflict(Job first, Job second) {
    return !first.getName().isEmpty()
        && first.getName().equals(second.getName())
        && first.getKind().equals(second.getKind())
        && first.getDatabaseId() == second.getDatabaseId()
        && !isFinished(first)
        && !isFinished(second);
  }
}
