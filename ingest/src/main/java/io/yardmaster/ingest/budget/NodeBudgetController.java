package io.yardmaster.ingest.budget;

import com.google.common.collect.Collections2;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.EventLoop;
import io.yardmaster.ingest.proto.NodeBudget;
import io.yardmaster.ingest.proto.NodeBudgetReply;
import io.yardmaster.ingest.proto.NodeBudgetRequest;
import io.yardmaster.master.client.ClusterContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.GetCountersRequest;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.Lane;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Runs a {@link NodeThrottle} for each node that a coordinator has found saturated, from the node's
 * own counts of published and merged rowsets. Other nodes are not polled.
 */
final class NodeBudgetController {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Without requests, loading has stopped or another coordinator has taken over. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterContext cluster;
  private final EventLoop loop;
  private final SortedMap<Long, NodeThrottle> throttles = new TreeMap<>();
  private long requestNanos;

  NodeBudgetController(ClusterContext cluster, EventLoop loop) {
    this.cluster = cluster;
    this.loop = loop;
  }

  NodeBudgetReply updateBudgets(NodeBudgetRequest request) {
    requestNanos = loop.nanoTime();
    for (long nodeId : request.getSaturatedNodeIdsList()) {
      getOrCreateThrottle(NodeBudget.newBuilder().setNodeId(nodeId).build()).markSaturated();
    }
    return NodeBudgetReply.newBuilder()
        .addAllBudgets(Collections2.transform(throttles.values(), NodeThrottle::getBudget))
        .build();
  }

  /** Continues from the budgets of another coordinator's controller. */
  void adoptBudgets(List<NodeBudget> budgets) {
    budgets.forEach(this::getOrCreateThrottle);
  }

  @CanIgnoreReturnValue
  private NodeThrottle getOrCreateThrottle(NodeBudget initial) {
    if (throttles.isEmpty()) {
      loop.schedule(POLL_INTERVAL, this::pollNodes);
    }
    return throttles.computeIfAbsent(initial.getNodeId(), _ -> new NodeThrottle(initial));
  }

  private void pollNodes() {
    MetadataImage image = cluster.metadata().getImage();
    boolean idle = loop.nanoTime() - requestNanos > IDLE_TIMEOUT.toNanos();
    throttles
        .entrySet()
        .removeIf(entry -> idle || entry.getValue().isExpired() || !isLive(image, entry.getKey()));
    throttles.forEach((nodeId, throttle) -> pollNode(image, nodeId, throttle));
    if (!throttles.isEmpty()) {
      loop.schedule(POLL_INTERVAL, this::pollNodes);
    }
  }

  private boolean isLive(MetadataImage image, long nodeId) {
    return image.nodes().containsKey(nodeId) && cluster.health().isNodeAlive(nodeId);
  }

  private void pollNode(MetadataImage image, long nodeId, NodeThrottle throttle) {
    Request request =
        image.newRequest(nodeId).setGetCounters(GetCountersRequest.getDefaultInstance()).build();
    cluster
        .storageClient()
        .call(image.getNode(nodeId).getAddress(), Lane.WRITE, request, POLL_INTERVAL)
        .thenAcceptAsync(
            reply -> {
              if (reply.getStatus() == Status.OK) {
                throttle.recordCounters(reply.getGetCounters(), loop.nanoTime());
              }
            },
            loop);
  }
}
