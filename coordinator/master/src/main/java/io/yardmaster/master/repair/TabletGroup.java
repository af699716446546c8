package io.yardmaster.master.repair;

import com.google.common.collect.Lists;
import io.yardmaster.master.placement.FailureDomains;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tablets of one partition that are on the same nodes. They move together, which keeps the fan-out
 * of loads and scans as low as placement made it.
 */
record TabletGroup(Partition partition, List<Integer> buckets, List<StorageNode> holders) {
  /**
   * Lists the groups of at most {@code maxSize} tablets, leaving out tablets that are being
   * changed.
   */
  static List<TabletGroup> listGroups(MetadataImage image, Partition partition, int maxSize) {
    Map<Set<Long>, List<Integer>> bucketsByNodeIds = new LinkedHashMap<>();
    for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
      List<Replica> replicas = partition.layout().getTablet(bucket).replicas();
      if (replicas.size() == partition.layout().getReplicationFactor()
          && replicas.stream().allMatch(Replica::isVoting)) {
        bucketsByNodeIds
            .computeIfAbsent(
                new TreeSet<>(Lists.transform(replicas, Replica::nodeId)), _ -> new ArrayList<>())
            .add(bucket);
      }
    }
    List<TabletGroup> groups = new ArrayList<>();
    bucketsByNodeIds.forEach(
        (nodeIds, buckets) -> {
          List<StorageNode> holders = nodeIds.stream().map(image::getNode).toList();
          Lists.partition(buckets, maxSize)
              .forEach(part -> groups.add(new TabletGroup(partition, part, holders)));
        });
    return groups;
  }

  /** Returns about how many rows one holder stores. */
  double getRowCount() {
    return (double) partition.rowCount() * buckets.size() / partition.layout().getBucketCount();
  }

  /** Returns what {@code node} would share with the other holders if it replaced one of them. */
  int getSharingPenalty(StorageNode replaced, StorageNode node) {
    return FailureDomains.getSharingPenalty(node, holders)
        - FailureDomains.getSharingPenalty(node, List.of(replaced));
  }
}
