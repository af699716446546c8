package io.yardmaster.cluster;

import com.google.common.collect.Maps;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.rpc.TrafficClass;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds the nodes that answer the master but not this coordinator, whose loads and scans on them
 * would time out. Probes run on the event loop; the getters are thread-safe.
 */
final class NodeReachability {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Each round probes this many nodes in turn, and all whose last probe failed. */
  private static final int NODES_PER_ROUND = 32;

  /** Its 2 KB of unused tablet ids do not pass a link that loses only large packets. */
  private static final GetReplicasRequest PROBE =
      GetReplicasRequest.newBuilder()
          .addAllTabletIds(Collections.nCopies(230, Long.MAX_VALUE))
          .build();

  /** The node refuses it on admission, and names each of the missing replicas in 2 KB (Q2). */
  private static final Plan LARGE_REPLY_PLAN = createScanOfMissingReplicas(100);

  private final MetadataView metadata;
  private final StallDetectingStorageClient storageClient;
  private final Supplier<ClusterStatus> statusSupplier;
  private final EventLoop loop;

  /** By node id: the time of the master's last heartbeat when the first probe had failed. */
  private final Map<Long, Long> heartbeatMillisAtFailure = new HashMap<>();

  /** The nodes whose probes request a large reply, from a stalled call until a probe succeeds. */
  private final Set<Long> stalledNodeIds = new HashSet<>();

  private volatile List<String> unreachableAddresses = List.of();
  private volatile boolean isolated;
  private volatile boolean reachesMajorities = true;
  private int nextNodeIndex;

  NodeReachability(
      MetadataView metadata,
      StallDetectingStorageClient storageClient,
      Supplier<ClusterStatus> statusSupplier,
      EventLoop loop) {
    this.metadata = metadata;
    this.storageClient = storageClient;
    this.statusSupplier = statusSupplier;
    this.loop = loop;
  }

  void start() {
    loop.schedule(INTERVAL, this::probeNodes);
  }

  List<String> getUnreachableAddresses() {
    return unreachableAddresses;
  }

  /** See {@link ClusterHealth#isIsolatedFromNodes}. */
  boolean isIsolated() {
    return isolated;
  }

  /** Returns whether at least half of the live nodes answer, and a majority of each tablet's. */
  boolean reachesMajorities() {
    return reachesMajorities;
  }

  CompletableFuture<Reply> sendProbe(MetadataImage image, long nodeId) {
    return sendProbe(image, nodeId, image.newRequest(nodeId).setGetReplicas(PROBE));
  }

  private CompletableFuture<Reply> sendProbe(
      MetadataImage image, long nodeId, Request.Builder request) {
    return storageClient.call(
        image.getNode(nodeId).getAddress(), TrafficClass.PROBE, request.build(), TIMEOUT);
  }

  private CompletableFuture<Reply> sendLargeReplyProbe(MetadataImage image, long nodeId) {
    Request.Builder request = image.newRequest(nodeId);
    request
        .getExecuteFragmentBuilder()
        .setQueryId(loop.nanoTime())
        // No query has this many fragments.
        .setFragmentId(Integer.MAX_VALUE)
        .setPlan(LARGE_REPLY_PLAN)
        .setTimeoutMillis(TIMEOUT.toMillis());
    return sendProbe(image, nodeId, request);
  }

  private static Plan createScanOfMissingReplicas(int replicaCount) {
    ScanReplicas.Builder replicas = ScanReplicas.newBuilder();
    for (int index = 0; index < replicaCount; index++) {
      replicas.addTabletIds(Long.MAX_VALUE - index).addReplicaIds(Long.MAX_VALUE).addVersions(1);
    }
    return Plan.newBuilder()
        .addNodes(
            PlanNode.newBuilder().setScan(PlanNode.Scan.newBuilder().setIncludeTabletId(true)))
        .addScanReplicas(replicas)
        .build();
  }

