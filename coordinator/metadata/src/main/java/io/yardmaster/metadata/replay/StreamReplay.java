package io.yardmaster.metadata.replay;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.CommitRefusal;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.RejectedRecord;
import io.yardmaster.metadata.proto.StreamBatch;
import io.yardmaster.metadata.proto.StreamState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Decides and applies the batches of stream jobs (S15). See journal/routine-load.md. */
record StreamReplay(MetadataDelta delta) {
  /** The decisions of older transactions without labels are deleted. */
  static final long RETAINED_TRANSACTION_COUNT = 1 << 20;

  private record Source(long jobId, String name) {}

  /** Names every batch that is refused. Its time does not depend on the size of the jobs. */
  Optional<CommitRefusal> findRefusal(Commit commit) {
    Map<Source, Long> advancedOffsets = new HashMap<>();
    Map<Long, Long> addedRejectedCounts = new HashMap<>();
    List<String> refusedLabels = new ArrayList<>();
    String reason = "";
    for (LoadLabel label : commit.getLabelsList()) {
      if (!label.hasStreamBatch()) {
        continue;
      }
      if (commit.getPrecommitTimeoutMillis() > 0
          || commit.getJobUpdatesCount() > 0
          || JournaledPrecommits.isSecondPhase(commit)) {
        return Optional.of(
            new CommitRefusal(
                AbortCause.REQUESTED,
                "a batch cannot be part of a two-phase load or a job's step"));
      }
      StreamBatch batch = label.getStreamBatch();
      Optional<String> conflict = findConflict(commit, batch, advancedOffsets, addedRejectedCounts);
      if (conflict.isPresent()) {
        refusedLabels.add(label.getLabel());
        reason = "jobId=%d %s".formatted(batch.getJobId(), conflict.get());
        continue;
      }
      for (JobUpdate.OffsetUpdate update : batch.getOffsetsList()) {
        advancedOffsets.put(new Source(batch.getJobId(), update.getSource()), update.getOffset());
      }
      addedRejectedCounts.merge(batch.getJobId(), batch.getRejectedRowCount(), Long::sum);
    }
    return refusedLabels.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new CommitRefusal(AbortCause.JOB_CHANGED, reason, refusedLabels, /* jobId= */ 0));
  }

  /** Requires that {@link #findRefusal} has found nothing, and the transaction is committed. */
  void applyBatches(Commit commit) {
    Map<Long, Job.Builder> jobsById = new TreeMap<>();
    List<StreamBatch> ranges = new ArrayList<>();
    for (LoadLabel label : commit.getLabelsList()) {
      if (label.hasStreamBatch()) {
        StreamBatch batch = label.getStreamBatch();
        applyBatch(
            batch,
            jobsById.computeIfAbsent(
                batch.getJobId(), id -> requireNonNull(delta.jobs.get(id)).toBuilder()));
        ranges.add(
            StreamBatch.newBuilder()
                .setJobId(batch.getJobId())
                .addAllOffsets(batch.getOffsetsList())
                .build());
      }
    }
    if (ranges.isEmpty()) {
      return;
    }
    jobsById.values().forEach(this::putJob);
    long txnId = commit.getTxnId();
    delta.putTransaction(
        requireNonNull(delta.transactions.get(txnId)).toBuilder()
            .addAllStreamBatches(ranges)
            .build());
    if (ranges.size() == commit.getLabelsCount()) {
      long number = delta.cluster.getStreamTransactionCount();
      delta.cluster = delta.cluster.toBuilder().setStreamTransactionCount(number + 1).build();
      delta.writeTransactionStore(
          store -> store.rotateStreamTransactions(number, txnId, RETAINED_TRANSACTION_COUNT));
    }
  }

  /** Applies the fields of a command's {@code update} that only a stream has. */
  static void applyUpdate(JobUpdate update, Job.Builder job) {
    StreamState.Builder state = job.getStreamStateBuilder();
    if (!update.hasState()) {
      // A user has chosen these offsets in today's log. A pause only compares its offsets.
      update.getOffsetsList().forEach(offset -> state.removeSourceEpochs(offset.getSource()));
    }
    if (update.getConfirmsOffsets()) {
      state.clearHasUnconfirmedOffsets();
    }
    if (update.getStartsWindow()) {
      startWindow(state);
    }
    if (job.getState() == Job.State.RUNNING && state.getHasUnconfirmedOffsets()) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "Job '%s' was recovered from a backup, and its table may have rows beyond its offsets. First set the offsets of all its partitions with ALTER ROUTINE LOAD"
              .formatted(job.getName()));
    }
  }

  /**
   * Moves the streams of the replaced table to its replacement, unless that has one of its own. Its
   * rows then end at the offsets of that stream, so other offsets would repeat or skip records.
   */
  void followSwap(Command.SwapTables command) {
    if (listUnfinishedStreams(command.getOtherTableId()).isEmpty()) {
      for (Job job : listUnfinishedStreams(command.getTableId())) {
        putJob(job.toBuilder().setTableId(command.getOtherTableId()).setStep(job.getStep() + 1));
      }
    }
  }

  private List<Job> listUnfinishedStreams(long tableId) {
    return delta.jobs.values().stream()
        .filter(job -> job.getIsStream() && job.getTableId() == tableId && !Jobs.isFinished(job))
        .toList();
  }

  /** Pauses the streams whose rows an operator has given up, and names their offsets. */
  void pauseAfterDiscard(UnfinishedTransaction transaction) {
    for (StreamBatch batch : transaction.getStreamBatchesList()) {
      Job job = delta.jobs.get(batch.getJobId());
      if (job == null || Jobs.isFinished(job)) {
        continue;
      }
      String ranges =
          batch.getOffsetsList().stream()
              .map(
                  update ->
                      " partition %s, offsets %d to %d;"
                          .formatted(
                              update.getSource(),
                              update.getExpectedOffset(),
                              update.getOffset() - 1))
              .collect(Collectors.joining());
      String prefix = "ADMIN DISCARD LOST ROWS gave up rows of";
      String message = (job.getMessage().startsWith(prefix) ? job.getMessage() : prefix) + ranges;
      putJob(
          job.toBuilder()
              .setState(Job.State.PAUSED)
              .setStep(job.getStep() + 1)
              .setMessage(Ascii.truncate(message, Jobs.MAX_MESSAGE_LENGTH, "...")));
    }
  }

  private Optional<String> findConflict(
      Commit commit,
      StreamBatch batch,
      Map<Source, Long> advancedOffsets,
      Map<Long, Long> addedRejectedCounts) {
    Job job = delta.jobs.get(batch.getJobId());
    if (job == null || !job.getIsStream() || job.getTableId() != commit.getTableId()) {
      return Optional.of("is no stream of tableId=" + commit.getTableId());
    }
    if (job.getState() != Job.State.RUNNING || job.getStep() != batch.getExpectedStep()) {
      return Optional.of(
          "has state=%s and step=%d, expected RUNNING and %d"
              .formatted(job.getState(), job.getStep(), batch.getExpectedStep()));
    }
    if (batch.getOffsetsCount() == 0) {
      return Optional.of("has a batch without offsets");
    }
    for (JobUpdate.OffsetUpdate update : batch.getOffsetsList()) {
      long offset =
          advancedOffsets.getOrDefault(
              new Source(job.getId(), update.getSource()),
              job.getSourceOffsetsOrDefault(update.getSource(), -1));
      if (offset < 0 || offset != update.getExpectedOffset() || update.getOffset() <= offset) {
        return Optional.of(
            "has offset=%d in source='%s', and its batch goes from %d to %d"
                .formatted(
                    offset, update.getSource(), update.getExpectedOffset(), update.getOffset()));
      }
    }
    long rejectedCount =
        job.getStreamState().getRejectedRowCount()
            + addedRejectedCounts.getOrDefault(job.getId(), 0L)
            + batch.getRejectedRowCount();
    return batch.getRejectedRowCount() > 0 && rejectedCount > batch.getMaxRejectedRowCount()
        ? Optional.of(
            "would have rejectedRowCount=%d, above %d"
                .formatted(rejectedCount, batch.getMaxRejectedRowCount()))
        : Optional.empty();
  }

  private void applyBatch(StreamBatch batch, Job.Builder job) {
    StreamState.Builder state = job.getStreamStateBuilder();
    for (JobUpdate.OffsetUpdate next : batch.getOffsetsList()) {
      job.putSourceOffsets(next.getSource(), next.getOffset());
      if (next.hasEpoch()) {
        state.putSourceEpochs(next.getSource(), next.getEpoch());
      } else {
        state.removeSourceEpochs(next.getSource());
      }
    }
    if (batch.getStartsWindow()) {
      startWindow(state);
    }
    state
        .setBatchCount(state.getBatchCount() + 1)
        .setByteCount(state.getByteCount() + batch.getByteCount())
        .setRowCount(state.getRowCount() + batch.getRowCount())
        .setRejectedRowCount(state.getRejectedRowCount() + batch.getRejectedRowCount())
        .setUnselectedRowCount(state.getUnselectedRowCount() + batch.getUnselectedRowCount());
    for (RejectedRecord record : batch.getRejectedRecordsList()) {
      state.addRejectedRecords(record.toBuilder().setTimeMillis(delta.timeMillis));
      if (state.getRejectedRecordsCount() > Jobs.MAX_REJECTED_RECORD_COUNT) {
        state.removeRejectedRecords(0);
      }
    }
  }

  private static void startWindow(StreamState.Builder state) {
    state
        .setWindowStartRowCount(state.getRowCount())
        .setWindowStartRejectedRowCount(state.getRejectedRowCount());
  }

  private void putJob(Job.Builder job) {
    delta.jobs = delta.jobs.plus(job.getId(), job.setUpdateTimeMillis(delta.timeMillis).build());
  }
}
