package io.yardmaster.cluster.topology;

import io.yardmaster.metadata.proto.StorageNode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * The nodes of one zone, without those that are decommissioning.
 *
 * @param isLost whether most of them, and at least two, are dead while the cluster has other nodes
 */
public record ZoneStatus(String name, int nodeCount, int deadNodeCount, boolean isLost) {
  /** Lists the zones in the order of their names. Nodes without a zone are in none of them. */
  public static List<ZoneStatus> listZones(Collection<StorageNode> nodes, LongPredicate isAlive) {
    Map<String, List<StorageNode>> nodesByZone =
        nodes.stream()
            .filter(node -> !node.getDecommissioning())
            .collect(
                Collectors.groupingBy(StorageNode::getZone, TreeMap::new, Collectors.toList()));
    return nodesByZone.entrySet().stream()
        .filter(zone -> !zone.getKey().isEmpty())
        .map(
            zone -> {
              int nodeCount = zone.getValue().size();
              int deadCount =
                  (int)
                      zone.getValue().stream().filter(node -> !isAlive.test(node.getId())).count();
              boolean isLost = nodesByZone.size() > 1 && deadCount > 1 && 2 * deadCount > nodeCount;
              return new ZoneStatus(zone.getKey(), nodeCount, deadCount, isLost);
            })
        .toList();
  }
}
