package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.common.base.Ticker;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps two members from granting each other's pre-vote, because the split vote that follows costs
 * an election timeout. A member that has granted one sends none, and of two that cross, only one is
 * granted. Only speed depends on it. Thread-safe.
 */
final class PreVoteArbiter {
  /** After this long the preferred member may be unable to win, and must not block the other. */
  private static final Duration MAX_PREFERENCE = Duration.ofMillis(500);

  private static final Comparator<RequestVoteRequest> PRECEDENCE =
      Comparator.comparingLong(RequestVoteRequest::getTerm)
          .thenComparingLong(RequestVoteRequest::getLastLogTerm)
          .thenComparingLong(RequestVoteRequest::getLastLogIndex)
          .thenComparing(RequestVoteRequest::getServerId);

  private record PendingPreVote(RequestVoteRequest request, long startNanos) {}

  private final Ticker ticker;

  /** The oldest unanswered pre-vote to each peer id. */
  private final Map<String, PendingPreVote> pendingPreVotes = new ConcurrentHashMap<>();

  private boolean answering;
  private long lastGrantedTerm;
  private long firstGrantNanos;

  PreVoteArbiter(Ticker ticker) {
    this.ticker = ticker;
  }

  /**
   * Runs {@code call}, which sends {@code request} and completes once the node has the reply.
   * Returns false instead while this member yields to another.
   */
  boolean trySend(RequestVoteRequest request, Supplier<CompletableFuture<?>> call) {
    PendingPreVote pending = new PendingPreVote(request, ticker.read());
    synchronized (this) {
      if (answering || (request.getTerm() == lastGrantedTerm && isRecent(firstGrantNanos))) {
        return false;
      }
      pendingPreVotes.putIfAbsent(request.getPeerId(), pending);
    }
    call.get().whenComplete((_, _) -> pendingPreVotes.remove(request.getPeerId(), pending));
    return true;
  }

  /**
   * Returns the answer of {@code handler}, or empty if a pre-vote with precedence is on its way to
   * the sender. Call it from one thread.
   */
  Optional<Message> tryAnswer(
      RequestVoteRequest request, Function<RequestVoteRequest, Message> handler) {
    synchronized (this) {
      PendingPreVote own = pendingPreVotes.get(request.getServerId());
      if (own != null
          && isRecent(own.startNanos())
          && PRECEDENCE.compare(own.request(), request) > 0) {
        return Optional.empty();
      }
      answering = true;
    }
    boolean granted = false;
    try {
      Message response = handler.apply(request);
      granted = response instanceof RequestVoteResponse vote && vote.getGranted();
      return Optional.of(response);
    } finally {
      finishAnswer(request.getTerm(), granted);
    }
  }

  private synchronized void finishAnswer(long term, boolean granted) {
    answering = false;
    if (granted && term != lastGrantedTerm) {
      lastGrantedTerm = term;
      firstGrantNanos = ticker.read();
    }
  }

  private boolean isRecent(long startNanos) {
    return ticker.read() - startNanos < MAX_PREFERENCE.toNanos();
  }
}
