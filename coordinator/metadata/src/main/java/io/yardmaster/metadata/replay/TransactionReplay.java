package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;
import static java.util.Objects.requireNonNull;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.CommitRefusal;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.PartitionWrites;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.WriteSummary;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitPrecommitted;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.ResolvedName;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.proto.Visible;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** Decides commits (S4), aborts (S5) and visibility (S6). */
record TransactionReplay(MetadataDelta delta) {

  Outcome commit(Commit commit) {
    new JournaledPrecommitReplay(delta).checkFeatureLevel(commit);
    CommitPreconditions.checkFeatureLevel(commit, delta.toImage());
    CommitPreconditions preconditions = new CommitPreconditions(delta);
    TransactionStatus previous = delta.transactionStore.getTransaction(commit.getTxnId());
    if (previous.getState() != TransactionState.UNKNOWN) {
      // A retry after a lost reply needs the labels too.
      return toOutcome(
          previous,
          previous.getAbortCause() == AbortCause.LABEL_TAKEN
              ? preconditions.findTakenLabels(previous.getDatabaseId(), commit)
              : List.of());
    }
    long databaseId =
        delta.catalog.findTable(commit.getTableId()).map(Table::databaseId).orElse(0L);
    List<LoadLabel> storedLabels =
        commit.getLabelsList().stream().filter(label -> !label.hasStreamBatch()).toList();
    TransactionStatus status =
        previous.toBuilder()
            .setDatabaseId(databaseId)
            .setTableId(commit.getTableId())
            .addAllOtherTableIds(commit.getOtherTableIdsList())
            .addAllPartitions(commit.getPartitionsList())
            .setFirstLabel(storedLabels.isEmpty() ? "" : storedLabels.getFirst().getLabel())
            .build();
    List<LabelStatus> takenLabels = preconditions.findTakenLabels(databaseId, commit);
    Optional<CommitRefusal> refusal = preconditions.findRefusal(commit, takenLabels);
    if (refusal.isPresent()) {
      return toOutcome(markAborted(status, refusal.get()), takenLabels);
    }
    commit.getJobUpdatesList().forEach(new JobReplay(delta)::applyRunnerUpdate);
    if (JournaledPrecommits.isSecondPhase(commit)) {
      // The pre-commits keep their labels, and have counted their sums.
      TransactionStatus shared =
          markCommitted(status, commit.getStaged(), commit.getMaintainedCompanionIdsList());
      new JournaledPrecommitReplay(delta).commitPrecommits(commit);
      return toOutcome(shared, List.of());
    }
    new SumBoundReplay(delta).addBounds(commit);
    recordLoadStart(commit);
    new CopyReplay(delta).recordCommit(commit);
    TransactionStatus accepted =
        commit.getPrecommitTimeoutMillis() > 0
            ? markPrecommitted(status, commit)
            : markCommitted(status, commit.getStaged(), commit.getMaintainedCompanionIdsList());
    delta.writeTransactionStore(
        transactionStore ->
            storedLabels.forEach(label -> transactionStore.putLabel(label, accepted)));
    new StreamReplay(delta).applyBatches(commit);
    return toOutcome(accepted, List.of());
  }

  Outcome commitPrecommitted(CommitPrecommitted record) {
    TransactionStatus status = delta.transactionStore.getTransaction(record.getTxnId());
    if (status.getState() == TransactionState.PRECOMMITTED) {
      new JournaledPrecommitReplay(delta).requireNoUnwrittenRows(record.getTxnId());
      status =
          markCommitted(
              status,
              requireNonNull(delta.transactions.get(record.getTxnId())).getStaged(),
              /* maintainedCompanionIds= */ List.of());
      new SumBoundReplay(delta).commitPrecommitted(status);
    }
    return toOutcome(status, List.of());
  }

  Outcome abort(Abort abort) {
    TransactionStatus status = delta.transactionStore.getTransaction(abort.getTxnId());
    // An operator may abort a transaction that the coordinator before an adoption left staged.
    boolean precedesJournal = abort.getTxnId() < delta.cluster.getFirstTxnId();
    boolean isUndecided =
        status.getState() == TransactionState.PRECOMMITTED
            || (status.getState() == TransactionState.UNKNOWN
                && (precedesJournal || delta.toImage().isIdBlockOpen(abort.getTxnId())));
    if (isUndecided) {
      status = markAborted(status, new CommitRefusal(AbortCause.REQUESTED, abort.getReason()));
    }
    return toOutcome(status, List.of());
  }

