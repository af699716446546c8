package io.yardmaster.adoption.tier;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.NodeInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Which of a tier's nodes answer.
 *
 * @param failures why each other node was not reached. One with an empty data directory is among
 *     them: it has no epoch to raise and no replica to compare.
 */
public record ProbeResult(List<ReachedNode> nodes, List<String> failures) {
  public static ProbeResult probeNodes(StorageTier tier, Collection<String> addresses) {
    Map<String, String> failures = new ConcurrentSkipListMap<>();
    List<Optional<ReachedNode>> nodes =
        tier.mapNodes(
            "Reading the epoch",
            addresses,
            address -> {
              try {
                NodeInfo info = tier.fetchNodeInfo(address);
                if (info.getClusterId() != 0) {
                  return Optional.of(new ReachedNode(address, info));
                }
                failures.put(address, "Node %s belongs to no cluster".formatted(address));
              } catch (YardmasterException e) {
                failures.put(address, e.getMessage());
              }
              return Optional.empty();
            });
    return new ProbeResult(
        nodes.stream().flatMap(Optional::stream).toList(), List.copyOf(failures.values()));
  }

  /** Returns the node with the highest epoch, or the default instance if none was reached. */
  public NodeInfo getHighestEpochNode() {
    return nodes.stream()
        .map(ReachedNode::info)
        .max(Comparator.comparingLong(NodeInfo::getEpoch))
        .orElse(NodeInfo.getDefaultInstance());
  }
}
