package io.yardmaster.master.placement;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.yardmaster.cluster.topology.FailureDomain;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.master.heat.HeatMap;
import io.yardmaster.master.heat.NodeLoads;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Chooses the nodes of the partitions that one command adds to a table.
 *
 * <p>A load costs two calls and two fsyncs on every node of its partitions, so neighboring buckets
 * share their nodes, as far as the table's heat allows. Neighboring partitions do not, because they
 * are busy at the same time and each node's compaction is finite. journal/placement.md and
 * journal/heat-placement.md have the measurements.
 */
final class PartitionPlacer {
  private final MetadataImage image;
  private final HeatMap heat;
  private final List<StorageNode> candidates;
  private final int period;
  private final int maxGroupSize;
  private final LongSet reusableNodeIds;
  private final NodeRanking rankingByCount;

  // Only the partitions of a table with traffic need these.
  private final Supplier<NodeLoads> loads;
  private final Supplier<NodeRanking> rankingByLoad;

  PartitionPlacer(
      MasterContext masterContext,
      HeatMap heat,
      List<StorageNode> candidates,
      LongToIntFunction getReplicaCount,
      RandomGenerator random) {
    this.heat = heat;
    this.candidates = candidates;
    image = masterContext.getImage();
    period = masterContext.getSetting(MasterSettings.PLACEMENT_PERIOD);
    maxGroupSize = masterContext.getSetting(MasterSettings.PLACEMENT_GROUP_SIZE);
    rankingByCount =
        new NodeRanking(candidates, node -> getReplicaCount.applyAsInt(node.getId()), random);
    reusableNodeIds = new LongOpenHashSet(Lists.transform(candidates, StorageNode::getId));
    // Reuse would take a node to its limit while others have room.
    int maxReusedReplicaCount = masterContext.getSetting(MasterSettings.MAX_REPLICAS_PER_NODE) / 2;
    reusableNodeIds.removeIf((long id) -> getReplicaCount.applyAsInt(id) > maxReusedReplicaCount);
    loads = Suppliers.memoize(this::forecastLoads);
    rankingByLoad =
        Suppliers.memoize(() -> NodeRanking.ofPlacementCosts(candidates, loads.get(), random));
  }

  List<Placement> placePartitions(Table table, int[] bucketCounts) {
    int replicationFactor = table.definition().getReplicationFactor();
    List<PartitionIndex.Entry> existing = table.partitions().getEntries();
    List<Placement> placements =
        existing.stream()
            .skip(Math.max(0, existing.size() - period))
            .map(entry -> toPlacement(image.getPartition(entry.id()).layout()))
            .collect(Collectors.toCollection(ArrayList::new));
    int reuseCount = Math.ceilDiv(bucketCounts.length, period);
    long zoneCount = FailureDomains.countDomains(candidates, FailureDomain.ZONE, replicationFactor);
    for (int bucketCount : bucketCounts) {
      // In a single full group, one node's compaction would limit the partition's versions. Halving
      // it adds few calls.
      int coldGroupSize = bucketCount > maxGroupSize ? maxGroupSize : Math.ceilDiv(maxGroupSize, 2);
      double replicaLoad = heat.forecastReplicaLoad(table.id(), bucketCount, replicationFactor);
      int groupSize =
          replicaLoad == 0 ? coldGroupSize : loads.get().getGroupSize(replicaLoad, coldGroupSize);
      Placement earlier =
          placements.size() < period
              ? Placement.getDefaultInstance()
              : placements.get(placements.size() - period);
      if (groupSize < Math.min(coldGroupSize, bucketCount)) {
        placements.add(
            placeGroups(
                rankingByLoad.get(), bucketCount, groupSize, replicationFactor, replicaLoad));
      } else if (isReusable(earlier, bucketCount, groupSize, replicationFactor)
          && usesAllZones(earlier, zoneCount)) {
        placements.add(earlier);
      } else {
        placements.add(
            placeGroups(rankingByCount, bucketCount, groupSize, replicationFactor, reuseCount));
      }
    }
    return placements.subList(placements.size() - bucketCounts.length, placements.size());
  }

  private NodeLoads forecastLoads() {
    NodeLoads forecast = new NodeLoads(image, heat, candidates);
    forecast.addForecasts(image, heat);
    return forecast;
  }

  /** A partition that heat has spread is not reused, so a table that has cooled is narrow again. */
  private boolean isReusable(
      Placement earlier, int bucketCount, int groupSize, int replicationFactor) {
    return earlier.getReplicationFactor() == replicationFactor
        && earlier.getNodeIdsCount() == bucketCount * replicationFactor
        && reusableNodeIds.containsAll(earlier.getNodeIdsList())
        && new LongOpenHashSet(earlier.getNodeIdsList()).size()
            < 2 * replicationFactor * Math.ceilDiv(bucketCount, groupSize);
  }

  /** A placement from before the nodes had zones, or from while a zone was lost, may use fewer. */
  private boolean usesAllZones(Placement placement, long zoneCount) {
    int replicationFactor = placement.getReplicationFactor();
    return Lists.partition(placement.getNodeIdsList(), replicationFactor).stream()
        .distinct()
        .map(nodeIds -> Lists.transform(nodeIds, image::getNode))
        .allMatch(
            nodes ->
                FailureDomains.countDomains(nodes, FailureDomain.ZONE, replicationFactor)
                    >= zoneCount);
  }

  /** Charges {@code replicaCost} to {@code ranking} for each replica. */
  private static Placement placeGroups(
      NodeRanking ranking,
      int bucketCount,
      int groupSize,
      int replicationFactor,
      double replicaCost) {
    Placement.Builder placement = Placement.newBuilder().setReplicationFactor(replicationFactor);
    List<StorageNode> chosen = new ArrayList<>();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      if (bucket % groupSize == 0) {
        chosen.clear();
      }
      while (chosen.size() < replicationFactor) {
        double groupCost = Math.min(groupSize, bucketCount - bucket) * replicaCost;
        chosen.add(ranking.chooseNode(chosen, groupCost).orElseThrow());
      }
      chosen.forEach(node -> placement.addNodeIds(node.getId()));
    }
    return placement.build();
  }

  /** Lists too few nodes, and so is not reused, if a tablet lacks voting replicas. */
  private static Placement toPlacement(TabletLayout layout) {
    return Placement.newBuilder()
        .setReplicationFactor(layout.getReplicationFactor())
        .addAllNodeIds(
            layout.getTablets().stream()
                .flatMap(tablet -> tablet.getVoters().stream().limit(layout.getReplicationFactor()))
                .map(Replica::nodeId)
                .toList())
        .build();
  }
}
