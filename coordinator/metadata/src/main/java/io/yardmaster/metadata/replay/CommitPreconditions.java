package io.yardmaster.metadata.replay;

import com.google.errorprone.annotations.FormatMethod;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.CommitRefusal;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.TableNameCheck;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.PartitionVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The conditions under which replay accepts a commit (S4). Changes nothing. */
record CommitPreconditions(MetadataDelta delta) {

  /**
   * Refuses the whole record, which then decides nothing, if the cluster cannot have its fields.
   */
  static void checkFeatureLevel(Commit commit, MetadataImage image) {
    if (commit.getOtherTableIdsCount() > 0) {
      image.requireFeature(Feature.MULTI_TABLE_COMMITS, "A commit of several tables");
      image.requireFinalCutOver("A commit of several tables");
    }
    if (commit.getResolvedNamesCount() > 0 || commit.getPredecessorTxnId() != 0) {
      image.requireFeature(Feature.COMMIT_PRECONDITIONS, "A precondition of a commit");
    }
    if (commit.hasLoggedRows()) {
      image.requireFeature(Feature.SHARED_REDO_LOGS, "A pre-commit in a shared redo log");
    }
    if (commit.getJobUpdatesCount() > 0) {
      image.requireFeature(Feature.JOBS, "A job");
    }
    if (commit.getLabelsList().stream().anyMatch(LoadLabel::hasStreamBatch)) {
      image.requireFeature(Feature.STREAM_JOBS, "A batch of a routine load");
    }
    if (commit.getUnmarkedColumnsCount() > 0) {
      image.requireFeature(Feature.WIDENED_COLUMNS, "A precondition on columns");
    }
    if (hasCompanionFields(commit)) {
      image.requireFeature(Feature.COMPANIONS, "An index");
    }
  }

  private static boolean hasCompanionFields(Commit commit) {
    return commit.getMaintainedCompanionIdsCount() > 0
        || commit.getPartitionsList().stream().anyMatch(Companions::isSegmentWrite);
  }

  List<LabelStatus> findTakenLabels(long databaseId, Commit commit) {
    if (JournaledPrecommits.isSecondPhase(commit)) {
      return new JournaledPrecommitReplay(delta).findDecidedLabels(commit);
    }
    return commit.getLabelsList().stream()
        .filter(label -> !label.hasStreamBatch())
        .flatMap(label -> findTakenLabel(databaseId, label).stream())
        .toList();
  }

  /** A load that has committed, as after a forward without a reply, keeps even a released label. */
  private Optional<LabelStatus> findTakenLabel(long databaseId, LoadLabel label) {
    return delta.toImage().supports(Feature.COMMIT_PRECONDITIONS)
        ? delta.transactionStore.findTakenLabel(databaseId, label)
        : delta
            .transactionStore
            .findLabel(databaseId, label.getLabel())
            .filter(status -> status.getState() != TransactionState.ABORTED);
  }

  Optional<CommitRefusal> findRefusal(Commit commit, List<LabelStatus> takenLabels) {
    if (!takenLabels.isEmpty()) {
      return refuse(AbortCause.LABEL_TAKEN, "label=%s is taken", takenLabels.getFirst().getLabel());
    }
    if (hasDuplicates(commit.getLabelsList(), LoadLabel::getLabel)
        || hasDuplicates(commit.getPartitionsList(), PartitionWrite::getPartitionId)) {
      return refuse(AbortCause.REQUESTED, "the commit lists a label or a partition twice");
    }
    if (commit.getPrecommitTimeoutMillis() > 0 && hasCompanionFields(commit)) {
      return refuse(AbortCause.REQUESTED, "a pre-commit cannot maintain a companion");
    }
    if (!delta.toImage().isIdBlockOpen(commit.getTxnId())) {
      return refuse(
          AbortCause.ID_BLOCK_CLOSED, "the id block of txnId=%d is closed", commit.getTxnId());
    }
    return findInvalidTable(commit)
        .or(() -> findChangedName(commit))
        .or(() -> findUncommittedPredecessor(commit))
        .or(() -> new StreamReplay(delta).findRefusal(commit))
        .or(() -> new WideningReplay(delta).findRefusal(commit))
        .or(() -> findWriteConflict(commit))
        .or(() -> findChangedJob(commit));
  }

