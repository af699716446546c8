package io.yardmaster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.proto.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobPoliciesTest {
  private final List<Job> jobs = new ArrayList<>();

  @Test
  void givesTheJobsOfADeadRunnerToTheLeastLoaded() {
    addRunningJobs("a", "a", "dead", "");

    assertThat(JobPolicies.planAssignments(jobs, List.of("a", "b")))
        .isEqualTo(Map.of(2L, "b", 3L, "b"));
  }

  @Test
  void movesNoJobWhileTheCountsDifferByOne() {
    addRunningJobs("a", "a", "b");
    addJob(Job.newBuilder().setState(Job.State.PAUSED).setRunner("a"));

    assertThat(JobPolicies.planAssignments(jobs, List.of("a", "b"))).isEmpty();
  }

  @Test
  void movesNoJobWithoutALiveCoordinator() {
    addRunningJobs("dead");

    assertThat(JobPolicies.planAssignments(jobs, List.of())).isEmpty();
  }

  @Test
  void expiresTheJobsThatFinishedFirstBeyondTheBytesOfTheirKind() {
    Job.Builder job = Job.newBuilder().setProgress(ByteString.copyFrom(new byte[250_000]));
    addJob(job.setKind("large").setState(Job.State.PAUSED));
    addJob(job.setKind("other").setState(Job.State.FAILED));
    for (long timeMillis = 6; timeMillis > 0; timeMillis--) {
      addJob(job.setKind("large").setUpdateTimeMillis(timeMillis));
    }

    assertThat(JobPolicies.listExpiredJobIds(jobs)).containsExactly(6L, 7L);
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
