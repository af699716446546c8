package io.yardmaster.adoption.tier;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.HeartbeatRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.FragmentPages;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Blocking calls to storage nodes, with one virtual thread per node. Thread-safe. */
public record StorageTier(StorageClient client, Progress progress) {
  /** Decides how long a node that is down delays each step. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_CONCURRENT_NODES = 128;

  /** Describes the node at {@code address}, or throws {@code UNAVAILABLE}. Changes nothing (H3). */
  public NodeInfo fetchNodeInfo(String address) {
    Request probe =
        Request.newBuilder().setHeartbeat(HeartbeatRequest.getDefaultInstance()).build();
    return awaitReply(address, client.call(address, TrafficClass.COMMAND, probe, PROBE_TIMEOUT))
        .getHeartbeat()
        .getNodeInfo();
  }

  /**
   * Sends {@code request} under the node's own ids. Any status but OK throws {@code UNAVAILABLE}.
   */
  @CanIgnoreReturnValue
  public Reply callNode(ReachedNode node, Request.Builder request) {
    return callNode(node, request, CALL_TIMEOUT);
  }

  public Reply callNode(ReachedNode node, Request.Builder request, Duration timeout) {
    request.setClusterId(node.info().getClusterId()).setNodeId(node.id());
    Reply reply =
        awaitReply(
            node.address(),
            client.call(node.address(), TrafficClass.COMMAND, request.build(), timeout));
    if (reply.getStatus() != Status.OK) {
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "Node %s refused %s with %s: %s"
              .formatted(
                  node.address(), request.getBodyCase(), reply.getStatus(), reply.getMessage()));
    }
    return reply;
  }

  /** Returns the whole output of {@code fragment}, whose query id and timeout it sets. */
  public List<ColumnBatch> runFragment(
      ReachedNode node, ExecuteFragmentRequest.Builder fragment, Duration timeout) {
    return Futures.await(
        FragmentPages.readAllBatches(
            fragment
                .setQueryId(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE))
                .setTimeoutMillis(timeout.toMillis()),
            request ->
                CompletableFuture.supplyAsync(
                    () -> callNode(node, request, timeout), Thread::startVirtualThread)));
  }

  /** Runs {@code task} for all nodes concurrently, and returns its results in their order. */
  @CanIgnoreReturnValue
  public <N, R> List<R> mapNodes(String stepName, Collection<N> nodes, Function<N, R> task) {
    progress.printStep("%s on %d nodes", stepName, nodes.size());
    AtomicInteger finishedCount = new AtomicInteger();
    Function<N, R> countedTask =
        node -> {
          R result = task.apply(node);
          progress.printUpdate("  %d of %d nodes", finishedCount.incrementAndGet(), nodes.size());
          return result;
        };
    return nodes.stream()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_NODES, countedTask))
        .toList();
  }

  private static Reply awaitReply(String address, CompletableFuture<Reply> reply) {
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "Node %s did not answer: %s"
              .formatted(address, requireNonNull(e.getCause()).getMessage()),
          e);
    }
  }
}
