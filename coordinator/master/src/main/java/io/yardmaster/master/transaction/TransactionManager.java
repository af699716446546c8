package io.yardmaster.master.transaction;

import io.yardmaster.cluster.proto.LoadFenceLease;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.repair.RepairScheduler;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.WrittenTablet;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitPrecommitted;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Journals commits and aborts, and acts on the outcome that replay decided. */
public final class TransactionManager {
  private static final Duration MAX_HOLD_DURATION = Duration.ofSeconds(2);

  private final MasterContext masterContext;
  private final Publisher publisher;
  private final TransactionMonitor monitor;
  private final RepairScheduler repairs;
  private final NodeCommands nodeCommands;
  private final LoadFences fences;
  private final FormerNames formerNames;
  private final CommitBarrier barrier;
  private final PrecommitLimit precommitLimit;
  private final LegacyConflictChecker unjournaledConflicts;
  private final Set<Long> proposedTxnIds = new HashSet<>();
  private final Map<Long, EventLoop.Cancellable> precommitTimers = new HashMap<>();
  private final Map<Long, CommitHold> holdsByTable = new HashMap<>();

  /**
   * The commits and later holds of one table that wait for a read-modify-write commit.
   *
   * @param holderAttemptId the load that ends the hold, or 0 for any commit with read versions
   */
  private record CommitHold(
      long holderAttemptId,
      List<Runnable> heldCommits,
      List<Runnable> laterHolds,
      EventLoop.Cancellable timer) {
    boolean admitsCommit(Commit commit) {
      return holderAttemptId == 0
          ? commit.getReadVersionsCount() > 0
          : commit.getLabelsList().stream()
              .anyMatch(label -> label.getAttemptId() == holderAttemptId);
    }
  }

  public TransactionManager(
      MasterContext masterContext,
      Publisher publisher,
      TransactionMonitor monitor,
      RepairScheduler repairs,
      NodeCommands nodeCommands) {
    this.masterContext = masterContext;
    this.publisher = publisher;
    this.monitor = monitor;
    this.repairs = repairs;
    this.nodeCommands = nodeCommands;
    fences = new LoadFences(masterContext);
    formerNames = new FormerNames(masterContext);
    barrier = new CommitBarrier(masterContext);
    precommitLimit = new PrecommitLimit(masterContext);
    unjournaledConflicts = new LegacyConflictChecker(masterContext);
  }

  /** Takes over the unfinished transactions of earlier masters. */
  public void start() {
    monitor.start();
    masterContext.getImage().unfinishedTransactions().values().stream()
        .map(UnfinishedTransaction::getStatus)
        .sorted(Comparator.comparingLong(TransactionStatus::getJournalIndex))
        .forEach(status -> advanceTransaction(status.getTxnId()));
    abortIncompletePrecommits();
  }

  /**
   * Runs {@code execution} once {@code command} can be checked against all earlier commits. It must
   * run its argument when the command is replayed.
   */
  public void orderCommand(Command command, Consumer<Runnable> execution) {
    if (!CatalogConflicts.needsBarrier(command, masterContext.getImage())) {
      // In flight, it would be missing from the image against which an exclusive command is
      // checked.
      barrier.runShared(() -> execution.accept(() -> {}));
      return;
    }
    barrier.runExclusive(
        release -> {
          Catalog before = masterContext.getImage().catalog();
          execution.accept(
              () -> {
                formerNames.recordCommand(command, before);
                abortIncompletePrecommits();
                release.run();
              });
        });
  }

  private void abortIncompletePrecommits() {
    CatalogConflicts.listRequiredAborts(masterContext.getImage())
        .forEach(abort -> abort(abort, _ -> {}));
  }

  public void commit(Commit commit, Consumer<Outcome> callback) {
    CommitHold hold = holdsByTable.get(commit.getTableId());
    if (hold != null && !hold.admitsCommit(commit)) {
      hold.heldCommits().add(() -> proposeCommit(commit, callback));
      return;
    }
    proposeCommit(commit, callback);
    releaseCommits(commit.getTableId());
  }

