package io.yardmaster.master.member;

import com.google.protobuf.Empty;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Removes a running coordinator. Only a member of the journal can pass a read barrier or see its
 * loads become visible, so it stays one until it has answered its last request.
 */
public record CoordinatorRemoval(MetadataJournal<?> journal, PeerClient peerClient) {
  /** Closes the client ports, and replies once the running requests have finished. Idempotent. */
  public static final RpcMethod<Empty, Empty> DRAIN =
      new RpcMethod<>("coordinator.drain", Empty.parser(), Empty.parser());

  /** Ends the process. */
  public static final RpcMethod<Empty, Empty> EXIT =
      new RpcMethod<>("coordinator.exit", Empty.parser(), Empty.parser());

  /** The coordinator's own {@code drain_timeout} normally ends the wait much earlier. */
  private static final Duration MAX_DRAIN_TIME = Duration.ofMinutes(5);

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);

  /** A removal that the journal refuses leaves the coordinator's clients undisturbed. */
  CompletableFuture<?> removeCoordinator(String address) {
    return journal
        .checkRemoval(address)
        .thenCompose(_ -> notifyCoordinator(address, DRAIN, MAX_DRAIN_TIME))
        .thenCompose(_ -> journal.removeMember(address))
        .thenCompose(_ -> notifyCoordinator(address, EXIT, EXIT_TIMEOUT));
  }

  /** Never fails, because a coordinator that has died meanwhile must be removable too. */
  private CompletableFuture<Empty> notifyCoordinator(
      String address, RpcMethod<Empty, Empty> method, Duration timeout) {
    return peerClient
        .call(address, method, Empty.getDefaultInstance(), timeout)
        .exceptionally(_ -> Empty.getDefaultInstance());
  }
}
