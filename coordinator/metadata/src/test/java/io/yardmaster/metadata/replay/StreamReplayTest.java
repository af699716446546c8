package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.StreamBatch;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamReplayTest extends ReplayTestBase {
  private long jobId;

  @BeforeEach
  void createStream() {
    jobId = execute(Command.newBuilder().setCreateJob(defineStream("feed"))).getObjectId();
  }

  @Test
  void appliesConsecutiveBatchesOfOneCommitWithoutStoringLabelsOrStartingStep() {
    TransactionStatus status =
        commitBatches(defineBatch("0", 0, 5), defineBatch("1", 0, 2), defineBatch("0", 5, 9));

    assertThat(status.getState()).isEqualTo(TransactionState.COMMITTED);
    assertThat(status.getFirstLabel()).isEmpty();
    assertThat(getJob().getSourceOffsetsMap()).isEqualTo(Map.of("0", 9L, "1", 2L));
    assertThat(getJob().getStreamState().getRowCount()).isEqualTo(11);
    assertThat(getJob().getStep()).isEqualTo(1);
    assertThat(commitBatches(defineBatch("0", 9, 10)).getState())
        .isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void refusalNamesEveryOutdatedBatchAndChangesNothing() {
    commitBatches(defineBatch("0", 0, 5));
    Job job = getJob();

    TransactionStatus status =
        commitBatches(
            defineBatch("0", 0, 5),
            defineBatch("1", 0, 2),
            defineBatch("1", 0, 2),
            defineBatch("0", 5, 6).setExpectedStep(2),
            defineBatch("unknown", 0, 1),
            defineBatch("0", 5, 5));

    assertThat(status.getAbortCause()).isEqualTo(AbortCause.JOB_CHANGED);
    assertThat(status.getRefusedLabelsList()).containsExactly("b0", "b2", "b3", "b4", "b5");
    assertThat(getJob()).isEqualTo(job);
  }

  @Test
  void concurrentBatchesShareTheErrorLimit() {
    TransactionStatus status =
        commitBatches(
            defineBatch("0", 0, 5).setRejectedRowCount(2).setMaxRejectedRowCount(3),
            defineBatch("1", 0, 5).setRejectedRowCount(2).setMaxRejectedRowCount(3));

    assertThat(status.getRefusedLabelsList()).containsExactly("b1");
  }

  @Test
  void discardOfLostRowsPausesJobAndNamesOffsets() {
    long txnId = commitBatches(defineBatch("0", 0, 5)).getTxnId();

    apply(JournalRecord.newBuilder().setDiscardLostRowsTxnId(txnId));

    assertThat(getJob().getState()).isEqualTo(Job.State.PAUSED);
    assertThat(getJob().getMessage()).contains("partition 0, offsets 0 to 4");
  }

  @Test
  void keepsEpochOfOffsetUntilUserSetsThatOffset() {
    StreamBatch.Builder batch = defineBatch("0", 0, 5);
    batch.getOffsetsBuilder(0).setEpoch(3);
    commitBatches(batch);
    JobUpdate.Builder update = JobUpdate.newBuilder().setJobId(jobId);
    update.addOffsetsBuilder().setSource("0").setExpectedOffset(5).setOffset(5);

    execute(Command.newBuilder().setUpdateJob(update.clone().setState(Job.State.PAUSED)));
    assertThat(getJob().getStreamState().getSourceEpochsMap()).isEqualTo(Map.of("0", 3));
    execute(Command.newBuilder().setUpdateJob(update));
    assertThat(getJob().getStreamState().getSourceEpochsMap()).isEmpty();
  }

  @Test
  void swapMovesStreamOnlyToTableWithoutOne() {
    long stagingId = createTable("staging").getObjectId();
    swapTables(tableId, stagingId);
    assertThat(getJob().getTableId()).isEqualTo(stagingId);

    long otherJobId =
        execute(Command.newBuilder().setCreateJob(defineStream("rebuild"))).getObjectId();
    swapTables(stagingId, tableId);

    assertThat(getJob().getTableId()).isEqualTo(stagingId);
    assertThat(image.jobs().get(otherJobId).getTableId()).isEqualTo(tableId);
  }

  @Test
  void recoveredStreamRunsOnlyAfterItsOffsetsAreConfirmed() {
    Job.Builder recovered = defineStream("recovered").setState(Job.State.PAUSED);
    recovered.getStreamStateBuilder().setHasUnconfirmedOffsets(true);
    jobId = execute(Command.newBuilder().setCreateJob(recovered)).getObjectId();
    JobUpdate.Builder resume = JobUpdate.newBuilder().setJobId(jobId).setState(Job.State.RUNNING);

    execute(Command.newBuilder().setUpdateJob(resume));
    assertThat(getJob().getState()).isEqualTo(Job.State.PAUSED);
    execute(Command.newBuilder().setUpdateJob(resume.setConfirmsOffsets(true)));
    assertThat(getJob().getState()).isEqualTo(Job.State.RUNNING);
  }

  @Test
  void deletesOldVisibleDecisionAndStillRefusesItsRepeatedCommit() {
    Commit.Builder first = defineCommit(defineBatch("0", 0, 5));
    long visibleId = commit(first).getTxnId();
    markVisible(visibleId, image.journalIndex());
    long unfinishedId = commitBatches(defineBatch("0", 5, 6)).getTxnId();
    long retainedCount = StreamReplay.RETAINED_TRANSACTION_COUNT;
    MetadataDelta delta = new MetadataDelta(getTransactionStore(image), image.journalIndex(), 1);
    delta.cluster = delta.cluster.toBuilder().setStreamTransactionCount(retainedCount).build();
    image = delta.toImage();

    commitBatches(defineBatch("0", 6, 7));
    commitBatches(defineBatch("0", 7, 8));
    markVisible(unfinishedId, image.journalIndex());

    assertThat(getTransactionStore(image).getTransaction(visibleId).getState())
        .isEqualTo(TransactionState.UNKNOWN);
    assertThat(getTransactionStore(image).getTransaction(unfinishedId).getState())
        .isEqualTo(TransactionState.VISIBLE);
    assertThat(commit(first).getAbortCause()).isEqualTo(AbortCause.JOB_CHANGED);
  }

  private void swapTables(long replacedId, long replacementId) {
    execute(
        Command.newBuilder()
            .setSwapTables(
                Command.SwapTables.newBuilder()
                    .setTableId(replacedId)
                    .setOtherTableId(replacementId)));
  }

  private Job.Builder defineStream(String name) {
    Table table = image.catalog().getTable(getPartition("p10").tableId());
    return Job.newBuilder()
        .setKind("ROUTINE_LOAD")
        .setName(name)
        .setIsStream(true)
        .setDatabaseId(table.databaseId())
        .setTableId(table.id())
        .putSourceOffsets("0", 0)
        .putSourceOffsets("1", 0);
  }

  private StreamBatch.Builder defineBatch(String source, long startOffset, long endOffset) {
    return StreamBatch.newBuilder()
        .setJobId(jobId)
        .setExpectedStep(1)
        .setRowCount(endOffset - startOffset)
        .addOffsets(
            JobUpdate.OffsetUpdate.newBuilder()
                .setSource(source)
                .setExpectedOffset(startOffset)
                .setOffset(endOffset));
  }

  private TransactionStatus commitBatches(StreamBatch.Builder... batches) {
    return commit(defineCommit(batches));
  }

  private Commit.Builder defineCommit(StreamBatch.Builder... batches) {
    Commit.Builder commit = newCommit("unused", 1, 2).clearLabels();
    for (int index = 0; index < batches.length; index++) {
      commit.addLabelsBuilder().setLabel("b" + index).setStreamBatch(batches[index]);
    }
    return commit;
  }

  private Job getJob() {
    return image.jobs().get(jobId);
  }
}
