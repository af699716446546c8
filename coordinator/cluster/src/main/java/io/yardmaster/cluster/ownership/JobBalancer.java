package io.yardmaster.cluster.ownership;

import io.yardmaster.metadata.proto.Job;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/** Spreads jobs by count. Jobs are few and long, so a hash would leave some coordinators idle. */
final class JobBalancer {
  private JobBalancer() {}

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
      if (job.getState() == Job.State.RUNNING && !job.getIsStream()) {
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
}
