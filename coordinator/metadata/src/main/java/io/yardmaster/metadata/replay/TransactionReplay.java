package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.PartitionWrites;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitPrecommitted;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.proto.Visible;
import io.yardmaster.protocol.PartitionVersion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides commits (S4), aborts (S5) and visibility (S6). */
record TransactionReplay(MetadataDelta delta) {
  private record Rejection(AbortCause cause, String reason) {}

  Outcome commit(Commit commit) {
    new JournaledPrecommitReplay(delta).checkFeatureLevel(commit);
    TransactionStatus previous = delta.transactionStore.getTransaction(commit.getTxnId());
    if (previous.getState() != TransactionState.UNKNOWN) {
      // A retry after a lost reply needs the labels too.
      return toOutcome(
          previous,
          previous.getAbortCause() == AbortCause.LABEL_TAKEN
              ? findTakenLabels(previous.getDatabaseId(), commit)
              : List.of());
    }
    long databaseId =
        delta.catalog.findTable(commit.getTableId()).map(Table::databaseId).orElse(0L);
    TransactionStatus status =
        previous.toBuilder()
            .setDatabaseId(databaseId)
            .setTableId(commit.getTableId())
            .addAllPartitions(commit.getPartitionsList())
            .setFirstLabel(commit.getLabelsCount() == 0 ? "" : commit.getLabels(0).getLabel())
            .build();
    List<LabelStatus> takenLabels = findTakenLabels(databaseId, commit);
    Optional<Rejection> rejection = findRejection(commit, takenLabels);
    if (rejection.isPresent()) {
      return toOutcome(markAborted(status, rejection.get()), takenLabels);
    }
    if (JournaledPrecommitReplay.isSecondPhase(commit)) {
      // The pre-commits keep their labels, and have counted their sums.
      TransactionStatus shared = markCommitted(status, commit.getStaged());
      new JournaledPrecommitReplay(delta).commitPrecommits(commit);
      return toOutcome(shared, List.of());
    }
    new SumBoundReplay(delta).addBounds(commit);
    TransactionStatus accepted =
        commit.getPrecommitTimeoutMillis() > 0
            ? markPrecommitted(status, commit)
            : markCommitted(status, commit.getStaged());
    delta.writeTransactionStore(
        transactionStore ->
            commit.getLabelsList().forEach(label -> transactionStore.putLabel(label, accepted)));
    return toOutcome(accepted, List.of());
  }

