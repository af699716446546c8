package io.yardmaster.cluster.topology;

import io.yardmaster.common.EventLoop;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/**
 * Finds the nodes whose replies to reads or writes do not arrive. A lost reply blocks all later
 * ones on its connection, so one sampled call of each connection suffices.
 */
final class StallDetectingStorageClient implements StorageClient {
  private static final Duration STALL_THRESHOLD = Duration.ofSeconds(2);

  private record Connection(String address, TrafficClass trafficClass) {}

  /** {@code outcome} does not retain the reply, which can be large. */
  private record SampledCall(CompletableFuture<Void> outcome, long startNanos) {}

  private final StorageClient delegate;
  private final EventLoop clock;
  private final Map<Connection, SampledCall> sampledCalls = new ConcurrentHashMap<>();

  StallDetectingStorageClient(StorageClient delegate, EventLoop clock) {
    this.delegate = delegate;
    this.clock = clock;
  }

  @Override
  public CompletableFuture<Reply> call(
      String address, TrafficClass trafficClass, Request request, Duration timeout) {
    CompletableFuture<Reply> reply = delegate.call(address, trafficClass, request, timeout);
    if (trafficClass == TrafficClass.QUERY
        || trafficClass == TrafficClass.WRITE
        || trafficClass == TrafficClass.BULK_WRITE) {
      Connection connection = new Connection(address, trafficClass);
      SampledCall previous = sampledCalls.get(connection);
      if (previous == null || previous.outcome().state() == Future.State.SUCCESS) {
        sampledCalls.put(connection, new SampledCall(reply.thenRun(() -> {}), clock.nanoTime()));
      }
    }
    return reply;
  }

  @Override
  public void connectToNode(String address, TrafficClass trafficClass) {
    delegate.connectToNode(address, trafficClass);
  }

  /** Returns the addresses of the sampled calls that are still without a reply, each call once. */
  Set<String> pollStalledAddresses() {
    Set<String> addresses = new HashSet<>();
    sampledCalls.forEach(
        (connection, call) -> {
          if (clock.nanoTime() - call.startNanos() >= STALL_THRESHOLD.toNanos()
              && sampledCalls.remove(connection, call)
              && call.outcome().state() != Future.State.SUCCESS) {
            addresses.add(connection.address());
          }
        });
    return addresses;
  }
}
