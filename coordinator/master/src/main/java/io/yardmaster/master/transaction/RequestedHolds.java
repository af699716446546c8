package io.yardmaster.master.transaction;

import io.yardmaster.cluster.proto.LoadFenceLease;
import io.yardmaster.cluster.proto.SwitchHold;
import io.yardmaster.master.context.CommitGate;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Takes the holds of the {@link CommitGate} that statements and loads ask the master for. */
public final class RequestedHolds {
  private static final Duration READ_MODIFY_WRITE_LEASE = Duration.ofSeconds(2);

  /**
   * Requests with the same holder share a hold. An {@code attemptId} of 0 is any read-modify-write.
   */
  private record Holder(long tableId, long attemptId) {
    boolean hasSent(Commit commit) {
      return attemptId == 0
          ? commit.getReadVersionsCount() > 0
          : commit.getLabelsList().stream().anyMatch(label -> label.getAttemptId() == attemptId);
    }
  }

  private final MasterContext masterContext;
  private final CommitGate gate;
  private final TransactionManager transactions;

  /** The holds that are active or requested. */
  private final Map<Holder, CompletableFuture<CommitGate.Hold>> holdsByHolder = new HashMap<>();

  public RequestedHolds(MasterContext masterContext, TransactionManager transactions) {
    this.masterContext = masterContext;
    this.transactions = transactions;
    gate = masterContext.getCommitGate();
  }

  /**
   * Holds the table's other commits back, so that a read-modify-write that keeps losing to them can
   * succeed (S4). Calls back once the earlier commits into {@code partitionIds} are visible, or,
   * without any, those into the table.
   */
  public void holdCommits(
      long tableId, long holderAttemptId, Set<Long> partitionIds, Runnable callback) {
    acquireHold(new Holder(tableId, holderAttemptId))
        .thenAccept(
            hold ->
                gate.awaitPassedRecords(() -> awaitVisible(hold, tableId, partitionIds, callback)));
  }

  /**
   * Refuses loads into the lease's partitions, and calls back once earlier ones are journaled. If
   * the lease ends early and a load commits, replay refuses the replacement.
   */
  public void fenceLoads(LoadFenceLease lease, Runnable callback) {
    Set<Long> scope = new HashSet<>(lease.getPartitionIdsList());
    if (lease.getTableId() != 0) {
      scope.add(lease.getTableId());
    }
    replaceHold(CommitGate.Reason.OVERWRITE, scope, lease.getDurationMillis(), callback);
  }

  /** If the lease ends early and a load commits, replay refuses the switch. */
  public void holdForSwitch(SwitchHold hold, Runnable callback) {
    replaceHold(
        CommitGate.Reason.REWRITE_SWITCH,
        Set.of(hold.getTableId()),
        hold.getDurationMillis(),
        callback);
  }

  private void replaceHold(
      CommitGate.Reason reason, Set<Long> scope, long leaseMillis, Runnable callback) {
    gate.releaseHolds(reason, scope);
    if (leaseMillis > 0) {
      gate.acquireHold(
          new CommitGate.HoldRequest(reason, scope, Duration.ofMillis(leaseMillis)), _ -> {});
    }
    gate.awaitPassedRecords(callback);
  }

  private CompletableFuture<CommitGate.Hold> acquireHold(Holder holder) {
    CompletableFuture<CommitGate.Hold> grant = new CompletableFuture<>();
    CompletableFuture<CommitGate.Hold> sharedGrant = holdsByHolder.putIfAbsent(holder, grant);
    if (sharedGrant != null) {
      return sharedGrant;
    }
    gate.acquireHold(
        new CommitGate.HoldRequest(
            CommitGate.Reason.READ_MODIFY_WRITE,
            Set.of(holder.tableId()),
            READ_MODIFY_WRITE_LEASE,
            holder::hasSent),
        hold -> {
          hold.addReleaseListener(() -> holdsByHolder.remove(holder));
          grant.complete(hold);
        });
    return grant;
  }

  private void awaitVisible(
      CommitGate.Hold hold, long tableId, Set<Long> partitionIds, Runnable callback) {
    masterContext.getImage().unfinishedTransactions().values().stream()
        .map(UnfinishedTransaction::getStatus)
        .filter(
            status ->
                !hold.isReleased()
                    && TransactionTables.includes(status, tableId)
                    && status.getState() == TransactionState.COMMITTED)
        .filter(
            status ->
                partitionIds.isEmpty()
                    || status.getPartitionsList().stream()
                        .anyMatch(write -> partitionIds.contains(write.getPartitionId())))
        .findFirst()
        .ifPresentOrElse(
            status ->
                transactions.awaitVisible(
                    status.getTxnId(),
                    READ_MODIFY_WRITE_LEASE,
                    _ -> awaitVisible(hold, tableId, partitionIds, callback)),
            callback);
  }
}
