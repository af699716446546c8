package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.proto.RaftReply;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.LogPositions;
import io.yardmaster.consensus.storage.PeerSets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Passes other members' requests to the node, without the library's request processors and their
 * reply queue.
 *
 * <p>Entries, heartbeats and reads run on the Raft I/O thread. That keeps entries in order and
 * saves a thread switch; they wait only for the node's lock, which all work of that thread needs
 * anyway. Votes wait for the disk, and have a platform thread: virtual threads are not preempted,
 * so a vote would queue behind all client sessions. Snapshot transfers can afford that.
 */
final class RaftRequestHandler implements AutoCloseable {
  private static final int MAX_QUEUED_VOTES = 64;

  private final NodeImpl node;
  private final DurableState state;
  private final ElectionTimer electionTimer;
  private final PreVoteArbiter preVoteArbiter;
  private final IdentityCheck identityCheck;
  private final DivergenceCheck divergenceCheck;
  private final ConfirmationState confirmation;
  private final LeaderReachability reachability;
  private final ExecutorService voteExecutor =
      SerialExecutors.createBounded(
          Thread.ofPlatform().name("journal-votes").daemon(), MAX_QUEUED_VOTES, "votes");

  /** Returns the response, or null if it will be sent through {@code closure}. */
  @FunctionalInterface
  private interface NodeMethod<Q> {
    @Nullable Message handleRequest(Q request, RpcRequestClosure closure);
  }

  RaftRequestHandler(
      NodeImpl node,
      DurableState state,
      ElectionTimer electionTimer,
      PreVoteArbiter preVoteArbiter,
      ConfirmationState confirmation,
      LeaderReachability reachability,
      DivergenceCheck divergenceCheck) {
    this.confirmation = confirmation;
    this.reachability = reachability;
    this.node = node;
    this.state = state;
    this.electionTimer = electionTimer;
    this.preVoteArbiter = preVoteArbiter;
    this.divergenceCheck = divergenceCheck;
    identityCheck = new IdentityCheck(state);
  }

  void registerMethods(RaftRequestRouter router) {
    Executor ioThread = Runnable::run;
    Executor virtualThread = Thread::startVirtualThread;
    register(router, RaftMethod.APPEND_ENTRIES, ioThread, this::handleAppendEntries);
    register(router, RaftMethod.HEARTBEAT, ioThread, this::handleAppendEntries);
    register(router, RaftMethod.READ_INDEX, ioThread, this::handleReadIndex);
    register(router, RaftMethod.REQUEST_VOTE, voteExecutor, (request, _) -> handleVote(request));
    register(router, RaftMethod.TIMEOUT_NOW, voteExecutor, this::handleTimeoutNow);
    register(router, RaftMethod.INSTALL_SNAPSHOT, virtualThread, this::handleInstallSnapshot);
    register(router, RaftMethod.GET_FILE, virtualThread, FileService.getInstance()::handleGetFile);
  }

  @Override
  public void close() {
    voteExecutor.shutdown();
  }

  private <Q extends Message> void register(
      RaftRequestRouter router, RaftMethod<Q> method, Executor executor, NodeMethod<Q> nodeMethod) {
    router.setHandler(
        method,
        request -> {
          ReplyClosure closure = new ReplyClosure();
          executor.execute(
              () -> {
                try {
                  identityCheck.checkRequest(request);
                  Message response = nodeMethod.handleRequest(request, closure);
                  if (response != null) {
                    closure.sendResponse(response);
                  }
                } catch (RuntimeException e) {
                  closure.reply.completeExceptionally(e);
                }
              });
          return closure.reply;
        });
  }

  private @Nullable Message handleAppendEntries(
      AppendEntriesRequest request, RpcRequestClosure closure) {
    checkAddressee(request.getPeerId());
    electionTimer.recordLeaderMessage();
    divergenceCheck.checkEntries(request);
    if (request.getEntriesCount() == 0 && request.getTerm() >= state.getMember().getTerm()) {
      IdentityCheck.findDescriptor(request).ifPresent(confirmation::recordLeaderJournal);
    }
    return node.handleAppendEntriesRequest(request, closure);
  }

