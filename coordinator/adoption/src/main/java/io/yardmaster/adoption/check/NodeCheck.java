package io.yardmaster.adoption.check;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Maps;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.tier.ProbeResult;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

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
      // A node that was dropped and added again has a later id.
      boolean isAddedAgain = node.id() > expectedId && !manifest.nodes().containsKey(node.id());
      if (node.info().getClusterId() != clusterId || (node.id() != expectedId && !isAddedAgain)) {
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

  /**
   * Returns {@code manifest} without the nodes, and their replicas, whose address has a later node.
   * Only an outdated manifest can list them, so without {@code recover} each is a finding.
   */
  static MetadataImage removeReplacedNodes(
      MetadataImage manifest, ProbeResult probe, boolean recover, List<Finding> findings) {
    Map<String, ReachedNode> reachedByAddress =
        Maps.uniqueIndex(probe.nodes(), ReachedNode::address);
    Set<Long> replacedIds = new HashSet<>();
    for (StorageNode listed : manifest.nodes().values()) {
      ReachedNode node = reachedByAddress.get(listed.getAddress());
      if (node != null && node.id() != listed.getId()) {
        replacedIds.add(listed.getId());
        if (!recover) {
          findings.add(
              Kind.WRONG_NODE.createFinding(
                  "node %s has node_id=%d, expected %d",
                  node.address(), node.id(), listed.getId()));
        }
      }
    }
    Map<Long, Partition> partitions =
        Maps.transformValues(
            manifest.partitions(),
            partition ->
                partition.withLayout(
                    partition
                        .layout()
                        .mapTablets(
                            0,
                            tablet ->
                                new Tablet(
                                    tablet.id(),
                                    tablet.replicas().stream()
                                        .filter(replica -> !replacedIds.contains(replica.nodeId()))
                                        .toList()))));
    return replacedIds.isEmpty()
        ? manifest
        : new MetadataImage(
            0,
            manifest.cluster(),
            manifest.nodes().minusAll(replacedIds),
            manifest.catalog(),
            manifest.accounts(),
            TreePMap.from(partitions),
            manifest.unfinishedTransactions(),
            TreePMap.empty(),
            manifest.jobs());
  }
}