  /**
   * Refuses, and leaves the transaction pre-committed, if its versions could not become visible:
   * they would block every later load into its partitions.
   */
  public void commitPrecommitted(CommitPrecommitted record, Consumer<Outcome> callback) {
    UnfinishedTransaction transaction = findPrecommitted(record.getTxnId());
    if (transaction == null) {
      proposeSecondPhase(record, Optional.empty(), callback);
      return;
    }
    monitor.findUnreachableRows(
        transaction,
        unreachable ->
            proposeSecondPhase(
                record,
                unreachable
                    .map(rows -> "no reachable replica holds " + rows)
                    .or(() -> describeDivergence(transaction.getStatus().getPartitionsList()))
                    .or(
                        () ->
                            findReplayDefect(
                                JournalRecord.newBuilder().setCommitPrecommitted(record).build())),
                callback));
  }

  /** Lets a committed transaction become visible without the rowsets that no replica holds. */
  public void discardLostRows(
      long txnId, Runnable onSuccess, Consumer<YardmasterException> onFailure) {
    masterContext.getImage().requireFeature(Feature.DISCARD_LOST_ROWS, "ADMIN DISCARD LOST ROWS");
    TransactionStatus status = masterContext.getTransactionStore().getTransaction(txnId);
    Consumer<String> refuseRequest =
        reason ->
            onFailure.accept(
                new YardmasterException(
                    ErrorCode.INVALID_TRANSACTION_STATE,
                    "Cannot discard rows of txnId=%d: %s".formatted(txnId, reason)));
    if (status.getLostRowsDiscarded()) {
      onSuccess.run();
    } else if (status.getState() != TransactionState.COMMITTED) {
      refuseRequest.accept("state=%s, expected COMMITTED".formatted(status.getState()));
    } else {
      monitor.findDiscardRefusal(
          status,
          rejection -> {
            if (rejection.isEmpty()) {
              masterContext.propose(
                  JournalRecord.newBuilder().setDiscardLostRowsTxnId(txnId), _ -> onSuccess.run());
            } else {
              refuseRequest.accept(rejection.get());
            }
          });
    }
  }

  public void abort(Abort abort, Consumer<Outcome> callback) {
    UnfinishedTransaction unfinished =
        masterContext.getImage().unfinishedTransactions().get(abort.getTxnId());
    List<Long> nodeIds =
        unfinished == null ? abort.getNodeIdsList() : unfinished.getStaged().getNodeIdsList();
    propose(JournalRecord.newBuilder().setAbort(abort), nodeIds, callback);
  }

  /** Calls back with {@code VISIBLE} as soon as that holds, or else at the timeout. */
  public void awaitVisible(long txnId, Duration timeout, Consumer<TransactionState> callback) {
    TransactionStatus status = masterContext.getTransactionStore().getTransaction(txnId);
    TransactionState state = status.getState();
    if (state == TransactionState.VISIBLE) {
      callback.accept(state);
    } else {
      publisher.awaitVisible(
          status.getSharedTxnId() == 0 ? txnId : status.getSharedTxnId(),
          timeout,
          isVisible -> callback.accept(isVisible ? TransactionState.VISIBLE : state));
    }
  }

  /**
   * Holds the table's other commits back, so that a read-modify-write that keeps losing to them can
   * succeed (S4). Calls back once the earlier commits into {@code partitionIds} are visible, or,
   * without any, those into the table.
   */
  public void holdCommits(
      long tableId, long holderAttemptId, Set<Long> partitionIds, Runnable callback) {
    CommitHold hold =
        holdsByTable.computeIfAbsent(
            tableId,
            _ ->
                new CommitHold(
                    holderAttemptId,
                    new ArrayList<>(),
                    new ArrayList<>(),
                    masterContext.schedule(MAX_HOLD_DURATION, () -> releaseCommits(tableId))));
    if (hold.holderAttemptId() != holderAttemptId) {
      hold.laterHolds().add(() -> holdCommits(tableId, holderAttemptId, partitionIds, callback));
      return;
    }
    barrier.awaitEarlierCommits(() -> awaitTableVisible(tableId, partitionIds, callback));
  }

  /** Rejects loads into the lease's partitions. Calls back once earlier ones are journaled. */
  public void fenceLoads(LoadFenceLease lease, Runnable callback) {
    fences.grantLease(lease);
    barrier.awaitEarlierCommits(callback);
  }

