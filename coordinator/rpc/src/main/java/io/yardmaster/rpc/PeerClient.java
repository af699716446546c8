package io.yardmaster.rpc;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls coordinators. Thread-safe, and never blocks. */
public interface PeerClient {
  /**
   * Sends {@code request} once, without retries. Calls that one thread makes on one address and
   * traffic class reach their handlers in order. A call to this process's own address runs the
   * handler on the calling thread, without serialization.
   *
   * @return the reply; or the {@code YardmasterException} with which the handler failed, with its
   *     code and message; or an {@link RpcException}. The future may complete on an I/O thread, so
   *     dependent actions must be short and never block.
   */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout);

  /**
   * Opens the connection of each traffic class ahead of its first call, if it is closed. Only a
   * hint.
   */
  default void connectToPeer(String address) {}
}
