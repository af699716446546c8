package io.yardmaster.cluster;

import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.ReplicaPins;
import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Calls the current master. A call is held and repeated across failovers, and fails with {@code
 * OUTCOME_UNKNOWN} if no master has answered at its timeout. Thread-safe. Futures may complete on
 * an I/O thread or on the master's loop, so dependent actions must be short.
 */
public interface MasterClient {
  /**
   * Executes a command exactly once; a refusal is a {@code YardmasterException}. On success the
   * local image has the change, and new partitions are {@code created}.
   */
  CompletableFuture<Outcome> execute(Command command);

  /** Returns an unused txn_id, without a round trip unless a new id block must be opened. */
  CompletableFuture<Long> allocateTxnId();

  /**
   * Commits or pre-commits. The outcome's transaction is {@code PRECOMMITTED}, {@code COMMITTED},
   * {@code VISIBLE}, or {@code ABORTED} with a cause; the master then discards its rowsets.
   */
  CompletableFuture<Outcome> commit(Commit commit, Duration timeout);

  /** Commits the transaction if it is pre-committed, and returns its state either way. */
  CompletableFuture<TransactionStatus> commitPrecommitted(long txnId, Duration timeout);

  /**
   * Aborts the transaction unless it has committed, and returns its state either way. An id that no
   * open block contains stays {@code UNKNOWN}; it can never commit either.
   */
  CompletableFuture<TransactionStatus> abort(Abort abort, Duration timeout);

  /** Returns true once a committed transaction is visible, or false at the timeout. Never fails. */
  CompletableFuture<Boolean> awaitVisible(long txnId, Duration timeout);

  /** Reports the nodes that leave replicas unmerged, and returns the gathering interval. */
  CompletableFuture<ThrottleStatus> exchangeThrottleStatus(
      ThrottleRequest request, Duration timeout);

  /**
   * Keeps the replicas of an open load from moving for a few seconds, so callers repeat it.
   * Completes once the replica changes that were planned before it are decided.
   */
  CompletableFuture<?> pinReplicas(ReplicaPins pins, Duration timeout);

  CompletableFuture<Void> executeAdminRequest(AdminRequest request);
}
