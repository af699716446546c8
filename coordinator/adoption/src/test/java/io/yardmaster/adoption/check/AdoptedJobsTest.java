package io.yardmaster.adoption.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.proto.Job;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdoptedJobsTest {
  private static final Job LOAD =
      Job.newBuilder().setId(1).setDatabaseId(5).setStep(3).putSourceOffsets("0", 40).build();
  private static final Job CLUSTER_CHECK = Job.newBuilder().setId(2).setStep(1).build();
  private static final Job CANCELLED_LOAD =
      LOAD.toBuilder().setId(3).setState(Job.State.CANCELLED).build();
  private static final Map<Long, Job> JOBS =
      Map.of(1L, LOAD, 2L, CLUSTER_CHECK, 3L, CANCELLED_LOAD);

  @Test
  void adoptionOfCurrentManifestKeepsJobsRunning() {
    assertThat(AdoptedJobs.adoptJobs(JOBS, /* isRecovery= */ false)).isEqualTo(JOBS);
  }

  @Test
  void recoveryPausesOnlyUnfinishedJobsThatHaveOwner() {
    Map<Long, Job> jobs = AdoptedJobs.adoptJobs(JOBS, /* isRecovery= */ true);

    assertThat(jobs).containsEntry(2L, CLUSTER_CHECK).containsEntry(3L, CANCELLED_LOAD);
    assertThat(jobs.get(1L).getState()).isEqualTo(Job.State.PAUSED);
    assertThat(jobs.get(1L).getSourceOffsetsMap()).isEqualTo(LOAD.getSourceOffsetsMap());
  }
}
