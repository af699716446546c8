package io.yardmaster.rpc.netty;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.yardmaster.rpc.RpcException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The connections of one traffic class, one per address, and the traffic class's metrics.
 * Thread-safe.
 *
 * @param <F> a reply frame
 */
final class ConnectionPool<F> {
  private final Function<String, CallQueue<F>> queueFactory;
  private final Map<String, CallQueue<F>> queuesByAddress = new ConcurrentHashMap<>();
  private final Counter callCounter;
  private final Counter requestByteCounter;
  private final Counter unansweredCallCounter;

  ConnectionPool(
      Enum<?> trafficClass, MeterRegistry registry, Function<String, CallQueue<F>> queueFactory) {
    this.queueFactory = queueFactory;
    Tags tags = Tags.of("lane", trafficClass.name().toLowerCase(Locale.ROOT));
    callCounter = registry.counter("yardmaster.rpc.calls", tags);
    requestByteCounter = registry.counter("yardmaster.rpc.request.bytes", tags);
    unansweredCallCounter = registry.counter("yardmaster.rpc.unanswered.calls", tags);
  }

  <R> CompletableFuture<R> submitCall(String address, Call<F, R> call, Duration timeout) {
    callCounter.increment();
    requestByteCounter.increment(call.getRequestBytes());
    CompletableFuture<R> result =
        queuesByAddress.computeIfAbsent(address, queueFactory).submitCall(call, timeout);
    result.whenComplete(
        (_, failure) -> {
          if (failure instanceof RpcException) {
            unansweredCallCounter.increment();
          }
        });
    return result;
  }

  void openConnection(String address) {
    queuesByAddress.computeIfAbsent(address, queueFactory).openConnection();
  }

  /** Fails the calls that still wait for a connection. The event loops must have terminated. */
  void failRemainingCalls() {
    queuesByAddress.values().forEach(queue -> queue.onDisconnected("the transport is closed"));
  }
}
