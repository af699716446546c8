package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Breaks the tie between two members whose pre-votes cross. The library would grant both, and the
 * split vote that follows costs an election timeout. Only speed depends on it. Thread-safe.
 */
final class PreVoteArbiter {
  /** An older request may be lost, and must not keep its addressee from being elected. */
  private static final Duration MAX_REQUEST_AGE = Duration.ofMillis(250);

  private static final Comparator<RequestVoteRequest> PRECEDENCE =
      Comparator.comparingLong(RequestVoteRequest::getTerm)
          .thenComparingLong(RequestVoteRequest::getLastLogTerm)
          .thenComparingLong(RequestVoteRequest::getLastLogIndex)
          .thenComparing(RequestVoteRequest::getServerId);

  private record PendingPreVote(RequestVoteRequest request, long startNanos) {}

  private final Ticker ticker;

  /** The oldest unanswered pre-vote to each peer id. */
  private final Map<String, PendingPreVote> pendingPreVotes = new ConcurrentHashMap<>();

  PreVoteArbiter(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Runs {@code call}, which sends {@code request} and completes once the node has the reply. */
  void trackPreVote(RequestVoteRequest request, Supplier<CompletableFuture<?>> call) {
    PendingPreVote pending = new PendingPreVote(request, ticker.read());
    pendingPreVotes.putIfAbsent(request.getPeerId(), pending);
    call.get().whenComplete((_, _) -> pendingPreVotes.remove(request.getPeerId(), pending));
  }

  /**
   * Returns whether a pre-vote with precedence over {@code received} is on its way to the sender.
   */
  boolean isOutranked(RequestVoteRequest received) {
    PendingPreVote own = pendingPreVotes.get(received.getServerId());
    return own != null
        && ticker.read() - own.startNanos() < MAX_REQUEST_AGE.toNanos()
        && PRECEDENCE.compare(own.request(), received) > 0;
  }
}
