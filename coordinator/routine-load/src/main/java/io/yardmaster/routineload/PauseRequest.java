package io.yardmaster.routineload;

import com.google.common.base.Ascii;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import java.util.Map;

/** Says that a job cannot go on without a user. */
final class PauseRequest extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Map<Integer, Long> expectedOffsets;

  /** The job pauses only at {@code expectedOffsets}, so that an outdated reader cannot pause it. */
  PauseRequest(String reason, Map<Integer, Long> expectedOffsets) {
    super(Ascii.truncate(reason, Jobs.MAX_MESSAGE_LENGTH, "..."));
    this.expectedOffsets = expectedOffsets;
  }

  Command createCommand(Job job) {
    JobUpdate.Builder update =
        JobUpdate.newBuilder()
            .setJobId(job.getId())
            .setExpectedStep(job.getStep())
            .setState(Job.State.PAUSED)
            .setMessage(String.valueOf(getMessage()));
    expectedOffsets.forEach(
        (partition, offset) ->
            update
                .addOffsetsBuilder()
                .setSource(partition.toString())
                .setExpectedOffset(offset)
                .setOffset(offset));
    return Command.newBuilder().setUpdateJob(update).build();
  }
}
