package io.yardmaster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.proto.Job;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobRetentionTest {
  private final List<Job> jobs = new ArrayList<>();

  @Test
  void expiresTheJobsThatFinishedFirstBeyondTheBytesOfTheirKind() {
    Job.Builder job = Job.newBuilder().setProgress(ByteString.copyFrom(new byte[250_000]));
    addJob(job.setKind("large").setState(Job.State.PAUSED));
    addJob(job.setKind("other").setState(Job.State.FAILED));
    for (long timeMillis = 6; timeMillis > 0; timeMillis--) {
      addJob(job.setKind("large").setUpdateTimeMillis(timeMillis));
    }

    assertThat(JobRetention.listExpiredJobIds(jobs)).containsExactly(6L, 7L);
  }

  private void addJob(Job.Builder job) {
    jobs.add(job.setId(jobs.size()).build());
  }
}
