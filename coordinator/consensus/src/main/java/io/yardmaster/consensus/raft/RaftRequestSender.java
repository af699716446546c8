package io.yardmaster.consensus.raft;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.proto.RaftReply;
import io.yardmaster.consensus.recovery.MemberStateClient;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.LogPositions;
import io.yardmaster.rpc.PeerClient;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the library's requests through a {@link PeerClient}. Thread-safe, and never blocks. */
final class RaftRequestSender {
  private static final Logger logger = LoggerFactory.getLogger(RaftRequestSender.class);

  /** A late answer to a heartbeat or a vote is still useful, and TCP makes resending pointless. */
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(2);

  private final PeerClient client;
  private final JournalMetrics metrics;
  private final NodeImpl node;
  private final DurableState state;
  private final SnapshotManager snapshots;
  private final PreVoteArbiter preVoteArbiter;
  private final IdentityCheck identityCheck;
  private final ConfirmationState confirmation;
  private final MemberWatchdog watchdog;
  private final LeaderReachability reachability;
  private final Set<String> unresponsiveAddresses = ConcurrentHashMap.newKeySet();

  RaftRequestSender(
      JournalContext context,
      NodeImpl node,
      DurableState state,
      SnapshotManager snapshots,
      PreVoteArbiter preVoteArbiter,
      MemberWatchdog watchdog,
      LeaderReachability reachability) {
    this.confirmation = context.confirmation();
    this.watchdog = watchdog;
    this.reachability = reachability;
    this.client = context.client();
    this.metrics = context.metrics();
    this.node = node;
    this.state = state;
    this.snapshots = snapshots;
    this.preVoteArbiter = preVoteArbiter;
    identityCheck = new IdentityCheck(state);
  }

  void sendRequest(String address, Message message, Duration timeout, InvokeCallback callback) {
    Invocation invocation =
        new Invocation(address, Comparators.max(timeout, MIN_TIMEOUT), callback);
    switch (message) {
      // A leader that steps down stops its heartbeats only after it has stored the next term. With
      // a hung disk they would prevent every election.
      case AppendEntriesRequest request when state.hasLeftTerm(request.getTerm()) ->
          invocation.fail(
              new YardmasterException(
                  ErrorCode.NOT_MASTER, "This member has left term=" + request.getTerm()));
      case AppendEntriesRequest request ->
          invocation.send(
              isHeartbeat(request) ? RaftMethod.HEARTBEAT : RaftMethod.APPEND_ENTRIES, request);
      case RequestVoteRequest _ when state.isRecovering() || watchdog.hasBlockedThread() ->
          invocation.fail(
              new YardmasterException(
                  ErrorCode.UNAVAILABLE, "A recovering or blocked member is no candidate"));
      case RequestVoteRequest request when request.getPreVote() -> sendPreVote(invocation, request);
      case RequestVoteRequest request -> invocation.send(RaftMethod.REQUEST_VOTE, request);
      case TimeoutNowRequest request -> invocation.send(RaftMethod.TIMEOUT_NOW, request);
      case ReadIndexRequest request -> invocation.send(RaftMethod.READ_INDEX, request);
      case GetFileRequest request -> invocation.send(RaftMethod.GET_FILE, request);
      case InstallSnapshotRequest request -> sendIntactSnapshot(invocation, request);
      default -> throw new IllegalArgumentException("Unexpected request " + message.getClass());
    }
  }

  private void sendPreVote(Invocation invocation, RequestVoteRequest request) {
    if (!preVoteArbiter.trySend(request, () -> invocation.send(RaftMethod.REQUEST_VOTE, request))) {
      invocation.fail(
          new YardmasterException(
              ErrorCode.UNAVAILABLE, "This member yields to another candidate"));
    }
  }

  /** Logs changes only. The library's own warnings repeat several times a second. */
  private void logReachability(String address, @Nullable Throwable failure) {
    if (failure != null && unresponsiveAddresses.add(address)) {
      logger.warn("The coordinator at {} does not answer: {}", address, failure.getMessage());
    } else if (failure == null && unresponsiveAddresses.remove(address)) {
      logger.info("The coordinator at {} answers again", address);
    }
  }

