package io.yardmaster.jobs;

import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.proto.Job;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which finished jobs are kept. A pure function. */
final class JobRetention {
  static final int MAX_FINISHED_JOBS_PER_KIND = 100;

  /** Leaves most of {@link Jobs#MAX_TOTAL_BYTES} to unfinished jobs. */
  static final int MAX_FINISHED_BYTES_PER_KIND = 1 << 20;

  private JobRetention() {}

  /** Returns the finished jobs beyond the limits. The last to finish of each kind always stays. */
  static List<Long> listExpiredJobIds(Collection<Job> jobs) {
    List<Job> newestFirst =
        jobs.stream()
            .filter(Jobs::isFinished)
            .sorted(
                Comparator.comparingLong(Job::getUpdateTimeMillis)
                    .thenComparingLong(Job::getId)
                    .reversed())
            .toList();
    Map<String, Integer> countsByKind = new HashMap<>();
    Map<String, Integer> bytesByKind = new HashMap<>();
    List<Long> expiredJobIds = new ArrayList<>();
    for (Job job : newestFirst) {
      int count = countsByKind.merge(job.getKind(), 1, Integer::sum);
      int bytes = bytesByKind.merge(job.getKind(), job.getSerializedSize(), Integer::sum);
      if (count > MAX_FINISHED_JOBS_PER_KIND || bytes > MAX_FINISHED_BYTES_PER_KIND) {
        expiredJobIds.add(job.getId());
      }
    }
    return expiredJobIds;
  }
}