  /** Has no effect unless the transaction is committed and not yet visible. */
  void discardLostRows(long txnId) {
    delta.toImage().requireFeature(Feature.DISCARD_LOST_ROWS, "ADMIN DISCARD LOST ROWS");
    UnfinishedTransaction transaction = delta.transactions.get(txnId);
    if (transaction != null && transaction.getStatus().getState() == TransactionState.COMMITTED) {
      TransactionStatus status =
          transaction.getStatus().toBuilder().setLostRowsDiscarded(true).build();
      putUnfinished(transaction.toBuilder().setStatus(status));
      new CompanionReplay(delta).recordDiscard(status);
      new CommitLogReplay(delta).recordDiscard(status);
      new RewriteReplay(delta).recordDiscard(status);
      new StreamReplay(delta).pauseAfterDiscard(transaction);
      delta.writeTransactionStore(transactionStore -> transactionStore.putDecision(status));
    }
  }

  void markVisible(Visible record) {
    long txnId = record.getTxnId();
    UnfinishedTransaction transaction =
        delta.transactions.getOrDefault(txnId, UnfinishedTransaction.getDefaultInstance());
    require(
        transaction.getStatus().getState() == TransactionState.COMMITTED,
        ErrorCode.INVALID_TRANSACTION_STATE,
        "txnId=%d does not await visibility",
        txnId);
    require(
        delta.cluster.getLastRegistrationIndex() <= record.getObservedJournalIndex(),
        ErrorCode.CONFLICT,
        "A node registered after the evidence for txnId=%d",
        txnId);
    if (record.getSegmentsOnly()) {
      delta.toImage().requireFeature(Feature.COMPANIONS, "An index");
    }
    for (PartitionWrite write : transaction.getStatus().getPartitionsList()) {
      Partition partition = delta.partitions.get(write.getPartitionId());
      if (partition != null && (Companions.isSegmentWrite(write) || !record.getSegmentsOnly())) {
        require(
            partition.visibleVersion() + 1 == write.getVersion(),
            ErrorCode.CONFLICT,
            "txnId=%d has version=%d, but visibleVersion=%d",
            txnId,
            write.getVersion(),
            partition.visibleVersion());
        require(
            partition.layout().getJournalIndex() <= record.getObservedJournalIndex(),
            ErrorCode.CONFLICT,
            "The replicas of partitionId=%d changed after the evidence for txnId=%d",
            partition.id(),
            txnId);
        PartitionStatistics load = PartitionStatistics.ofRowCount(write.getRowCount());
        if (delta.toImage().supports(Feature.PARTITION_STATISTICS)) {
          load = load.withUpdateTime(delta.timeMillis);
        }
        Partition visible =
            new PartitionReplay(delta)
                .recordVisibleLoad(partition.withNextVersionVisible(write, load));
        delta.putPartition(visible);
        if (PrecommitRedoLogs.isRedoLog(partition)
            || Companions.isSegment(partition)
            || Rewrites.isTarget(partition)) {
          continue; // No cached result depends on it.
        }
        delta.versionChanges.add(
            new VersionChange(
                partition,
                visible,
                txnId,
                write.getRowCount(),
                transaction.getStatus().getLostRowsDiscarded(),
                Duration.ofMillis(delta.timeMillis - transaction.getStatus().getTimeMillis())));
        new KeyDeletionReplay(delta).markVisible(write);
      }
    }
    if (record.getSegmentsOnly()) {
      putUnfinished(
          transaction.toBuilder()
              .setStatus(Companions.removeSegmentWrites(transaction.getStatus())));
      return;
    }
    delta.removeTransaction(txnId);
    new PrecommitRedoLogReplay(delta).purgeRedoLog(txnId);
  }

