package io.yardmaster.jobs;

import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.proto.Job;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Which coordinator runs each job, and which finished jobs are kept. Pure functions. */
final class JobPolicies {
  static final int MAX_FINISHED_JOBS_PER_KIND = 100;

  /** Leaves most of {@link Jobs#MAX_TOTAL_BYTES} to unfinished jobs. */
  static final int MAX_FINISHED_BYTES_PER_KIND = 1 << 20;

  private JobPolicies() {}

  /**
   * Returns the new runners, by job id, with which every running job is on one of {@code addresses}
   * and their job counts differ by at most one. It moves as few jobs as possible.
   */
  static Map<Long, String> planAssignments(Collection<Job> jobs, Collection<String> addresses) {
    Map<Long, String> assignments = new TreeMap<>();
    if (addresses.isEmpty()) {
      return assignments;
    }
    Map<String, Deque<Long>> jobIdsByRunner = new TreeMap<>();
    addresses.forEach(address -> jobIdsByRunner.put(address, new ArrayDeque<>()));
    Deque<Long> unassignedJobIds = new ArrayDeque<>();
    for (Job job : jobs) {
      if (job.getState() == Job.State.RUNNING) {
        jobIdsByRunner.getOrDefault(job.getRunner(), unassignedJobIds).add(job.getId());
      }
    }
    Comparator<Map.Entry<String, Deque<Long>>> byJobCount =
        Comparator.comparingInt(runner -> runner.getValue().size());
    while (true) {
      var target = Collections.min(jobIdsByRunner.entrySet(), byJobCount);
      Deque<Long> source = unassignedJobIds;
      if (source.isEmpty()) {
        source = Collections.max(jobIdsByRunner.entrySet(), byJobCount).getValue();
        if (source.size() <= target.getValue().size() + 1) {
          return assignments;
        }
      }
      long jobId = source.removeLast();
      target.getValue().add(jobId);
      assignments.put(jobId, target.getKey());
    }
  }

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
