package io.yardmaster.cluster.topology;

import com.google.common.collect.Maps;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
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
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures the nodes' latency for a {@link ClusterTopology}, and finds those that answer the master
 * but not this coordinator, whose loads and scans on them would time out. Confined to its loop.
 */
public final class NodeProber {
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

  private final ClusterTopology topology;
  private final Supplier<MetadataImage> imageSupplier;
  private final Function<MetadataImage, ReplicaIndex> replicaIndexer;
  private final StallDetectingStorageClient storageClient;
  private final EventLoop loop;

  /** By node id: the time of the master's last heartbeat when the first probe had failed. */
  private final Map<Long, Long> heartbeatMillisAtFailure = new HashMap<>();

  /** The nodes whose probes request a large reply, from a stalled call until a probe succeeds. */
  private final Set<Long> stalledNodeIds = new HashSet<>();

  /** The nodes that answer this coordinator, although the master has found them dead. */
  private final LongSet reachedDeadNodeIds = new LongOpenHashSet();

  private ClusterStatus status = ClusterStatus.getDefaultInstance();

  /** Whether at least half of the live nodes answer, and a majority of each tablet's. */
  private boolean reachesMajorities = true;

  private int nextNodeIndex;
  private int deadNodeProbeCount;

  public NodeProber(
      ClusterTopology topology,
      Supplier<MetadataImage> imageSupplier,
      Function<MetadataImage, ReplicaIndex> replicaIndexer,
      StorageClient storageClient,
      EventLoop loop) {
    this.topology = topology;
    this.imageSupplier = imageSupplier;
    this.replicaIndexer = replicaIndexer;
    this.storageClient = new StallDetectingStorageClient(storageClient, loop);
    this.loop = loop;
  }

  public void start() {
    loop.schedule(INTERVAL, this::probeNodes);
  }

  /** Returns the thread-safe client whose stalled calls make this class probe their nodes. */
  public StorageClient getMonitoredClient() {
    return storageClient;
  }

  /** Passes the master's latest status to the topology, and probes one of its dead nodes. */
  public void updateStatus(ClusterStatus status, String ownZone) {
    this.status = status;
    topology.updateLiveness(status);
    topology.updateOwnZone(ownZone);
    long[] deadNodeIds =
        status.getNodesList().stream()
            .filter(node -> !node.getAlive())
            .mapToLong(NodeStatus::getNodeId)
            .toArray();
    reachedDeadNodeIds.removeIf(topology::isAlive);
    if (deadNodeIds.length > 0) {
      probeDeadNode(deadNodeIds[Math.floorMod(deadNodeProbeCount++, deadNodeIds.length)]);
    }
  }

  /** Sets the fields of {@code heartbeat} that tell the master which nodes answer here. */
  public void reportReachability(CoordinatorStatus.Builder heartbeat) {
    heartbeat
        .setReachesDeadNodes(!reachedDeadNodeIds.isEmpty())
        .setMissesLiveNodes(!topology.getUnreachableAddresses().isEmpty())
        .setReachesMajorities(reachesMajorities);
  }

  /** Finds out whether the node is down, or only cut off from the master. */
  private void probeDeadNode(long nodeId) {
    MetadataImage image = imageSupplier.get();
    if (!image.nodes().containsKey(nodeId)) {
      return;
    }
    var _ =
        sendProbe(image, nodeId)
            .whenCompleteAsync(
                (reply, failure) -> {
                  if (failure == null
                      && reply.getStatus() == Status.OK
                      && reply.getEpoch() <= image.epoch()) {
                    reachedDeadNodeIds.add(nodeId);
                  } else {
                    reachedDeadNodeIds.remove(nodeId);
                  }
                },
                loop);
  }

  private CompletableFuture<Reply> sendProbe(MetadataImage image, long nodeId) {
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
    topology.removeDroppedNodes();
    MetadataImage image = imageSupplier.get();
    List<Long> liveNodeIds =
        status.getNodesList().stream()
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
    for (NodeStatus node : status.getNodesList()) {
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
        // Until the next round has ended, so that no scan has to fail on the node first.
        topology.penalizeNode(node.getNodeId(), TIMEOUT.plus(INTERVAL.multipliedBy(2)));
      }
    }
    boolean reachedMajorities = reachesMajorities;
    reachesMajorities =
        nodeIds.isEmpty()
            || (nodeIds.size() * 2 <= liveNodeCount && !hasTabletWithoutMajority(image, nodeIds));
    // After one more round, the status shows whether this coordinator is the only one affected.
    boolean isolated = !reachedMajorities && !reachesMajorities && hasConnectedPeer();
    topology.updateReachability(
        nodeIds.longStream().mapToObj(nodeId -> image.getNode(nodeId).getAddress()).toList(),
        isolated);
  }

  private boolean hasTabletWithoutMajority(MetadataImage image, LongSet unreachableNodeIds) {
    ReplicaIndex index = replicaIndexer.apply(image);
    return unreachableNodeIds
        .longStream()
        .flatMap(nodeId -> index.listPartitionIds(nodeId).longStream())
        .distinct()
        .anyMatch(
            id -> lacksMajority(index.getImage().getPartition(id).layout(), unreachableNodeIds));
  }

  /** Without such a peer, a fault of the nodes would make every coordinator unready. */
  private boolean hasConnectedPeer() {
    return status.getCoordinatorsList().stream()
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
