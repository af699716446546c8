package io.yardmaster.cluster.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.proto.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobBalancerTest {
  private final List<Job> jobs = new ArrayList<>();

  @Test
  void givesTheJobsOfADeadRunnerToTheLeastLoaded() {
    addRunningJobs("a", "a", "dead", "");

    assertThat(JobBalancer.planAssignments(jobs, List.of("a", "b")))
        .isEqualTo(Map.of(2L, "b", 3L, "b"));
  }

  @Test
  void movesNoJobWhileTheCountsDifferByOne() {
    addRunningJobs("a", "a", "b");
    addJob(Job.newBuilder().setState(Job.State.PAUSED).setRunner("a"));

    assertThat(JobBalancer.planAssignments(jobs, List.of("a", "b"))).isEmpty();
  }

  @Test
  void movesNoJobWithoutALiveCoordinator() {
    addRunningJobs("dead");

    assertThat(JobBalancer.planAssignments(jobs, List.of())).isEmpty();
  }

  private void addRunningJobs(String... runners) {
    for (String runner : runners) {
      addJob(Job.newBuilder().setRunner(runner));
    }
  }

  private void addJob(Job.Builder job) {
    jobs.add(job.setId(jobs.size()).build());
  }
}