  /** Verifies the snapshot first, so that damage on the leader's disk does not stop a follower. */
  private void sendIntactSnapshot(Invocation invocation, InstallSnapshotRequest request) {
    // The library retries a dead follower at every heartbeat, which must not read the snapshot.
    new MemberStateClient(client)
        .fetchState(invocation.address)
        .thenAcceptAsync(
            follower -> {
              checkState(
                  follower.getPeerId().equals(request.getPeerId()),
                  "peerId=%s is not running",
                  request.getPeerId());
              // The follower may not have answered a heartbeat yet.
              snapshots.getFollowerPositions().recordPosition(invocation.address, 0);
              snapshots.verifySnapshot(request.getMeta().getLastIncludedIndex());
              logger.info(
                  "Sending the snapshot at index={} to {}",
                  request.getMeta().getLastIncludedIndex(),
                  invocation.address);
              metrics.countSentSnapshot();
              invocation.send(RaftMethod.INSTALL_SNAPSHOT, request);
            },
            Thread::startVirtualThread)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                invocation.fail(failure);
              }
            });
  }

  /** Refuses an index that this log may have reached with entries that the leader does not have. */
  private void checkReadIndex(long readIndex, long leaderTerm) {
    // Until this member is in the leader's term, it still accepts entries of an earlier leader.
    long term = state.getMember().getTerm();
    if (leaderTerm == 0
        || leaderTerm > term
        || (state.getLastPosition().getTerm() < term && readIndex <= node.getLastLogIndex())) {
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE, "This coordinator has no entry of the master's term yet");
    }
  }

  /**
   * Tells the local node that the read index is committed, by the heartbeat that the leader would
   * send next. Without it, a read on an observer or on the slower follower waits for that
   * heartbeat. The node accepts it only if its entry at the index is of the leader's term, and so
   * the leader's.
   */
  private void commitReadIndex(ReadIndexRequest request, long readIndex, long leaderTerm) {
    if (node.getLastCommittedIndex() < readIndex && readIndex <= node.getLastLogIndex()) {
      node.handleAppendEntriesRequest(
          AppendEntriesRequest.newBuilder()
              .setGroupId(request.getGroupId())
              .setServerId(request.getPeerId())
              .setPeerId(request.getServerId())
              .setTerm(leaderTerm)
              .setPrevLogTerm(leaderTerm)
              .setPrevLogIndex(readIndex)
              .setCommittedIndex(readIndex)
              .build(),
          null);
    }
  }

  /**
   * Returns whether the library handles {@code response} without the disk. A rejection can make it
   * store a term, and after entries that were already committed it may read more from the log.
   */
  private static boolean isHandledInMemory(Message request, Message response) {
    return switch (response) {
      case ReadIndexResponse read -> read.getSuccess();
      case AppendEntriesResponse result when request instanceof AppendEntriesRequest append ->
          result.getSuccess()
              && (isHeartbeat(append)
                  || (append.getEntriesCount() > 0
                      && append.getPrevLogIndex() >= append.getCommittedIndex()));
      default -> false;
    };
  }

  /** A probe has no entries either, but has empty data, and must stay in order. */
  private static boolean isHeartbeat(AppendEntriesRequest request) {
    return request.getEntriesCount() == 0 && !request.hasData();
  }

  /**
   * One call. The callback runs on the I/O thread if it is short, which saves each commit and read
   * barrier a wake-up. It never runs within {@link #send}, which the library calls under its locks.
   */
  private final class Invocation {
    private final String address;
    private final Duration timeout;
    private final InvokeCallback callback;
    private volatile boolean sent;

    Invocation(String address, Duration timeout, InvokeCallback callback) {
      this.address = address;
      this.timeout = timeout;
      this.callback = callback;
    }

    /** Returns a future that completes after the callback has run. */
    @CanIgnoreReturnValue
    <Q extends Message> CompletableFuture<?> send(RaftMethod<Q> method, Q request) {
      CompletableFuture<?> delivery =
          client
              .call(address, method.rpcMethod(), identityCheck.addDescriptor(request), timeout)
              .handle(
                  (reply, failure) -> {
                    logReachability(address, failure);
                    return failure == null ? handleReply(method, request, reply) : fail(failure);
                  })
              .thenCompose(future -> future);
      sent = true;
      return delivery;
    }

    @CanIgnoreReturnValue
    CompletableFuture<Void> fail(
        Throwable failure) { // Unlike runAsync, this does not throw if the executor has shut down.
      return CompletableFuture.allOf()
          .thenRunAsync(() -> callback.complete(null, failure), callback.executor());
    }

    private CompletableFuture<Void> handleReply(
        RaftMethod<?> method, Message request, RaftReply reply) {
      try {
        identityCheck.checkReply(reply);
        Message response = method.decodeResponse(reply);
        if (response instanceof RequestVoteResponse vote
            && vote.getGranted()
            && request instanceof RequestVoteRequest candidacy
            && !candidacy.getPreVote()) {
          confirmation.recordVote(
              candidacy.getTerm(),
              LogPositions.of(candidacy.getLastLogTerm(), candidacy.getLastLogIndex()),
              reply);
        } else if (request instanceof AppendEntriesRequest append && isHeartbeat(append)) {
          reachability.recordReply(address, append.getTerm(), reply);
        }
        Executor executor =
            sent && isHandledInMemory(request, response) ? Runnable::run : callback.executor();
        return CompletableFuture.runAsync(
            () -> deliverResponse(request, response, reply.getStableTerm()), executor);
      } catch (InvalidProtocolBufferException | YardmasterException e) {
        return fail(e);
      }
    }

    private void deliverResponse(Message request, Message response, long stableTerm) {
      try {
        if (request instanceof ReadIndexRequest read
            && response instanceof ReadIndexResponse result
            && result.getSuccess()) {
          checkReadIndex(result.getIndex(), stableTerm);
          commitReadIndex(read, result.getIndex(), stableTerm);
        } else if (request instanceof AppendEntriesRequest append && isHeartbeat(append)) {
          snapshots.getFollowerPositions().recordPosition(address, append.getPrevLogIndex());
        }
      } catch (RuntimeException e) {
        callback.complete(null, e);
        return;
      }
      callback.complete(response, null);
    }
  }
}