  private void awaitTableVisible(long tableId, Set<Long> partitionIds, Runnable callback) {
    masterContext.getImage().unfinishedTransactions().values().stream()
        .map(UnfinishedTransaction::getStatus)
        .filter(
            status ->
                holdsByTable.containsKey(tableId)
                    && status.getTableId() == tableId
                    && status.getState() == TransactionState.COMMITTED)
        .filter(
            status ->
                partitionIds.isEmpty()
                    || status.getPartitionsList().stream()
                        .anyMatch(write -> partitionIds.contains(write.getPartitionId())))
        .findFirst()
        .ifPresentOrElse(
            status ->
                awaitVisible(
                    status.getTxnId(),
                    MAX_HOLD_DURATION,
                    _ -> awaitTableVisible(tableId, partitionIds, callback)),
            callback);
  }

  private void releaseCommits(long tableId) {
    CommitHold hold = holdsByTable.remove(tableId);
    if (hold != null) {
      hold.timer().cancel();
      hold.heldCommits().forEach(Runnable::run);
      hold.laterHolds().forEach(Runnable::run);
    }
  }

  private void proposeCommit(Commit commit, Consumer<Outcome> callback) {
    barrier.runShared(() -> proposeCommitOrAbort(commit, callback));
  }

  private void proposeCommitOrAbort(Commit commit, Consumer<Outcome> callback) {
    MetadataImage image = masterContext.getImage();
    long txnId = commit.getTxnId();
    JournalRecord.Builder record =
        JournalRecord.newBuilder()
            .setCommit(
                createJournaledCommit(unjournaledConflicts.replaceKeysWithResult(commit), image));
    List<Long> nodeIds = commit.getStaged().getNodeIdsList();
    if (proposedTxnIds.contains(txnId) || image.unfinishedTransactions().containsKey(txnId)) {
      // Replay repeats its decision. An abort would undo a pre-commit that it has accepted.
      propose(record, nodeIds, callback);
      return;
    }
    Optional<CommitRejection> rejection = findRejection(commit, record.build());
    if (rejection.isPresent()) {
      abort(
          Abort.newBuilder()
              .setTxnId(txnId)
              .setReason(rejection.get().reason())
              .addAllNodeIds(nodeIds)
              .build(),
          outcome -> callback.accept(rejection.get().describeOutcome(outcome)));
      return;
    }
    proposedTxnIds.add(txnId);
    unjournaledConflicts.addCommit(commit);
    propose(
        record,
        nodeIds,
        outcome -> {
          proposedTxnIds.remove(txnId);
          if (!MasterContext.isAccepted(outcome)) {
            advanceTransaction(txnId);
          }
          callback.accept(outcome);
        });
  }

  private static Commit createJournaledCommit(Commit commit, MetadataImage image) {
    Commit result = CatalogConflicts.removeUnusedNames(commit, image);
    return !result.hasMasterChecks()
        ? result
        : LegacyConflictChecker.applyDescribedWrites(result, image).toBuilder()
            .addAllReadVersions(CatalogConflicts.listUnknownPartitions(commit, image))
            .clearMasterChecks()
            .build();
  }

  /** The last check reserves rowsets. */
  private Optional<CommitRejection> findRejection(Commit commit, JournalRecord record) {
    return CommitRejection.findRepeatedAttempts(commit, masterContext.getTransactionStore())
        .or(() -> unjournaledConflicts.findConflict(commit).map(CommitRejection::ofConflict))
        .or(
            () ->
                describeDivergence(commit.getPartitionsList())
                    .or(
                        () ->
                            CatalogConflicts.findRejectionReason(
                                commit, masterContext.getImage(), formerNames))
                    .or(() -> fences.findRejectionReason(commit))
                    .or(() -> findReplayDefect(record))
                    .or(() -> precommitLimit.tryReserveRowsets(commit))
                    .map(CommitRejection::ofReason));
  }

  /** Returns a reason if the replay of {@code record} would stop every member. */
  private Optional<String> findReplayDefect(JournalRecord record) {
    try {
      var _ = masterContext.previewRecord(record);
      return Optional.empty();
    } catch (YardmasterException e) {
      return Optional.of("its record cannot be replayed: " + e.getMessage());
    }
  }

