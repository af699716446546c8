package io.yardmaster.master.repair;

import io.yardmaster.metadata.MapDifferences;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.ReplicaIndex;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the tablets whose placement needs repair. A partition without findings is examined again
 * only when its layout or definition, or the state of one of its nodes, changes. Used by one thread
 * at a time.
 */
final class MisplacedTabletFinder {
  record Findings(List<TabletKey> misplacedTablets, int underReplicatedCount) {}

  private LongSet suspectPartitionIds = new LongOpenHashSet();
  private MetadataImage previousImage = MetadataImage.EMPTY;
  private NodeStates previousStates = new NodeStates(LongSet.of(), LongSet.of(), LongSet.of());

  Findings findTablets(ReplicaIndex index, NodeStates nodeStates) {
    MetadataImage image = index.getImage();
    List<TabletKey> misplacedTablets = new ArrayList<>();
    int underReplicatedCount = 0;
    for (long partitionId : takeSuspectPartitionIds(index, nodeStates)) {
      Partition partition = image.partitions().get(partitionId);
      if (partition == null) {
        continue;
      }
      int factor = partition.getTargetReplicationFactor();
      for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
        // Such a tablet also becomes misplaced when any other node can take a replica.
        if (nodeStates.lacksVoter(partition.layout(), bucket, factor)) {
          underReplicatedCount++;
          suspectPartitionIds.add(partitionId);
        }
        if (nodeStates.isMisplaced(partition.layout(), bucket, factor)) {
          misplacedTablets.add(new TabletKey(partitionId, bucket));
          suspectPartitionIds.add(partitionId);
        }
      }
    }
    return new Findings(misplacedTablets, underReplicatedCount);
  }

  /** Returns the ids in ascending order. */
  @SuppressWarnings("ReferenceEquality") // Images share what has not changed.
  private long[] takeSuspectPartitionIds(ReplicaIndex index, NodeStates nodeStates) {
    MapDifferences.forEachDifference(
        previousImage.partitions(),
        index.getImage().partitions(),
        (partitionId, before, after) -> {
          if (after != null
              && (before == null
                  || before.layout() != after.layout()
                  || before.definition() != after.definition())) {
            suspectPartitionIds.add(partitionId);
          }
        });
    for (long nodeId : previousImage.nodes().keySet()) {
      if (!nodeStates.hasSameState(previousStates, nodeId)) {
        suspectPartitionIds.addAll(index.listPartitionIds(nodeId));
      }
    }
    previousImage = index.getImage();
    previousStates = nodeStates;
    long[] partitionIds = suspectPartitionIds.toLongArray();
    Arrays.sort(partitionIds);
    suspectPartitionIds = new LongOpenHashSet();
    return partitionIds;
  }
}
