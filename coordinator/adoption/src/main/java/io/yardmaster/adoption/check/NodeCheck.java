package io.yardmaster.adoption.check;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.tier.ProbeResult;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.metadata.MetadataImage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Checks that the nodes at a manifest's addresses are the ones that it describes. */
public final class NodeCheck {
  private NodeCheck() {}

  /**
   * Returns the nodes that answer with the expected ids, and adds a finding for each other one. If
   * {@code manifest} is the empty image, the nodes only have to agree on their cluster id.
   */
  public static ProbeResult probeNodes(
      StorageTier tier,
      MetadataImage manifest,
      List<String> additionalAddresses,
      List<Finding> findings) {
    BiMap<String, Long> nodeIds = HashBiMap.create();
    manifest.nodes().forEach((id, node) -> nodeIds.put(node.getAddress(), id));
    ProbeResult probe =
        ProbeResult.probeNodes(
            tier,
            Stream.concat(nodeIds.keySet().stream(), additionalAddresses.stream())
                .distinct()
                .toList());
    probe.failures().forEach(failure -> findings.add(new Finding(Kind.UNREACHED_NODE, failure)));
    long listedClusterId = manifest.cluster().getClusterId();
    long clusterId =
        listedClusterId == 0 ? probe.getHighestEpochNode().getClusterId() : listedClusterId;
    List<ReachedNode> matchingNodes = new ArrayList<>();
    for (ReachedNode node : probe.nodes()) {
      long expectedId = nodeIds.getOrDefault(node.address(), node.id());
      String expectedAddress = nodeIds.inverse().getOrDefault(node.id(), node.address());
      if (node.info().getClusterId() != clusterId || node.id() != expectedId) {
        findings.add(
            Kind.WRONG_NODE.createFinding(
                "node %s has cluster_id=%d and node_id=%d, expected %d and %d",
                node.address(), node.info().getClusterId(), node.id(), clusterId, expectedId));
      } else if (!node.address().equals(expectedAddress)) {
        findings.add(
            Kind.WRONG_NODE.createFinding(
                "node %s has node_id=%d, which belongs to %s",
                node.address(), node.id(), expectedAddress));
      } else {
        nodeIds.put(node.address(), node.id());
        matchingNodes.add(node);
      }
    }
    return new ProbeResult(matchingNodes, probe.failures());
  }
}
