package io.yardmaster.adoption.check;

import com.google.common.collect.Maps;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.proto.Job;
import java.util.Map;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** Decides in which state the jobs of a manifest continue. */
final class AdoptedJobs {
  private AdoptedJobs() {}

  /**
   * After a recovery, the tables may have the effects of later steps than the manifest's. So the
   * unfinished jobs of databases and tables are paused, instead of repeating those steps.
   */
  static PSortedMap<Long, Job> adoptJobs(Map<Long, Job> jobs, boolean isRecovery) {
    return TreePMap.from(
        Maps.transformValues(
            jobs,
            job ->
                isRecovery && job.getDatabaseId() != 0 && !Jobs.isFinished(job)
                    ? pauseJob(job)
                    : job));
  }

  private static Job pauseJob(Job job) {
    Job.Builder paused = job.toBuilder();
    if (job.getIsStream()) {
      paused.getStreamStateBuilder().setHasUnconfirmedOffsets(true);
    }
    return paused
        .setState(Job.State.PAUSED)
        .setStep(job.getStep() + 1)
        .setMessage(
            "Recovered from a backup. The tables may already have the rows of later steps, which resuming would repeat")
        .build();
  }
}
