package io.yardmaster.rpc;

import com.google.protobuf.MessageLite;
import io.yardmaster.protocol.Status;
import java.util.concurrent.CompletableFuture;

/**
 * Receives the calls of other coordinators and the reports of storage nodes, on one port. Handlers
 * run on an I/O thread, in arrival order per connection, and must never block.
 */
public interface PeerServer {
  /** Answers one method. */
  @FunctionalInterface
  interface Handler<Q, R> {
    /** A {@code YardmasterException}, thrown or in the future, reaches the caller with its code. */
    CompletableFuture<R> handleRequest(Q request);
  }

  /**
   * Answers a method whose replies can take seconds, and which has a memory budget of its own. Once
   * that covers a request, the request no longer counts towards its connection's {@code
   * rpc_max_queued_bytes}, and so delays no later one.
   */
  @FunctionalInterface
  interface ReservingHandler<Q, R> {
    /** Completes with the future reply, once the handler has reserved memory for the request. */
    CompletableFuture<CompletableFuture<R>> acceptRequest(Q request);
  }

  /** Accepts tablet reports. */
  @FunctionalInterface
  interface ReportHandler {
    /** Queues {@code report}, and returns the status of the reply to the node. */
    Status acceptReport(EncodedReport report);
  }

  /** Sets the handler of {@code method}, which must not have one yet. */
  <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, Handler<Q, R> handler);

  /** Like {@link #register}. The default suits a transport that has no limit of bytes. */
  default <Q extends MessageLite, R extends MessageLite> void registerReserving(
      RpcMethod<Q, R> method, ReservingHandler<Q, R> handler) {
    register(method, request -> handler.acceptRequest(request).thenCompose(reply -> reply));
  }

  /** Sets the handler of {@code ReportTablets}. Until then, reports are refused with BUSY. */
  void registerReportHandler(ReportHandler handler);
}
