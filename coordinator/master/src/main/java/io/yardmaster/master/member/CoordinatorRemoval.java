package io.yardmaster.master.member;

import com.google.protobuf.Empty;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Removes a running coordinator. Only a member of the journal can pass a read barrier or see its
 * loads become visible, so it stays one until it has answered its last request.
 */
public record CoordinatorRemoval(
    MetadataJournal<?> journal, PeerClient peerClient, EventLoop loop) {
  /** Closes the client ports, and replies once the running requests have finished. Idempotent. */
  public static final RpcMethod<Empty, Empty> DRAIN =
      new RpcMethod<>("coordinator.drain", Empty.parser(), Empty.parser());

  /** Ends the process. */
  public static final RpcMethod<Empty, Empty> EXIT =
      new RpcMethod<>("coordinator.exit", Empty.parser(), Empty.parser());

  /** The coordinator's own {@code drain_timeout} normally ends the wait much earlier. */
  private static final Duration MAX_DRAIN_TIME = Duration.ofMinutes(5);

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);

  private static final int MAX_REMOVAL_ATTEMPTS = 5;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * A removal that the journal refuses at once leaves the coordinator's clients undisturbed. If it
   * fails after the drain, the coordinator reopens its ports by itself.
   */
  CompletableFuture<?> removeCoordinator(String address) {
    return journal
        .checkRemoval(address)
        .thenCompose(_ -> notifyCoordinator(address, DRAIN, MAX_DRAIN_TIME))
        .thenCompose(_ -> removeMember(address, MAX_REMOVAL_ATTEMPTS))
        .thenCompose(_ -> notifyCoordinator(address, EXIT, EXIT_TIMEOUT));
  }

  /** The journal refuses while too few voters answer, for which a short stall of one is enough. */
  private CompletableFuture<Void> removeMember(String address, int attemptCount) {
    return journal
        .removeMember(address)
        .exceptionallyCompose(
            failure ->
                attemptCount > 1
                        && YardmasterException.from(failure).getCode() == ErrorCode.INVALID_ARGUMENT
                    ? CompletableFuture.allOf()
                        .thenComposeAsync(
                            _ -> removeMember(address, attemptCount - 1),
                            task -> loop.schedule(RETRY_DELAY, task))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Never fails, because a coordinator that has died meanwhile must be removable too. */
  private CompletableFuture<Empty> notifyCoordinator(
      String address, RpcMethod<Empty, Empty> method, Duration timeout) {
    return peerClient
        .call(address, method, Empty.getDefaultInstance(), timeout)
        .exceptionally(_ -> Empty.getDefaultInstance());
  }
}
