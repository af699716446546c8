package io.yardmaster.rpc;

import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls storage nodes. Thread-safe, and never blocks. */
public interface StorageClient {
  /**
   * Sends {@code request} once, without retries. Calls that one thread makes on one address and
   * traffic class are sent in order. The items of a write may hold their batches as unknown fields,
   * so only the serialized request is authoritative.
   *
   * @return the node's reply, whatever its status; or an {@link RpcException} if none arrived. The
   *     future may complete on an I/O thread, so dependent actions must be short and never block.
   */
  CompletableFuture<Reply> call(
      String address, TrafficClass trafficClass, Request request, Duration timeout);

  /** Opens the traffic class's connection ahead of the first call, if it is closed. Only a hint. */
  default void connectToNode(String address, TrafficClass trafficClass) {}
}