  private Optional<CommitRefusal> findInvalidTable(Commit commit) {
    List<Long> tableIds = TransactionTables.listIds(commit);
    for (long tableId : tableIds) {
      if ((tableId != PrecommitRedoLogs.TABLE_ID || tableIds.size() > 1)
          && delta.catalog.findTable(tableId).isEmpty()) {
        return refuse(AbortCause.TARGET_DROPPED, "tableId=%d was dropped", tableId);
      }
    }
    if (tableIds.size() == 1) {
      return Optional.empty();
    }
    if (commit.getPrecommitTimeoutMillis() > 0 || JournaledPrecommits.isSecondPhase(commit)) {
      return refuse(
          AbortCause.REQUESTED, "a two-phase load has tableIds=%s, expected one", tableIds);
    }
    return hasDuplicates(tableIds, tableId -> tableId)
            || tableIds.stream()
                    .map(id -> delta.catalog.getTable(id).databaseId())
                    .distinct()
                    .count()
                > 1
        ? refuse(
            AbortCause.REQUESTED, "tableIds=%s are not distinct tables of one database", tableIds)
        : Optional.empty();
  }

  private Optional<CommitRefusal> findChangedName(Commit commit) {
    return delta.toImage().supports(Feature.COMMIT_PRECONDITIONS)
        ? new TableNameCheck(delta.catalog, delta.cluster.getFormerNames()).findRefusal(commit)
        : Optional.empty();
  }

  private Optional<CommitRefusal> findUncommittedPredecessor(Commit commit) {
    long txnId = commit.getPredecessorTxnId();
    if (txnId == 0) {
      return Optional.empty();
    }
    TransactionState state = delta.transactionStore.getTransaction(txnId).getState();
    return state == TransactionState.COMMITTED || state == TransactionState.VISIBLE
        ? Optional.empty()
        : refuse(
            AbortCause.PREDECESSOR_NOT_COMMITTED,
            "its predecessor txnId=%d has state=%s",
            txnId,
            state);
  }

  /** Tries the updates on a copy, because a refused commit is still an accepted record. */
  private Optional<CommitRefusal> findChangedJob(Commit commit) {
    if (commit.getJobUpdatesCount() == 0) {
      return Optional.empty();
    }
    if (commit.getPrecommitTimeoutMillis() > 0) {
      return refuse(AbortCause.REQUESTED, "a pre-commit cannot update a job");
    }
    JobReplay jobs =
        new JobReplay(
            new MetadataDelta(delta.transactionStore, delta.journalIndex, delta.timeMillis));
    for (JobUpdate update : commit.getJobUpdatesList()) {
      try {
        jobs.applyRunnerUpdate(update);
      } catch (YardmasterException e) {
        AbortCause cause =
            e.getCode() == ErrorCode.CONFLICT || e.getCode() == ErrorCode.OBJECT_NOT_FOUND
                ? AbortCause.JOB_CHANGED
                : AbortCause.REQUESTED;
        return Optional.of(
            new CommitRefusal(cause, String.valueOf(e.getMessage()), List.of(), update.getJobId()));
      }
    }
    return Optional.empty();
  }

  private Optional<CommitRefusal> findWriteConflict(Commit commit) {
    if (JournaledPrecommits.isSecondPhase(commit)) {
      // Conflicts were decided at the pre-commits, which have held other writes off since.
      return findUnwritablePartition(commit)
          .or(() -> findRowCountMismatch(commit))
          .or(() -> findMissingLogEntry(commit));
    }
    if (!JournaledPrecommits.hasCapacity(delta.cluster, commit)) {
      return refuse(
          AbortCause.JOURNALED_ROWS_LIMIT,
          "pre-committed rows would exceed maxTotalBytes=%d",
          JournaledPrecommits.MAX_TOTAL_BYTES);
    }
    return findMissingLoggedRows(commit)
        .or(() -> findReadConflict(commit))
        .or(() -> findUnwritablePartition(commit))
        .or(() -> findUncheckedSum(commit))
        .or(() -> findDeletionConflict(commit));
  }

  private Optional<CommitRefusal> findMissingLoggedRows(Commit commit) {
    if (!commit.hasLoggedRows()) {
      return Optional.empty();
    }
    if (commit.getRows().isEmpty() || commit.getPrecommitTimeoutMillis() <= 0) {
      return refuse(AbortCause.REQUESTED, "only a journaled pre-commit can have logged_rows");
    }
    // A redo log without references ends with the id block of its writer.
    return SharedRedoLogs.areExtentsVisible(delta.toImage(), commit.getLoggedRows())
        ? Optional.empty()
        : refuse(AbortCause.ID_BLOCK_CLOSED, "the redo log with its rows was purged");
  }

  private Optional<CommitRefusal> findRowCountMismatch(Commit commit) {
    return new JournaledPrecommitReplay(delta).hasMatchingRowCounts(commit)
        ? Optional.empty()
        : refuse(AbortCause.REQUESTED, "its row counts differ from those of its pre-commits");
  }