  /** Ignores {@code refusalReason} if another request has decided the transaction meanwhile. */
  private void proposeSecondPhase(
      CommitPrecommitted record, Optional<String> refusalReason, Consumer<Outcome> callback) {
    UnfinishedTransaction transaction = findPrecommitted(record.getTxnId());
    if (refusalReason.isEmpty() || transaction == null) {
      Runnable proposal =
          () ->
              propose(
                  JournalRecord.newBuilder().setCommitPrecommitted(record), List.of(), callback);
      CommitHold hold =
          transaction == null ? null : holdsByTable.get(transaction.getStatus().getTableId());
      if (hold == null) {
        barrier.runShared(proposal);
      } else {
        hold.heldCommits().add(() -> barrier.runShared(proposal));
      }
      return;
    }
    Outcome rejection =
        Outcome.newBuilder()
            .setErrorCode(ErrorCode.REPLICA_UNAVAILABLE.name())
            .setErrorMessage(
                "Cannot commit txnId=%d, which stays pre-committed: %s"
                    .formatted(record.getTxnId(), refusalReason.get()))
            .build();
    // A deposed master finds no copy either, because it ignores the replies of a later epoch.
    masterContext.confirmLeadership(() -> callback.accept(rejection));
  }

  private @Nullable UnfinishedTransaction findPrecommitted(long txnId) {
    UnfinishedTransaction transaction =
        masterContext.getImage().unfinishedTransactions().get(txnId);
    return transaction != null
            && transaction.getStatus().getState() == TransactionState.PRECOMMITTED
        ? transaction
        : null;
  }

  private Optional<String> describeDivergence(List<PartitionWrite> writes) {
    return writes.stream()
        .map(PartitionWrite::getPartitionId)
        .filter(repairs::isDiverged)
        .findFirst()
        .map(
            "a replica of partitionId=%d has a version that the journal never committed"
                ::formatted);
  }

  private void propose(
      JournalRecord.Builder record, List<Long> writtenNodeIds, Consumer<Outcome> callback) {
    masterContext.propose(
        record,
        outcome -> {
          TransactionStatus status = outcome.getTransaction();
          advanceTransaction(status.getTxnId());
          if (status.getState() == TransactionState.ABORTED) {
            discardRowsets(status, writtenNodeIds);
          }
          callback.accept(outcome);
        });
  }

  /** A commit lists only the nodes that had answered, so the layouts supply the slower ones. */
  private void discardRowsets(TransactionStatus status, List<Long> writtenNodeIds) {
    LongSet nodeIds = new LongOpenHashSet(writtenNodeIds);
    for (WrittenTablet written : WrittenTablet.listTablets(masterContext.getImage(), status)) {
      written.tablet().replicas().forEach(replica -> nodeIds.add(replica.nodeId()));
    }
    nodeIds.forEach(nodeId -> nodeCommands.abortTransactions(nodeId, List.of(status.getTxnId())));
  }

  /** Idempotent. Reads the image, because a later record of the same entry may have applied. */
  private void advanceTransaction(long txnId) {
    UnfinishedTransaction transaction =
        masterContext.getImage().unfinishedTransactions().get(txnId);
    if (transaction != null
        && transaction.getStatus().getState() == TransactionState.PRECOMMITTED) {
      precommitLimit.countRowsets(transaction);
      // The timeout restarts with each master, so that no skewed clock can shorten it.
      Abort expiry = Abort.newBuilder().setTxnId(txnId).setReason("timeout by txn manager").build();
      precommitTimers.computeIfAbsent(
          txnId,
          _ ->
              masterContext.schedule(
                  Duration.ofMillis(transaction.getPrecommitTimeoutMillis()),
                  () -> abort(expiry, _ -> {})));
      return;
    }
    precommitLimit.releaseRowsets(txnId);
    unjournaledConflicts.finishTransaction(txnId, /* isCommitted= */ transaction != null);
    EventLoop.Cancellable timer = precommitTimers.remove(txnId);
    if (timer != null) {
      timer.cancel();
    }
    if (transaction != null) {
      transaction.getPrecommitTxnIdsList().forEach(this::advanceTransaction);
      publisher.publish(transaction.getStatus());
    }
  }
}
