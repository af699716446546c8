package io.yardmaster.storagenode.conformance;

import static io.yardmaster.storagenode.harness.TestMessages.createCloneRequest;

import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.storagenode.harness.FakePeer;
import io.yardmaster.storagenode.harness.TestNode;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A clone source that never answers, which keeps a clone running until the source is closed. */
final class SilentSource implements AutoCloseable {
  private final FakePeer peer = new FakePeer();

  SilentSource() {
    peer.setResponder(_ -> Optional.empty());
  }

  Request.Builder createOrder(TestNode destination, ReplicaDefinition replica) {
    Request.Builder order = createCloneRequest(replica, 2, destination, replica);
    order.getCloneReplicaBuilder().setSourceAddress(peer.getAddress());
    return order;
  }

  /** Returns the pending reply once the clone is waiting for this source. */
  CompletableFuture<Reply> startClone(TestNode destination, ReplicaDefinition replica) {
    CompletableFuture<Reply> reply = destination.send(createOrder(destination, replica));
    peer.awaitRequest(Request::hasFetchRowsets);
    return reply;
  }

  @Override
  public void close() {
    peer.close();
  }
}