  /** A statement that copies rows reads them at the index at which it resolves the table's name. */
  private void recordLoadStart(Commit commit) {
    if (!delta.toImage().supports(Feature.LOAD_INDEXES)) {
      return;
    }
    long startIndex =
        LongStream.concat(
                commit.getLabelsList().stream().mapToLong(LoadLabel::getResolutionIndex),
                commit.getResolvedNamesList().stream().mapToLong(ResolvedName::getResolutionIndex))
            .filter(index -> index > 0)
            .reduce(delta.journalIndex, Math::min);
    for (PartitionWrite write : commit.getPartitionsList()) {
      if (Companions.isSegmentWrite(write)) {
        continue;
      }
      Partition partition = delta.getPartition(write.getPartitionId());
      WriteSummary writes = partition.writes();
      if (startIndex < writes.firstLoadIndex()
          || (writes.firstLoadIndex() == 0
              && partition.committedVersion() == Partition.INITIAL_VERSION)) {
        delta.putPartition(
            partition.withWrites(writes.withLoadIndexes(startIndex, writes.lastLoadIndex())));
      }
    }
  }

  private TransactionStatus markPrecommitted(TransactionStatus previous, Commit commit) {
    TransactionStatus status = changeState(previous, TransactionState.PRECOMMITTED).build();
    UnfinishedTransaction.Builder transaction =
        UnfinishedTransaction.newBuilder()
            .setStatus(status)
            .setStaged(commit.getStaged())
            .setRows(commit.getRows())
            .addAllUnmarkedColumns(commit.getUnmarkedColumnsList())
            .setPrecommitTimeoutMillis(commit.getPrecommitTimeoutMillis());
    if (commit.hasLoggedRows()) {
      transaction.setLoggedRows(commit.getLoggedRows());
    }
    if (commit.getLabelsCount() > 0 && delta.toImage().supports(Feature.PRECOMMIT_TABLE_NAMES)) {
      LoadLabel label = commit.getLabels(0);
      transaction.setDatabaseName(label.getDatabaseName()).setTableName(label.getTableName());
    }
    putUnfinished(transaction);
    return status;
  }

  private TransactionStatus markCommitted(
      TransactionStatus previous, StagedReplicas staged, List<Long> maintainedCompanionIds) {
    TransactionStatus.Builder builder =
        changeState(previous, TransactionState.COMMITTED).clearPartitions();
    for (PartitionWrite write : previous.getPartitionsList()) {
      Partition partition = delta.partitions.get(write.getPartitionId());
      // A partition can be purged between the two phases.
      if (partition != null) {
        Partition committed = partition.withNextVersionCommitted(write);
        delta.putPartition(committed);
        new RetainedPredicateReplay(delta).addPredicates(write);
        PartitionWrite assigned = PartitionWrites.assignVersions(write, committed);
        builder.addPartitions(
            previous.getOtherTableIdsCount() == 0
                ? assigned
                : assigned.toBuilder().setTableId(partition.tableId()).build());
      }
    }
    TransactionStatus status = builder.build();
    putUnfinished(UnfinishedTransaction.newBuilder().setStatus(status).setStaged(staged));
    TransactionTables.listIds(status).forEach(new CatalogReplay(delta)::clearLoader);
    new CompanionReplay(delta).recordCommit(previous, maintainedCompanionIds);
    delta.writeTransactionStore(transactionStore -> transactionStore.putDecision(status));
    return status;
  }

  private TransactionStatus markAborted(TransactionStatus previous, CommitRefusal refusal) {
    TransactionStatus.Builder builder = changeState(previous, TransactionState.ABORTED);
    refusal.describeAbort(builder);
    TransactionStatus status = builder.build();
    new PrecommitRedoLogReplay(delta).removeTransaction(status.getTxnId());
    new PrecommitRedoLogReplay(delta).purgeRedoLog(status.getTxnId());
    delta.writeTransactionStore(transactionStore -> transactionStore.putDecision(status));
    return status;
  }

  private TransactionStatus.Builder changeState(TransactionStatus status, TransactionState state) {
    return status.toBuilder()
        .setState(state)
        .setTimeMillis(delta.timeMillis)
        .setJournalIndex(delta.journalIndex);
  }

  private void putUnfinished(UnfinishedTransaction.Builder transaction) {
    delta.putTransaction(transaction.build());
  }

  private static Outcome toOutcome(TransactionStatus status, List<LabelStatus> takenLabels) {
    return Outcome.newBuilder().setTransaction(status).addAllTakenLabels(takenLabels).build();
  }
}
