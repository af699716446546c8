package io.yardmaster.ingest.budget;

import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.EventLoop;
import io.yardmaster.ingest.proto.NodeBudget;
import io.yardmaster.ingest.proto.NodeBudgetReply;
import io.yardmaster.ingest.proto.NodeBudgetRequest;
import io.yardmaster.master.client.ClusterContext;
import io.yardmaster.master.proto.CoordinatorStatus;
import io.yardmaster.rpc.RpcMethod;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * This coordinator's copy of the node budgets. The live coordinator with the lowest address
 * computes them for all. With a controller on each, the least throttled one would have the highest
 * rowset counts, get its replicas merged first (P6), and never see a reason to slow down.
 */
final class SharedNodeBudgets {
  private static final RpcMethod<NodeBudgetRequest, NodeBudgetReply> UPDATE_BUDGETS =
      new RpcMethod<>(
          "ingest.update_budgets", NodeBudgetRequest.parser(), NodeBudgetReply.parser());
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final ClusterContext cluster;
  private final EventLoop loop;
  private final String ownAddress;
  private final NodeBudgetController controller;
  private final Long2DoubleMap intervalsByNodeId = new Long2DoubleOpenHashMap();

  /** The last budgets from another coordinator, in case this one has to take over. */
  private List<NodeBudget> remoteBudgets = List.of();

  /** Also read by the metrics thread. */
  private volatile double maxIntervalSeconds;

  SharedNodeBudgets(ClusterContext cluster, EventLoop loop) {
    this.cluster = cluster;
    this.loop = loop;
    ownAddress = cluster.settings().get(CoordinatorSettings.RPC_ADDRESS);
    controller = new NodeBudgetController(cluster, loop);
    cluster
        .peerServer()
        .register(
            UPDATE_BUDGETS,
            request -> CompletableFuture.supplyAsync(() -> answerRequest(request), loop));
  }

  double getIntervalSeconds(long nodeId) {
    return intervalsByNodeId.get(nodeId);
  }

  double getMaxIntervalSeconds() {
    return maxIntervalSeconds;
  }

  /** Reports saturated nodes and fetches the budgets. Without a reply the old ones stay. */
  void exchangeBudgets(Set<Long> saturatedNodeIds) {
    String address =
        cluster.health().getLiveCoordinators().stream()
            .map(CoordinatorStatus::getRpcAddress)
            .min(Comparator.naturalOrder())
            .orElse(ownAddress);
    NodeBudgetRequest request =
        NodeBudgetRequest.newBuilder().addAllSaturatedNodeIds(saturatedNodeIds).build();
    cluster
        .peerClient()
        .call(address, UPDATE_BUDGETS, request, TIMEOUT)
        .thenAcceptAsync(
            reply -> replaceBudgets(reply.getBudgetsList(), !address.equals(ownAddress)), loop);
  }

  void clearBudgets() {
    replaceBudgets(List.of(), /* remote= */ false);
  }

  private NodeBudgetReply answerRequest(NodeBudgetRequest request) {
    controller.adoptBudgets(remoteBudgets);
    remoteBudgets = List.of();
    return controller.updateBudgets(request);
  }

  private void replaceBudgets(List<NodeBudget> budgets, boolean remote) {
    remoteBudgets = remote ? budgets : List.of();
    intervalsByNodeId.clear();
    budgets.forEach(
        budget -> intervalsByNodeId.put(budget.getNodeId(), budget.getIntervalSeconds()));
    maxIntervalSeconds = intervalsByNodeId.values().doubleStream().max().orElse(0);
  }
}