  private Optional<CommitRefusal> findMissingLogEntry(Commit commit) {
    return new CommitLogReplay(delta)
        .findUnloggedPartition(commit)
        .flatMap(
            base ->
                refuse(
                    AbortCause.NO_REPLICA_MAJORITY,
                    "no commit log of partitionId=%d has staged its entries",
                    base.id()));
  }

  private Optional<CommitRefusal> findDeletionConflict(Commit commit) {
    return new KeyDeletionReplay(delta)
        .findConflictingWrite(commit)
        .flatMap(
            write ->
                refuse(
                    AbortCause.READ_CONFLICT,
                    "in partitionId=%d, a deletion conflicts with a concurrent or pre-committed partial update that omits a NOT NULL or time-default column",
                    write.getPartitionId()));
  }

  private Optional<CommitRefusal> findReadConflict(Commit commit) {
    for (PartitionVersion read : commit.getReadVersionsList()) {
      Partition partition = findLivePartition(read.getPartitionId());
      if (partition == null || partition.committedVersion() != read.getVersion()) {
        return refuse(
            AbortCause.READ_CONFLICT,
            "partitionId=%d changed after version=%d was read",
            read.getPartitionId(),
            read.getVersion());
      }
    }
    return Optional.empty();
  }

  private Optional<CommitRefusal> findUncheckedSum(Commit commit) {
    return new SumBoundReplay(delta)
        .findUncheckedWrite(commit)
        .flatMap(
            write ->
                refuse(
                    AbortCause.READ_CONFLICT,
                    "together with a concurrent or pre-committed load, a SUM in partitionId=%d could exceed its type",
                    write.getPartitionId()));
  }

  private Optional<CommitRefusal> findUnwritablePartition(Commit commit) {
    List<Long> tableIds = TransactionTables.listIds(commit);
    StagedAcknowledgments acknowledgments =
        new StagedAcknowledgments(commit.getStaged(), delta.nodes);
    for (PartitionWrite write : commit.getPartitionsList()) {
      Partition partition = findLivePartition(write.getPartitionId());
      if (partition == null && Companions.isSegmentWrite(write) && !isBuild(commit)) {
        continue; // A load outlives DROP INDEX.
      }
      if (delta.catalog.rewrites().hasSuccessor(write.getPartitionId())) {
        return refuse(
            AbortCause.READ_CONFLICT,
            "partitionId=%d was rewritten by ALTER TABLE during the load",
            write.getPartitionId());
      }
      if (partition == null
          || !tableIds.contains(partition.tableId())
          || partition.definition().getCompanionId() != write.getCompanionId()) {
        return refuse(
            AbortCause.TARGET_DROPPED,
            "partitionId=%d was dropped or truncated",
            write.getPartitionId());
      }
      if (!partition.acceptsBuckets(write) || write.getTabletVersionsCount() > 0) {
        return refuse(
            AbortCause.REQUESTED,
            "buckets=%s and tabletVersions=%s are invalid for partitionId=%d",
            write.getBucketsList(),
            write.getTabletVersionsList(),
            partition.id());
      }
      if (partition.created()
          && !commit.getRows().isEmpty()
          && commit.getPrecommitTimeoutMillis() > 0) {
        continue; // The second phase stages the rows.
      }
      TabletLayout layout = partition.layout();
      for (int bucket : partition.listWrittenBuckets(write)) {
        if (!partition.created()
            || !layout.hasMajority(bucket, slot -> acknowledgments.isStaged(layout, slot))) {
          return refuse(
              AbortCause.NO_REPLICA_MAJORITY,
              "fewer than %d voting replicas of tabletId=%d have staged the rows",
              layout.getMajority(bucket),
              layout.getTabletId(bucket));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code commit} adds the data of earlier versions to a companion. */
  private static boolean isBuild(Commit commit) {
    return commit.getPartitionsList().stream().allMatch(Companions::isSegmentWrite);
  }

  private @Nullable Partition findLivePartition(long partitionId) {
    return delta.catalog.recycleBin().containsKey(partitionId)
        ? null
        : delta.partitions.get(partitionId);
  }

  private static <T> boolean hasDuplicates(List<T> items, Function<T, Object> getKey) {
    return items.size() > 1 && items.stream().map(getKey).distinct().count() < items.size();
  }

  @FormatMethod
  private static Optional<CommitRefusal> refuse(
      AbortCause cause, String format, Object... arguments) {
    return Optional.of(new CommitRefusal(cause, format.formatted(arguments)));
  }
}
