package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.util.BytesUtil;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.storage.JournalIdentities;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The library's node, with its callbacks turned into futures. Thread-safe. */
record RaftMember(NodeImpl node) {
  /** Starts a library operation that reports to a closure, and returns its outcome. */
  static CompletableFuture<Void> startOperation(Consumer<Closure> operation) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    try {
      operation.accept(
          status -> {
            if (status.isOk()) {
              result.complete(null);
            } else {
              result.completeExceptionally(convertStatus(status));
            }
          });
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
    return result;
  }

  static YardmasterException convertStatus(Status status) {
    return new YardmasterException(
        status.getRaftError() == RaftError.EPERM ? ErrorCode.NOT_MASTER : ErrorCode.UNAVAILABLE,
        String.valueOf(status.getErrorMsg()));
  }

  <R> CompletableFuture<R> appendEntry(long expectedTerm, byte[] entry) {
    StateMachineDriver.AppendClosure<R> closure =
        new StateMachineDriver.AppendClosure<>(new CompletableFuture<>());
    try {
      node.apply(new Task(ByteBuffer.wrap(entry), closure, expectedTerm));
    } catch (IllegalStateException e) {
      closure.run(new Status(RaftError.ENODESHUTDOWN, "the journal is closed"));
    }
    // The library also refuses entries when its queues are full, and would accept later ones. The
    // term ends instead, so that its leader never has to reason about a gap.
    closure
        .result()
        .whenComplete(
            (_, failure) -> {
              if (failure != null && node.isLeader(false)) {
                abandonTerm(expectedTerm);
              }
            });
    return closure.result();
  }

  /** Appends an entry that the state machine does not see, if this member leads. */
  void appendEmptyEntry() {
    node.apply(new Task(ByteBuffer.allocate(0), _ -> {}));
  }

  /** Appends an entry that names the journal, if this member leads. Only the first one counts. */
  void appendIdentityEntry() {
    try {
      node.apply(new Task(JournalIdentities.createEntry(), _ -> {}));
    } catch (IllegalStateException e) {
      // The node is shutting down, and the next leader appends one.
    }
  }

  /** Starts one ReadIndex round, which completes once its index is applied here. */
  CompletableFuture<Void> startReadIndex(ReadOnlyOption option) {
    long noTimeout = -1;
    return startOperation(
        done ->
            node.readIndex(
                option,
                BytesUtil.EMPTY_BYTES,
                new ReadIndexClosure(noTimeout) {
                  @Override
                  public void run(Status status, long index, byte[] context) {
                    done.run(status);
                  }
                }));
  }

  /**
   * Makes this member a follower in the term after {@code term}, unless it is already there. The
   * library has no call for that, so this sends it a vote request that it cannot grant.
   */
  void abandonTerm(long term) {
    RequestVoteRequest request =
        RequestVoteRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(node.getServerId().toString())
            .setPeerId(node.getServerId().toString())
            .setPreVote(false)
            .setTerm(term + 1)
            .setLastLogTerm(-1)
            .setLastLogIndex(-1)
            .build();
    CompletableFuture.runAsync(() -> node.handleRequestVoteRequest(request));
  }
}
