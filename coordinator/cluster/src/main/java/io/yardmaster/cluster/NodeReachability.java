package io.yardmaster.cluster;

import com.google.common.collect.Maps;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.Reply;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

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

  private final MetadataView metadata;
  private final StorageClient storageClient;
  private final Supplier<ClusterStatus> statusSupplier;
  private final EventLoop loop;

  /** By node id: the time of the master's last heartbeat when the first probe had failed. */
  private final Map<Long, Long> heartbeatMillisAtFailure = new HashMap<>();

  private volatile List<String> unreachableAddresses = List.of();
  private volatile boolean isolated;
  private int nextNodeIndex;

  NodeReachability(
      MetadataView metadata,
      StorageClient storageClient,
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

  /** Returns whether most of the live nodes are unreachable. */
  boolean isIsolated() {
    return isolated;
  }

  CompletableFuture<Reply> sendProbe(MetadataImage image, long nodeId) {
    return storageClient.call(
        image.getNode(nodeId).getAddress(),
        TrafficClass.PROBE,
        image.newRequest(nodeId).setGetReplicas(PROBE).build(),
        TIMEOUT);
  }

  private void probeNodes() {
    MetadataImage image = metadata.getImage();
    List<Long> liveNodeIds =
        statusSupplier.get().getNodesList().stream()
            .filter(node -> node.getAlive() && image.nodes().containsKey(node.getNodeId()))
            .map(NodeStatus::getNodeId)
            .toList();
    heartbeatMillisAtFailure.keySet().retainAll(Set.copyOf(liveNodeIds));
    Set<Long> nodeIds = new TreeSet<>(heartbeatMillisAtFailure.keySet());
    for (int count = 0; count < Math.min(NODES_PER_ROUND, liveNodeIds.size()); count++) {
      nextNodeIndex = (nextNodeIndex + 1) % liveNodeIds.size();
      nodeIds.add(liveNodeIds.get(nextNodeIndex));
    }
    Map<Long, CompletableFuture<Boolean>> results =
        Maps.toMap(
            nodeIds, nodeId -> sendProbe(image, nodeId).handle((_, failure) -> failure == null));
    var _ =
        CompletableFuture.allOf(results.values().toArray(CompletableFuture<?>[]::new))
            .thenRunAsync(() -> finishRound(image, results, liveNodeIds.size()), loop);
  }

  private void finishRound(
      MetadataImage image, Map<Long, CompletableFuture<Boolean>> results, int liveNodeCount) {
    loop.schedule(INTERVAL, this::probeNodes);
    List<String> addresses = new ArrayList<>();
    for (NodeStatus node : statusSupplier.get().getNodesList()) {
      CompletableFuture<Boolean> result = results.get(node.getNodeId());
      if (result == null) {
        continue;
      }
      if (result.join()) {
        heartbeatMillisAtFailure.remove(node.getNodeId());
        continue;
      }
      // A node that is down fails the master's heartbeats too, before the master calls it dead.
      Long earlierMillis =
          heartbeatMillisAtFailure.putIfAbsent(node.getNodeId(), node.getLastHeartbeatMillis());
      if (earlierMillis != null
          && node.getAlive()
          && node.getLastHeartbeatMillis() != earlierMillis
          && node.getLastHeartbeatMillis() != 0) {
        addresses.add(image.getNode(node.getNodeId()).getAddress());
      }
    }
    unreachableAddresses = List.copyOf(addresses);
    isolated = addresses.size() * 2 > liveNodeCount;
  }
}