  Outcome commitPrecommitted(CommitPrecommitted record) {
    TransactionStatus status = delta.transactionStore.getTransaction(record.getTxnId());
    if (status.getState() == TransactionState.PRECOMMITTED) {
      new JournaledPrecommitReplay(delta).requireNoUnwrittenRows(record.getTxnId());
      status =
          markCommitted(
              status, requireNonNull(delta.transactions.get(record.getTxnId())).getStaged());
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
      status = markAborted(status, new Rejection(AbortCause.REQUESTED, abort.getReason()));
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
    for (PartitionWrite write : transaction.getStatus().getPartitionsList()) {
      Partition partition = delta.partitions.get(write.getPartitionId());
      if (partition != null) {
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
        Partition visible = partition.withNextVersionVisible(write, load);
        delta.putPartition(visible);
        if (PrecommitRedoLogs.isRedoLog(partition)) {
          continue; // No query reads it.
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
    delta.removeTransaction(txnId);
    new PrecommitRedoLogReplay(delta).purgeRedoLog(txnId);
  }

  private List<LabelStatus> findTakenLabels(long databaseId, Commit commit) {
    if (JournaledPrecommitReplay.isSecondPhase(commit)) {
      return new JournaledPrecommitReplay(delta).findDecidedLabels(commit);
    }
    return commit.getLabelsList().stream()
        .flatMap(label -> delta.transactionStore.findLabel(databaseId, label.getLabel()).stream())
        .filter(label -> label.getState() != TransactionState.ABORTED)
        .toList();
  }

  private Optional<Rejection> findRejection(Commit commit, List<LabelStatus> takenLabels) {
    if (!takenLabels.isEmpty()) {
      return refuse(AbortCause.LABEL_TAKEN, "label=%s is taken", takenLabels.getFirst().getLabel());
    }
    if (hasDuplicates(commit.getLabelsList(), LoadLabel::getLabel)
        || hasDuplicates(commit.getPartitionsList(), PartitionWrite::getPartitionId)) {
      return refuse(AbortCause.REQUESTED, "the commit lists a label or a partition twice");
    }
    if (!delta.toImage().isIdBlockOpen(commit.getTxnId())) {
      return refuse(
          AbortCause.ID_BLOCK_CLOSED, "the id block of txnId=%d is closed", commit.getTxnId());
    }
    if (commit.getTableId() != PrecommitRedoLogs.TABLE_ID
        && delta.catalog.findTable(commit.getTableId()).isEmpty()) {
      return refuse(AbortCause.TARGET_DROPPED, "tableId=%d was dropped", commit.getTableId());
    }
    if (JournaledPrecommitReplay.isSecondPhase(commit)) {
      // Conflicts were decided at the pre-commits, which have held other writes off since.
      return findUnwritablePartition(commit).or(() -> findRowCountMismatch(commit));
    }
    if (!JournaledPrecommits.hasCapacity(delta.cluster, commit.getRows())) {
      return refuse(
          AbortCause.JOURNALED_ROWS_LIMIT,
          "pre-committed rows would exceed maxTotalBytes=%d",
          JournaledPrecommits.MAX_TOTAL_BYTES);
    }
    return findReadConflict(commit)
        .or(() -> findUnwritablePartition(commit))
        .or(() -> findUncheckedSum(commit))
        .or(() -> findDeletionConflict(commit));
  }

  private Optional<Rejection> findRowCountMismatch(Commit commit) {
    return new JournaledPrecommitReplay(delta).hasMatchingRowCounts(commit)
        ? Optional.empty()
        : refuse(AbortCause.REQUESTED, "its row counts differ from those of its pre-commits");
  }

  private Optional<Rejection> findDeletionConflict(Commit commit) {
    return new KeyDeletionReplay(delta)
        .findConflictingWrite(commit)
        .flatMap(
            write ->
                refuse(
                    AbortCause.READ_CONFLICT,
                    "in partitionId=%d, a deletion conflicts with a concurrent or pre-committed partial update that omits a NOT NULL or time-default column",
                    write.getPartitionId()));
  }

  private Optional<Rejection> findReadConflict(Commit commit) {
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

  private Optional<Rejection> findUncheckedSum(Commit commit) {
    return new SumBoundReplay(delta)
        .findUncheckedWrite(commit)
        .flatMap(
            write ->
                refuse(
                    AbortCause.READ_CONFLICT,
                    "together with a concurrent or pre-committed load, a SUM in partitionId=%d could exceed its type",
                    write.getPartitionId()));
  }

  private Optional<Rejection> findUnwritablePartition(Commit commit) {
    StagedAcknowledgments acknowledgments =
        new StagedAcknowledgments(commit.getStaged(), delta.nodes);
    for (PartitionWrite write : commit.getPartitionsList()) {
      Partition partition = findLivePartition(write.getPartitionId());
      if (partition == null || partition.tableId() != commit.getTableId()) {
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

  private @Nullable Partition findLivePartition(long partitionId) {
    return delta.catalog.recycleBin().containsKey(partitionId)
        ? null
        : delta.partitions.get(partitionId);
  }

  private TransactionStatus markPrecommitted(TransactionStatus previous, Commit commit) {
    TransactionStatus status = changeState(previous, TransactionState.PRECOMMITTED).build();
    UnfinishedTransaction.Builder transaction =
        UnfinishedTransaction.newBuilder()
            .setStatus(status)
            .setStaged(commit.getStaged())
            .setRows(commit.getRows())
            .setPrecommitTimeoutMillis(commit.getPrecommitTimeoutMillis());
    if (commit.getLabelsCount() > 0 && delta.toImage().supports(Feature.PRECOMMIT_TABLE_NAMES)) {
      LoadLabel label = commit.getLabels(0);
      transaction.setDatabaseName(label.getDatabaseName()).setTableName(label.getTableName());
    }
    putUnfinished(transaction);
    return status;
  }

  private TransactionStatus markCommitted(TransactionStatus previous, StagedReplicas staged) {
    TransactionStatus.Builder builder =
        changeState(previous, TransactionState.COMMITTED).clearPartitions();
    for (PartitionWrite write : previous.getPartitionsList()) {
      Partition partition = delta.partitions.get(write.getPartitionId());
      // A partition can be purged between the two phases.
      if (partition != null) {
        Partition committed = partition.withNextVersionCommitted(write);
        delta.putPartition(committed);
        new RetainedPredicateReplay(delta).addPredicates(write);
        builder.addPartitions(PartitionWrites.assignVersions(write, committed));
      }
    }
    TransactionStatus status = builder.build();
    putUnfinished(UnfinishedTransaction.newBuilder().setStatus(status).setStaged(staged));
    new CatalogReplay(delta).clearLoader(status.getTableId());
    delta.writeTransactionStore(transactionStore -> transactionStore.putDecision(status));
    return status;
  }

  private TransactionStatus markAborted(TransactionStatus previous, Rejection rejection) {
    TransactionStatus status =
        changeState(previous, TransactionState.ABORTED)
            .setAbortCause(rejection.cause())
            .setAbortReason(rejection.reason())
            .build();
    delta.removeTransaction(status.getTxnId());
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

  private static <T> boolean hasDuplicates(List<T> items, Function<T, Object> getKey) {
    return items.size() > 1 && items.stream().map(getKey).distinct().count() < items.size();
  }

  @FormatMethod
  private static Optional<Rejection> refuse(AbortCause cause, String format, Object... arguments) {
    return Optional.of(new Rejection(cause, format.formatted(arguments)));
  }

  private static Outcome toOutcome(TransactionStatus status, List<LabelStatus> takenLabels) {
    return Outcome.newBuilder().setTransaction(status).addAllTakenLabels(takenLabels).build();
  }
}
