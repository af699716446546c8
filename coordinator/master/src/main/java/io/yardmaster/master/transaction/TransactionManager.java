package io.yardmaster.master.transaction;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.context.CommitGate;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.WrittenTablet;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitPrecommitted;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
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

  private final MasterContext masterContext;
  private final Publisher publisher;
  private final TransactionMonitor monitor;
  private final NodeCommands nodeCommands;
  private final CommitGate gate;
  private final CommitAdmission admission;
  private final Set<Long> proposedTxnIds = new HashSet<>();
  private final Map<Long, EventLoop.Cancellable> precommitTimers = new HashMap<>();

  public TransactionManager(
      MasterContext masterContext,
      Publisher publisher,
      TransactionMonitor monitor,
      CommitAdmission admission,
      NodeCommands nodeCommands) {
    this.masterContext = masterContext;
    this.publisher = publisher;
    this.monitor = monitor;
    this.nodeCommands = nodeCommands;
    gate = masterContext.getCommitGate();
    this.admission = admission;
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
    if (!CatalogConflicts.conflictsWithCommits(command)) {
      // In flight, it would be missing from the image against which a conflicting command is
      // checked.
      gate.submitCommand(() -> execution.accept(() -> {}));
      return;
    }
    gate.acquireHold(
        new CommitGate.HoldRequest(
            CommitGate.Reason.CATALOG_CHANGE,
            CatalogConflicts.getHoldScope(command, masterContext.getImage()),
            /* lease= */ null),
        hold ->
            gate.awaitPassedRecords(
                () -> {
                  Catalog before = masterContext.getImage().catalog();
                  execution.accept(
                      () -> {
                        admission.recordFormerNames(command, before);
                        abortIncompletePrecommits();
                        hold.release();
                      });
                }));
  }

  private void abortIncompletePrecommits() {
    CatalogConflicts.listRequiredAborts(masterContext.getImage())
        .forEach(abort -> abort(abort, _ -> {}));
  }

  public void commit(Commit commit, Consumer<Outcome> callback) {
    gate.submitCommit(commit, () -> proposeCommitOrAbort(commit, callback));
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
                    .or(() -> admission.findSecondPhaseRefusal(transaction, record)),
                callback));
  }

  /** Lets a committed transaction become visible without the rowsets that no replica holds. */
  public void discardLostRows(
      long txnId, Runnable onSuccess, Consumer<YardmasterException> onFailure) {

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

  private void proposeCommitOrAbort(Commit commit, Consumer<Outcome> callback) {
    MetadataImage image = masterContext.getImage();
    long txnId = commit.getTxnId();
    JournalRecord.Builder record =
        JournalRecord.newBuilder().setCommit(admission.toJournaledCommit(commit));
    List<Long> nodeIds = commit.getStaged().getNodeIdsList();
    if (proposedTxnIds.contains(txnId) || image.unfinishedTransactions().containsKey(txnId)) {
      // Replay repeats its decision. An abort would undo a pre-commit that it has accepted.
      propose(record, nodeIds, callback);
      return;
    }
    Optional<CommitRejection> rejection = admission.tryAdmitCommit(commit, record.build());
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

  /** Ignores {@code refusalReason} if another request has decided the transaction meanwhile. */
  private void proposeSecondPhase(
      CommitPrecommitted record, Optional<String> refusalReason, Consumer<Outcome> callback) {
    UnfinishedTransaction transaction = findPrecommitted(record.getTxnId());
    if (refusalReason.isEmpty() || transaction == null) {
      Runnable proposal =
          () ->
              propose(
                  JournalRecord.newBuilder().setCommitPrecommitted(record), List.of(), callback);
      // A transaction that is no longer pre-committed only has its outcome repeated.
      gate.submitSecondPhase(
          transaction == null ? CommitGate.ALL_TABLES : transaction.getStatus().getTableId(),
          proposal);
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
    admission.updateTransaction(txnId);
    UnfinishedTransaction transaction =
        masterContext.getImage().unfinishedTransactions().get(txnId);
    if (transaction != null
        && transaction.getStatus().getState() == TransactionState.PRECOMMITTED) {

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
