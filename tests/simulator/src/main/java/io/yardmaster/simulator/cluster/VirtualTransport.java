package io.yardmaster.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.EncodedReport;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcException.Reason;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import io.yardmaster.simulator.runtime.Host;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The RPC interfaces of one coordinator process, over the simulated network. */
public final class VirtualTransport implements StorageClient, PeerClient, PeerServer {
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Host host;
  private final Map<String, Handler<?, ?>> handlers = new HashMap<>();
  private ReportHandler reportHandler = _ -> Status.BUSY;

  VirtualTransport(Scheduler scheduler, SimulatedCluster cluster, Host host) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.host = host;
  }

  @Override
  public CompletableFuture<Reply> call(
      String address, TrafficClass trafficClass, Request request, Duration timeout) {
    scheduler.incrementCounter("node call: " + request.getBodyCase());
    return cluster.callNode(host, address, reparseWrite(request), timeout);
  }

  /** Returns {@code request} as a node would parse it. */
  private static Request reparseWrite(Request request) {
    try {
      return request.hasWriteRows() ? Request.parseFrom(request.toByteString()) : request;
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    CoordinatorHost server = cluster.getCoordinator(address);
    return host.callHost(
        server,
        timeout,
        () -> {
          scheduler.incrementCounter("peer call: " + method.name());
          scheduler.traceEvent(host, "->", server, method.name(), request);
          return server.getServices().transport().handleRequest(method, request);
        });
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, Handler<Q, R> handler) {
    handlers.put(method.name(), handler);
  }

  @Override
  public void registerReportHandler(ReportHandler handler) {
    reportHandler = handler;
  }

  Status acceptReport(EncodedReport report) {
    return reportHandler.acceptReport(report);
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> handleRequest(
      RpcMethod<Q, R> method, Q request) {
    @SuppressWarnings("unchecked") // A method's name determines its types.
    Handler<Q, R> handler = (Handler<Q, R>) requireNonNull(handlers.get(method.name()));
    CompletableFuture<R> result = new CompletableFuture<>();
    CompletableFuture.completedFuture(request)
        .thenCompose(handler::handleRequest)
        .thenApply(result::complete)
        .exceptionally(failure -> result.completeExceptionally(convertFailure(failure)));
    return result;
  }

  private RuntimeException convertFailure(Throwable failure) {
    if (failure.getCause() instanceof YardmasterException exception) {
      return exception;
    }
    if (!(failure.getCause() instanceof RpcException)) {
      scheduler.reportException(failure);
    }
    return new RpcException(Reason.REMOTE_FAILURE, failure.toString());
  }
}
