package io.yardmaster.benchmark.report;

import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.testing.NodeProbe;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Measures what rebalancing and repair copy, from its construction on, by comparing the nodes'
 * replica lists. It needs nothing from the coordinators, and ignores nodes that do not answer.
 */
public final class CopyMeter {
  private static final int REPLICATION_FACTOR = 3;

  /**
   * Copied and loaded data. A replica that moved twice counts once.
   *
   * @param nodes the nodes that answered both times; copies to others are missing
   * @param loadedBytes all replicas of the loaded rows, at the mean size of a stored row
   */
  public record Copies(int nodes, long replicas, long copiedBytes, long loadedBytes) {}

  private final Map<NodeProbe, LongSet> initialTabletsByNode = new ConcurrentHashMap<>();
  private final LongSet initialTablets = new LongOpenHashSet();

  public CopyMeter(List<NodeProbe> nodes) {
    fetchReplicas(nodes)
        .forEach(
            (node, replicas) -> {
              LongSet tablets =
                  LongOpenHashSet.toSet(replicas.stream().mapToLong(ReplicaInfo::getTabletId));
              initialTabletsByNode.put(node, tablets);
              initialTablets.addAll(tablets);
            });
  }

  public Copies measureCopies(long loadedRowCount) {
    Map<NodeProbe, List<ReplicaInfo>> replicas =
        fetchReplicas(List.copyOf(initialTabletsByNode.keySet()));
    List<ReplicaInfo> copies =
        initialTabletsByNode.entrySet().stream()
            .flatMap(
                node ->
                    replicas.getOrDefault(node.getKey(), List.of()).stream()
                        .filter(replica -> !node.getValue().contains(replica.getTabletId())))
            .filter(replica -> initialTablets.contains(replica.getTabletId()))
            .toList();
    List<ReplicaInfo> stored = replicas.values().stream().flatMap(List::stream).toList();
    double bytesPerRow =
        (double) sumBytes(stored)
            / Math.max(1, stored.stream().mapToLong(ReplicaInfo::getRowCount).sum());
    return new Copies(
        replicas.size(),
        copies.size(),
        sumBytes(copies),
        Math.round(bytesPerRow * loadedRowCount * REPLICATION_FACTOR));
  }

  private static long sumBytes(List<ReplicaInfo> replicas) {
    return replicas.stream().mapToLong(ReplicaInfo::getSizeBytes).sum();
  }

  private static Map<NodeProbe, List<ReplicaInfo>> fetchReplicas(List<NodeProbe> nodes) {
    Map<NodeProbe, List<ReplicaInfo>> replicas = new ConcurrentHashMap<>();
    nodes.parallelStream()
        .forEach(
            node -> {
              try {
                replicas.put(node, node.fetchReplicas().getGetReplicas().getReplicasList());
              } catch (IOException _) {
                // The node is down, as some scenarios intend.
              }
            });
    return replicas;
  }
}
