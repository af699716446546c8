package io.yardmaster.master.member;

import com.google.common.collect.Sets;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.proto.StorageNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Tracks the zones that are lost. Their replicas stay where they are, because copying them would
 * take longer than most outages, and would slow down the zones that now carry all the traffic.
 */
final class ZoneMonitor {
  private final MasterContext masterContext;
  private final LongPredicate isAlive;
  private final Map<String, Long> returnNanosByZone = new HashMap<>();
  private Set<String> lostZones = Set.of();

  ZoneMonitor(MasterContext masterContext, LongPredicate isAlive) {
    this.masterContext = masterContext;
    this.isAlive = isAlive;
  }

  /**
   * Must run whenever a node has died or returned, or the image's nodes have changed. Nodes that
   * have never answered, or are decommissioning, do not count.
   */
  void updateZones() {
    Map<String, List<StorageNode>> nodesByZone =
        masterContext.getImage().nodes().values().stream()
            .filter(node -> !node.getDecommissioning() && !node.getIncarnationId().isEmpty())
            .collect(
                Collectors.groupingBy(StorageNode::getZone, TreeMap::new, Collectors.toList()));
    Set<String> currentLostZones = new HashSet<>();
    nodesByZone.forEach(
        (zone, nodes) -> {
          List<StorageNode> deadNodes =
              nodes.stream().filter(node -> !isAlive.test(node.getId())).toList();
          if (!zone.isEmpty()
              && nodesByZone.size() > 1
              && isOutage(deadNodes, nodes.size() - deadNodes.size())) {
            currentLostZones.add(zone);
            masterContext.raiseAlert(
                getAlertKey(zone),
                _ -> true,
                "Zone '%1$s' is lost: %2$d of its %3$d backends are dead. Their replicas are rebuilt only as far as a tablet needs them for a majority. If it will not return, run ALTER SYSTEM DECOMMISSION ZONE '%1$s'"
                    .formatted(zone, deadNodes.size(), nodes.size()));
          }
        });
    for (String zone : Sets.difference(lostZones, currentLostZones)) {
      masterContext.clearAlert(getAlertKey(zone));
      returnNanosByZone.put(zone, masterContext.nanoTime());
    }
    lostZones = currentLostZones;
  }

  /** Beside a live node, those that died earlier and have been replaced are no evidence. */
  private boolean isOutage(List<StorageNode> deadNodes, int liveNodeCount) {
    long deadCount =
        deadNodes.stream()
            .filter(
                node ->
                    liveNodeCount == 0
                        || masterContext.getReplicaIndex().getReplicaCount(node.getId()) > 0)
            .count();
    return deadCount > Math.max(1, liveNodeCount);
  }

  int getLostZoneCount() {
    return lostZones.size();
  }

  boolean isLost(String zone) {
    return lostZones.contains(zone);
  }

  /** A zone's nodes return one by one, so the last ones get a new grace period. */
  boolean retainsDeadNodes(String zone) {
    Long returnNanos = returnNanosByZone.get(zone);
    return isLost(zone)
        || (returnNanos != null && !masterContext.hasElapsed(getGracePeriod(), returnNanos));
  }

  private static String getAlertKey(String zone) {
    return "lost zone " + zone;
  }

  private Duration getGracePeriod() {
    return masterContext.getSetting(MasterSettings.DEAD_NODE_GRACE_PERIOD);
  }
}
