package io.yardmaster.cluster.topology;

import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Combines the image, the master's status, the results of {@link NodeProber} and the penalties that
 * callers report.
 */
public final class ClusterTopology implements Topology {
  private static final long NO_PENALTY = Long.MIN_VALUE;

  private static final class NodeState {
    final AtomicLong penaltyEndNanos = new AtomicLong(NO_PENALTY);
  }

  /** The ids of the drained ones of {@code nodes}. */
  private record DrainedNodes(Map<Long, StorageNode> nodes, LongSet nodeIds) {}

  private final Supplier<MetadataImage> imageSupplier;
  private final EventLoop clock;
  private final ScanMeter scanMeter;

  /** Copied on write, which is once for each added or dropped node. */
  private final AtomicReference<Long2ObjectMap<NodeState>> statesByNodeId =
      new AtomicReference<>(new Long2ObjectOpenHashMap<>());

  private volatile LongSet deadNodeIds = new LongOpenHashSet();
  private volatile LongSet ownZoneNodeIds = new LongOpenHashSet();
  private volatile DrainedNodes drainedNodes = new DrainedNodes(Map.of(), LongSet.of());
  private volatile List<String> unreachableAddresses = List.of();
  private volatile boolean isolated;

  public ClusterTopology(Supplier<MetadataImage> imageSupplier, EventLoop clock) {
    this.imageSupplier = imageSupplier;
    this.clock = clock;
    scanMeter = new ScanMeter(clock);
  }

  @Override
  public boolean isInOwnZone(long nodeId) {
    return ownZoneNodeIds.contains(nodeId);
  }

  @Override
  public boolean isAlive(long nodeId) {
    return !deadNodeIds.contains(nodeId);
  }

  @Override
  public NodeHealth getHealth(long nodeId) {
    if (!isAlive(nodeId)) {
      return NodeHealth.DEAD;
    }
    if (isDrained(nodeId)) {
      return NodeHealth.DRAINED;
    }
    NodeState state = statesByNodeId.get().get(nodeId);
    return state != null && isPenalized(state) ? NodeHealth.PENALIZED : NodeHealth.HEALTHY;
  }

  @Override
  public void penalizeNode(long nodeId, Duration duration) {
    getOrCreateState(nodeId)
        .penaltyEndNanos
        .accumulateAndGet(clock.nanoTime() + duration.toNanos(), Math::max);
  }

  @Override
  public ScanMeter getScanMeter() {
    return scanMeter;
  }

  @Override
  public List<String> getUnreachableAddresses() {
    return unreachableAddresses;
  }

  @Override
  public boolean isIsolated() {
    return isolated;
  }

  /** Takes the dead nodes from the master's latest {@code status}. */
  public void updateLiveness(ClusterStatus status) {
    deadNodeIds =
        LongOpenHashSet.toSet(
            status.getNodesList().stream()
                .filter(node -> !node.getAlive())
                .mapToLong(NodeStatus::getNodeId));
  }

  /** Takes the nodes of this coordinator's {@code zone}, which may be empty, from the image. */
  public void updateOwnZone(String zone) {
    if (!zone.isEmpty()) {
      ownZoneNodeIds =
          LongOpenHashSet.toSet(
              imageSupplier.get().nodes().values().stream()
                  .filter(node -> node.getZone().equals(zone))
                  .mapToLong(StorageNode::getId));
    }
  }

  void updateReachability(List<String> unreachableAddresses, boolean isolated) {
    this.unreachableAddresses = unreachableAddresses;
    this.isolated = isolated;
  }

  void removeDroppedNodes() {
    Set<Long> nodeIds = imageSupplier.get().nodes().keySet();
    scanMeter.retainNodes(nodeIds);
    statesByNodeId.updateAndGet(
        states -> {
          if (nodeIds.containsAll(states.keySet())) {
            return states;
          }
          Long2ObjectMap<NodeState> copy = new Long2ObjectOpenHashMap<>(states);
          copy.keySet().retainAll(nodeIds);
          return copy;
        });
  }

  /** Follows the image at once, so that a query after the read barrier avoids the node. */
  @SuppressWarnings("ReferenceEquality") // Images share what has not changed.
  private boolean isDrained(long nodeId) {
    Map<Long, StorageNode> nodes = imageSupplier.get().nodes();
    DrainedNodes drained = drainedNodes;
    if (drained.nodes() != nodes) {
      drained =
          new DrainedNodes(
              nodes,
              LongOpenHashSet.toSet(
                  nodes.values().stream()
                      .filter(StorageNode::getDrained)
                      .mapToLong(StorageNode::getId)));
      drainedNodes = drained;
    }
    return drained.nodeIds().contains(nodeId);
  }

  /** Clears an expired penalty, so that later calls do not read the clock. */
  private boolean isPenalized(NodeState state) {
    long endNanos = state.penaltyEndNanos.get();
    if (endNanos == NO_PENALTY) {
      return false;
    }
    if (clock.nanoTime() - endNanos < 0) {
      return true;
    }
    state.penaltyEndNanos.compareAndSet(endNanos, NO_PENALTY);
    return false;
  }

  private NodeState getOrCreateState(long nodeId) {
    while (true) {
      Long2ObjectMap<NodeState> states = statesByNodeId.get();
      NodeState state = states.get(nodeId);
      if (state != null) {
        return state;
      }
      Long2ObjectMap<NodeState> copy = new Long2ObjectOpenHashMap<>(states);
      copy.put(nodeId, new NodeState());
      statesByNodeId.compareAndSet(states, copy);
    }
  }
}
