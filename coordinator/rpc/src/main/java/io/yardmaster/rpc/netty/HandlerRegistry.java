package io.yardmaster.rpc.netty;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.EncodedReport;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcException.Reason;
import io.yardmaster.rpc.RpcMethod;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dispatches local and remote requests to their handlers. Thread-safe. */
final class HandlerRegistry implements PeerServer {
  private static final Logger logger = LoggerFactory.getLogger(HandlerRegistry.class);

  private final Map<String, Registration<?, ?>> registrations = new ConcurrentHashMap<>();
  private volatile ReportHandler reportHandler = _ -> Status.BUSY;

  private record Registration<Q extends MessageLite, R extends MessageLite>(
      RpcMethod<Q, R> method, BiFunction<Q, Runnable, CompletableFuture<R>> handler) {
    CompletableFuture<R> handleEncodedRequest(ByteBuffer request, Runnable reservationListener)
        throws IOException {
      return handleRequest(method.requestParser().parseFrom(request), reservationListener);
    }

    /** Fails only with a {@link YardmasterException} or a {@code REMOTE_FAILURE}. */
    CompletableFuture<R> handleRequest(Q request, Runnable reservationListener) {
      CompletableFuture<R> result = new CompletableFuture<>();
      CompletableFuture.completedFuture(request)
          .thenCompose(_ -> handler.apply(request, reservationListener))
          .whenComplete(
              (reply, failure) -> {
                if (failure == null) {
                  result.complete(reply);
                } else {
                  result.completeExceptionally(convertFailure(requireNonNull(failure.getCause())));
                }
              });
      return result;
    }

    private RuntimeException convertFailure(Throwable failure) {
      if (failure instanceof YardmasterException exception) {
        return exception;
      }
      // The reason of a handler's own failed call says nothing about the call that it serves.
      if (!(failure instanceof RpcException)) {
        logger.warn("Handler of method={} failed", method.name(), failure);
      }
      return new RpcException(
          Reason.REMOTE_FAILURE,
          "Handler of method=%s failed: %s".formatted(method.name(), failure));
    }
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, Handler<Q, R> handler) {
    addRegistration(new Registration<>(method, (request, _) -> handler.handleRequest(request)));
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void registerReserving(
      RpcMethod<Q, R> method, ReservingHandler<Q, R> handler) {
    addRegistration(
        new Registration<>(
            method,
            (request, reservationListener) ->
                handler
                    .acceptRequest(request)
                    .thenCompose(
                        reply -> {
                          reservationListener.run();
                          return reply;
                        })));
  }

  private void addRegistration(Registration<?, ?> registration) {
    String name = registration.method().name();
    checkState(
        registrations.putIfAbsent(name, registration) == null,
        "method=%s already has a handler",
        name);
  }

  @Override
  public void registerReportHandler(ReportHandler handler) {
    reportHandler = handler;
  }

  Status acceptReport(EncodedReport report) {
    return reportHandler.acceptReport(report);
  }

  int getQueueWeight(String methodName) {
    Registration<?, ?> registration = registrations.get(methodName);
    return registration == null ? 1 : registration.method().trafficClass().getQueueWeight();
  }

  /** {@code reservationListener} runs, on any thread, if a {@link ReservingHandler} accepts it. */
  CompletableFuture<? extends MessageLite> handleRemoteRequest(
      String methodName, ByteBuffer request, Runnable reservationListener) throws IOException {
    Registration<?, ?> registration = registrations.get(methodName);
    if (registration == null) {
      return HandlerRegistry.<MessageLite>refuseUnknownMethod(methodName);
    }
    return registration.handleEncodedRequest(request, reservationListener);
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> handleLocalRequest(
      RpcMethod<Q, R> method, Q request) {
    @SuppressWarnings("unchecked") // A method's name determines its types.
    Registration<Q, R> registration = (Registration<Q, R>) registrations.get(method.name());
    return registration == null
        ? refuseUnknownMethod(method.name())
        : registration.handleRequest(request, () -> {});
  }

  private static <R> CompletableFuture<R> refuseUnknownMethod(String methodName) {
    return CompletableFuture.failedFuture(
        new RpcException(
            Reason.REMOTE_FAILURE,
            "The coordinator has no handler for method=%s; it may still be starting"
                .formatted(methodName)));
  }
}
