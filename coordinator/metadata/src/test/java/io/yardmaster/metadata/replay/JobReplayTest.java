package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JobReplayTest extends ReplayTestBase {
  private long jobId;

  @BeforeEach
  void createJob() {
    jobId = execute(defineJob("feed")).getObjectId();
  }

  @Test
  void appliesProgressWithCommitExactlyOnce() {
    JobUpdate.Builder update = expectStep(1).setProgress(ByteString.copyFromUtf8("p10"));
    Commit.Builder first = newCommit("first", 1, 2).addJobUpdates(update);
    commit(first);

    assertThat(commit(first).getState()).isEqualTo(TransactionState.COMMITTED);
    TransactionStatus repeated = commit(newCommit("second", 1, 2).addJobUpdates(update));

    assertThat(repeated.getAbortCause()).isEqualTo(AbortCause.JOB_CHANGED);
    assertThat(repeated.getRefusedJobId()).isEqualTo(jobId);
    assertThat(getJob().getStep()).isEqualTo(2);
    assertThat(getJob().getProgress().toStringUtf8()).isEqualTo("p10");
    assertThat(getPartition("p10").committedVersion()).isEqualTo(2);
  }

  @Test
  void refusedCommitLeavesJobUnchanged() {
    Job job = getJob();

    commit(newCommit("no majority", 1).addJobUpdates(expectStep(1).setMessage("changed")));
    commit(
        newCommit("pre-commit", 1, 2)
            .setPrecommitTimeoutMillis(1)
            .addJobUpdates(expectStep(1).setMessage("changed")));
    commit(newCommit("no step", 1, 2).addJobUpdates(expectStep(0).setMessage("changed")));
    commit(
        newCommit("unknown job", 1, 2)
            .addJobUpdates(expectStep(1).setMessage("changed"))
            .addJobUpdates(expectStep(1).setJobId(-1)));

    assertThat(getJob()).isEqualTo(job);
    assertThat(image.unfinishedTransactions()).isEmpty();
  }

  @Test
  void comparesOffsetsOfEachSourceIndependently() {
    assertThat(commitOffset("a", null, 10)).isEqualTo(AbortCause.NOT_ABORTED);
    assertThat(commitOffset("b", null, 0)).isEqualTo(AbortCause.NOT_ABORTED);
    assertThat(commitOffset("a", null, 10)).isEqualTo(AbortCause.JOB_CHANGED);
    assertThat(commitOffset("b", null, 5)).isEqualTo(AbortCause.JOB_CHANGED);
    assertThat(commitOffset("a", 9L, 20)).isEqualTo(AbortCause.JOB_CHANGED);
    assertThat(commitOffset("a", 10L, 20)).isEqualTo(AbortCause.NOT_ABORTED);

    assertThat(getJob().getSourceOffsetsMap()).isEqualTo(Map.of("a", 20L, "b", 0L));
    assertThat(getJob().getStep()).isEqualTo(1);
  }

  @Test
  void pauseStopsRunnerEvenAfterResumption() {
    updateJob(expectStep(0).setState(Job.State.PAUSED));
    assertThat(commit(newCommit("paused", 1, 2).addJobUpdates(expectStep(2))).getAbortReason())
        .contains("state=PAUSED");

    updateJob(expectStep(0).setState(Job.State.RUNNING));

    assertThat(commitOffset("a", null, 10)).isEqualTo(AbortCause.JOB_CHANGED);
  }

  @Test
  void commandAndJobUpdateTakeEffectTogether() {
    Command.Builder rename =
        Command.newBuilder().addJobUpdates(expectStep(1).setState(Job.State.SUCCEEDED));
    rename.getRenamePartitionBuilder().setTableId(tableId).setName("p10").setNewName("p20");
    assertThat(execute(rename).getErrorCode()).isEqualTo("PARTITION_EXISTS");
    assertThat(getJob().getState()).isEqualTo(Job.State.RUNNING);

    rename.getRenamePartitionBuilder().setNewName("old");
    assertThat(execute(rename).getErrorCode()).isEmpty();

    rename.getRenamePartitionBuilder().setName("old").setNewName("older");
    assertThat(execute(rename).getErrorMessage()).contains("state=SUCCEEDED");
    assertThat(getPartition("old")).isNotNull();
  }

  @Test
  void finishedJobIsFinalAndReleasesItsName() {
    assertThat(execute(defineJob("feed")).getErrorCode()).isEqualTo("CONFLICT");
    assertThat(execute(Command.newBuilder().setRemoveJobId(jobId)).getErrorCode())
        .isEqualTo("CONFLICT");

    updateJob(expectStep(1).setState(Job.State.CANCELLED));

    assertThat(updateJob(expectStep(0).setState(Job.State.RUNNING)).getErrorMessage())
        .contains("has finished");
    long nextId = execute(defineJob("feed")).getObjectId();
    execute(Command.newBuilder().setRemoveJobId(jobId));
    assertThat(image.jobs()).containsOnlyKeys(nextId);
  }

  @Test
  void boundsSizeOfOneJobAndOfAll() {
    assertThat(
            updateJob(expectStep(1).setProgress(ByteString.copyFrom(new byte[Jobs.MAX_JOB_BYTES])))
                .getErrorCode())
        .isEqualTo("LIMIT_EXCEEDED");
    Command.Builder large = defineJob("");
    large
        .getCreateJobBuilder()
        .setDefinition(ByteString.copyFrom(new byte[Jobs.MAX_JOB_BYTES / 2]));
    LongStream.range(0, 2 * Jobs.MAX_TOTAL_BYTES / Jobs.MAX_JOB_BYTES).forEach(_ -> execute(large));

    assertThat(execute(large).getErrorCode()).isEqualTo("LIMIT_EXCEEDED");
  }

  @Test
  void jobEndsWithPurgeOfItsOwner() {
    execute(Command.newBuilder().setDropTable(Command.DropTable.newBuilder().setTableId(tableId)));
    assertThat(image.jobs()).containsOnlyKeys(jobId);

    execute(
        Command.newBuilder()
            .setPurgeRecycleBin(
                Command.PurgeRecycleBin.newBuilder()
                    .setKind(RecycledObject.Kind.TABLE)
                    .setId(tableId)));

    assertThat(image.jobs()).isEmpty();
  }

  @Test
  void snapshotAndDigestCoverJobs() {
    commitOffset("a", null, 10);
    MetadataImage restored =
        ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image));
    MetadataImage withoutJobs =
        new MetadataImage(
            image.journalIndex(),
            image.cluster(),
            image.nodes(),
            image.catalog(),
            image.accounts(),
            image.partitions(),
            image.unfinishedTransactions(),
            image.idBlocks());

    assertThat(restored).isEqualTo(image);
    assertThat(ImageEncoder.hashImage(restored))
        .isEqualTo(ImageEncoder.hashImage(image))
        .isNotEqualTo(ImageEncoder.hashImage(withoutJobs));
  }

  private AbortCause commitOffset(String source, Long expectedOffset, long offset) {
    JobUpdate.Builder update = expectStep(1);
    JobUpdate.OffsetUpdate.Builder change =
        update.addOffsetsBuilder().setSource(source).setOffset(offset);
    if (expectedOffset != null) {
      change.setExpectedOffset(expectedOffset);
    }
    return commit(newCommit("", 1, 2).clearLabels().addJobUpdates(update)).getAbortCause();
  }

  private Outcome updateJob(JobUpdate.Builder update) {
    return execute(Command.newBuilder().setUpdateJob(update));
  }

  private JobUpdate.Builder expectStep(long step) {
    return JobUpdate.newBuilder().setJobId(jobId).setExpectedStep(step);
  }

  private Job getJob() {
    return image.jobs().get(jobId);
  }

  private Command.Builder defineJob(String name) {
    return Command.newBuilder()
        .setCreateJob(
            Job.newBuilder()
                .setKind("test")
                .setName(name)
                .setDatabaseId(databaseId)
                .setTableId(tableId));
  }
}