  private @Nullable Message handleReadIndex(ReadIndexRequest request, RpcRequestClosure closure) {
    checkAddressee(request.getPeerId());
    if (!node.isLeader(false)) {
      // The library would forward the request, and the caller would take this member for the
      // leader.
      throw new YardmasterException(ErrorCode.NOT_MASTER, node.getServerId() + " does not lead");
    }
    confirmation.checkConfirmed();
    node.handleReadIndexRequest(
        request,
        new RpcResponseClosureAdapter<>() {
          @Override
          public void run(Status status) {
            if (status.isOk()) {
              closure.sendResponse(getResponse());
            } else {
              closure.run(status);
            }
          }
        });
    return null;
  }

  private Message handleVote(RequestVoteRequest request) {
    checkAddressee(request.getPeerId());
    if (state.isBehindFloor(LogPositions.of(request.getLastLogTerm(), request.getLastLogIndex()))) {
      return createVoteResponse(false);
    }
    if (request.getPreVote() && state.isRecovering()) {
      // The library refuses a candidate that its configuration lacks, and an empty disk has none.
      return createVoteResponse(node.getLeaderId() == null);
    }
    if (!request.getPreVote()) {
      return node.handleRequestVoteRequest(request);
    }
    return preVoteArbiter
        .tryAnswer(request, this::handlePreVote)
        .orElseGet(() -> createVoteResponse(false));
  }

  /** A pre-vote changes no state, so only liveness depends on the answer. */
  private Message handlePreVote(RequestVoteRequest request) {
    PeerId leader = node.getLeaderId();
    if (node.getServerId().equals(leader)) {
      // The library dates a leader's lease from its slowest live follower, and would grant the
      // pre-vote of that follower. A leader without a majority steps down by itself.
      return createVoteResponse(false);
    }
    PeerSets peerSets = state.getLatestPeerSets();
    PeerId candidate = JRaftUtils.getPeerId(request.getServerId());
    if (peerSets.voters().contains(candidate) || peerSets.previousVoters().contains(candidate)) {
      return node.handlePreVoteRequest(request);
    }
    // The library refuses a candidate that was added by entries which this member has missed. Such
    // a candidate's log is ahead, unlike that of a removed voter.
    return createVoteResponse(
        (leader == null || electionTimer.isOverdue())
            && request.getTerm() >= state.getMember().getTerm()
            && LogPositions.isBehind(
                state.getLastPosition(),
                LogPositions.of(request.getLastLogTerm(), request.getLastLogIndex())));
  }

  private RequestVoteResponse createVoteResponse(boolean granted) {
    return RequestVoteResponse.newBuilder()
        .setTerm(state.getMember().getTerm())
        .setGranted(granted)
        .build();
  }

  private @Nullable Message handleTimeoutNow(TimeoutNowRequest request, RpcRequestClosure closure) {
    checkAddressee(request.getPeerId());
    if (state.isRecovering()) {
      throw new YardmasterException(ErrorCode.UNAVAILABLE, node.getServerId() + " is recovering");
    }
    return node.handleTimeoutNowRequest(request, closure);
  }

  private @Nullable Message handleInstallSnapshot(
      InstallSnapshotRequest request, RpcRequestClosure closure) {
    checkAddressee(request.getPeerId());
    divergenceCheck.checkSnapshot(request);
    return node.handleInstallSnapshot(request, closure);
  }

  /** A member that has taken a new peer id must not answer for the old one. */
  private void checkAddressee(String peerId) {
    if (!peerId.equals(node.getServerId().toString())) {
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "peerId=%s has been replaced by %s".formatted(peerId, node.getServerId()));
    }
  }

  private final class ReplyClosure extends RpcRequestClosure {
    private final long requestTerm = state.getMember().getTerm();
    private final CompletableFuture<RaftReply> reply = new CompletableFuture<>();

    ReplyClosure() {
      super(null);
    }

    @Override
    public void sendResponse(Message response) {
      reply.complete(
          RaftReply.newBuilder()
              .setResponse(response.toByteString())
              .setError(response instanceof ErrorResponse)
              .setJournal(state.describeJournal())
              .setUnconfirmed(confirmation.isUnconfirmed())
              .setLeaderUnreachable(reachability.isLeaderUnreachable())
              .setStableTerm(requestTerm == state.getMember().getTerm() ? requestTerm : 0)
              .build());
    }
  }
}