  private void probeNodes() {
    MetadataImage image = metadata.getImage();
    List<Long> liveNodeIds =
        statusSupplier.get().getNodesList().stream()
            .filter(node -> node.getAlive() && image.nodes().containsKey(node.getNodeId()))
            .map(NodeStatus::getNodeId)
            .toList();
    heartbeatMillisAtFailure.keySet().retainAll(Set.copyOf(liveNodeIds));
    Set<String> stalledAddresses = storageClient.pollStalledAddresses();
    stalledNodeIds.retainAll(Set.copyOf(liveNodeIds));
    liveNodeIds.stream()
        .filter(nodeId -> stalledAddresses.contains(image.getNode(nodeId).getAddress()))
        .forEach(stalledNodeIds::add);
    Set<Long> nodeIds = new TreeSet<>(heartbeatMillisAtFailure.keySet());
    nodeIds.addAll(stalledNodeIds);
    for (int count = 0; count < Math.min(NODES_PER_ROUND, liveNodeIds.size()); count++) {
      nextNodeIndex = (nextNodeIndex + 1) % liveNodeIds.size();
      nodeIds.add(liveNodeIds.get(nextNodeIndex));
    }
    Map<Long, CompletableFuture<Boolean>> results =
        Maps.toMap(
            nodeIds,
            nodeId ->
                (stalledNodeIds.contains(nodeId)
                        ? sendLargeReplyProbe(image, nodeId)
                        : sendProbe(image, nodeId))
                    .handle((_, failure) -> failure == null));
    var _ =
        CompletableFuture.allOf(results.values().toArray(CompletableFuture<?>[]::new))
            .thenRunAsync(() -> finishRound(image, results, liveNodeIds.size()), loop);
  }

  private void finishRound(
      MetadataImage image, Map<Long, CompletableFuture<Boolean>> results, int liveNodeCount) {
    loop.schedule(INTERVAL, this::probeNodes);
    LongSet nodeIds = new LongLinkedOpenHashSet();
    for (NodeStatus node : statusSupplier.get().getNodesList()) {
      CompletableFuture<Boolean> result = results.get(node.getNodeId());
      if (result == null) {
        continue;
      }
      if (result.join()) {
        heartbeatMillisAtFailure.remove(node.getNodeId());
        stalledNodeIds.remove(node.getNodeId());
        continue;
      }
      // A node that is down fails the master's heartbeats too, before the master calls it dead.
      Long earlierMillis =
          heartbeatMillisAtFailure.putIfAbsent(node.getNodeId(), node.getLastHeartbeatMillis());
      if (earlierMillis != null
          && node.getAlive()
          && node.getLastHeartbeatMillis() != earlierMillis
          && node.getLastHeartbeatMillis() != 0) {
        nodeIds.add(node.getNodeId());
      }
    }
    unreachableAddresses =
        nodeIds.longStream().mapToObj(nodeId -> image.getNode(nodeId).getAddress()).toList();
    boolean reachedMajorities = reachesMajorities;
    reachesMajorities =
        nodeIds.isEmpty()
            || (nodeIds.size() * 2 <= liveNodeCount
                && image.partitions().values().stream()
                    .noneMatch(partition -> lacksMajority(partition.layout(), nodeIds)));
    // After one more round, the status shows whether this coordinator is the only one affected.
    isolated = !reachedMajorities && !reachesMajorities && hasConnectedPeer();
  }

  /** Without such a peer, a fault of the nodes would make every coordinator unready. */
  private boolean hasConnectedPeer() {
    return statusSupplier.get().getCoordinatorsList().stream()
        .filter(peer -> peer.getAlive() && peer.getServing())
        .anyMatch(peer -> peer.getReachesMajorities() || !peer.getMissesLiveNodes());
  }

  private static boolean lacksMajority(TabletLayout layout, LongSet unreachableNodeIds) {
    IntPredicate isReachable = slot -> !unreachableNodeIds.contains(layout.getNodeId(slot));
    return unreachableNodeIds.longStream().anyMatch(layout::hasReplicaOn)
        && IntStream.range(0, layout.getBucketCount())
            .anyMatch(
                bucket ->
                    !layout.hasMajority(bucket, isReachable)
                        && layout.hasMajority(bucket, _ -> true));
  }
}
