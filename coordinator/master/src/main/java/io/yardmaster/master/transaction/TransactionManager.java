package io.yardmaster.master.transaction;

import io.yardmaster.common.EventLoop;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.repair.RepairScheduler;
import io.yardmaster.master.term.Term;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitPrecommitted;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.ReplicasCreated;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Journals commits and aborts, and acts on the outcome that replay decided. */
public final class TransactionManager {
  private static final Duration MAX_HOLD_DURATION = Duration.ofSeconds(2);

  private final Term term;
  private final Publisher publisher;
  private final RepairScheduler repairs;
  private final NodeCommands nodeCommands;
  private final Map<Long, EventLoop.Cancellable> precommitTimers = new HashMap<>();
  private final Map<Long, CommitHold> holdsByTable = new HashMap<>();

  /** The commits of one table that wait for a read-modify-write commit. */
  private record CommitHold(List<Runnable> heldCommits, EventLoop.Cancellable timer) {}

  public TransactionManager(
      Term term, Publisher publisher, RepairScheduler repairs, NodeCommands nodeCommands) {
    this.term = term;
    this.publisher = publisher;
    this.repairs = repairs;
    this.nodeCommands = nodeCommands;
  }

  /** Takes over the unfinished transactions of earlier masters. */
  public void start() {
    term.getImage().unfinishedTransactions().values().stream()
        .map(UnfinishedTransaction::getStatus)
        .sorted(Comparator.comparingLong(TransactionStatus::getJournalIndex))
        .forEach(status -> advanceTransaction(status.getTxnId()));
  }

  public void commit(Commit commit, Consumer<Outcome> callback) {
    CommitHold hold = holdsByTable.get(commit.getTableId());
    if (hold != null && commit.getReadVersionsCount() == 0) {
      hold.heldCommits().add(() -> proposeCommit(commit, callback));
      return;
    }
    proposeCommit(commit, callback);
    releaseCommits(commit.getTableId());
  }

  public void commitPrecommitted(CommitPrecommitted record, Consumer<Outcome> callback) {
    propose(JournalRecord.newBuilder().setCommitPrecommitted(record), List.of(), callback);
  }

  public void abort(Abort abort, Consumer<Outcome> callback) {
    UnfinishedTransaction unfinished =
        term.getImage().unfinishedTransactions().get(abort.getTxnId());
    List<Long> nodeIds =
        unfinished == null ? abort.getNodeIdsList() : unfinished.getStaged().getNodeIdsList();
    propose(JournalRecord.newBuilder().setAbort(abort), nodeIds, callback);
  }

  /** Calls back with {@code VISIBLE} as soon as that holds, or else at the timeout. */
  public void awaitVisible(long txnId, Duration timeout, Consumer<TransactionState> callback) {
    TransactionState state = term.getHistory().getTransaction(txnId).getState();
    if (state == TransactionState.VISIBLE) {
      callback.accept(state);
    } else {
      publisher.awaitVisible(
          txnId,
          timeout,
          isVisible -> callback.accept(isVisible ? TransactionState.VISIBLE : state));
    }
  }

  /**
   * Holds the table's other commits back, so that a read-modify-write that keeps losing to them can
   * succeed (S4). Calls back once the table's earlier commits are visible.
   */
  public void holdCommits(long tableId, Runnable callback) {
    holdsByTable.computeIfAbsent(
        tableId,
        _ ->
            new CommitHold(
                new ArrayList<>(),
                term.schedule(MAX_HOLD_DURATION, () -> releaseCommits(tableId))));
    // A record without effect follows the commits that are still in flight.
    term.propose(
        JournalRecord.newBuilder().setReplicasCreated(ReplicasCreated.getDefaultInstance()),
        _ -> awaitTableVisible(tableId, callback));
  }

  private void awaitTableVisible(long tableId, Runnable callback) {
    term.getImage().unfinishedTransactions().values().stream()
        .map(UnfinishedTransaction::getStatus)
        .filter(
            status ->
                holdsByTable.containsKey(tableId)
                    && status.getTableId() == tableId
                    && status.getState() == TransactionState.COMMITTED)
        .findFirst()
        .ifPresentOrElse(
            status ->
                awaitVisible(
                    status.getTxnId(),
                    MAX_HOLD_DURATION,
                    _ -> awaitTableVisible(tableId, callback)),
            callback);
  }

  private void releaseCommits(long tableId) {
    CommitHold hold = holdsByTable.remove(tableId);
    if (hold != null) {
      hold.timer().cancel();
      hold.heldCommits().forEach(Runnable::run);
    }
  }

  private void proposeCommit(Commit commit, Consumer<Outcome> callback) {
    List<Long> nodeIds = commit.getStaged().getNodeIdsList();
    for (PartitionWrite write : commit.getPartitionsList()) {
      if (repairs.isDiverged(write.getPartitionId())) {
        String reason =
            "a replica of partitionId=%d has a version that the journal never committed"
                .formatted(write.getPartitionId());
        abort(
            Abort.newBuilder()
                .setTxnId(commit.getTxnId())
                .setReason(reason)
                .addAllNodeIds(nodeIds)
                .build(),
            callback);
        return;
      }
    }
    propose(JournalRecord.newBuilder().setCommit(commit), nodeIds, callback);
  }

  private void propose(
      JournalRecord.Builder record, List<Long> writtenNodeIds, Consumer<Outcome> callback) {
    term.propose(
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
    new Publication(status, term)
        .forEachUnconfirmedReplica(
            (partition, _, slot) -> nodeIds.add(partition.layout().getNodeId(slot)));
    nodeIds.forEach(nodeId -> nodeCommands.abortTransactions(nodeId, List.of(status.getTxnId())));
  }

  /** Idempotent. Reads the image, because a later record of the same entry may have applied. */
  private void advanceTransaction(long txnId) {
    UnfinishedTransaction transaction = term.getImage().unfinishedTransactions().get(txnId);
    if (transaction != null
        && transaction.getStatus().getState() == TransactionState.PRECOMMITTED) {
      // The timeout restarts with each master, so that no skewed clock can shorten it.
      Abort expiry = Abort.newBuilder().setTxnId(txnId).setReason("timeout by txn manager").build();
      precommitTimers.computeIfAbsent(
          txnId,
          _ ->
              term.schedule(
                  Duration.ofMillis(transaction.getPrecommitTimeoutMillis()),
                  () -> abort(expiry, _ -> {})));
      return;
    }
    EventLoop.Cancellable timer = precommitTimers.remove(txnId);
    if (timer != null) {
      timer.cancel();
    }
    if (transaction != null) {
      publisher.publish(transaction.getStatus());
    }
  }
}
