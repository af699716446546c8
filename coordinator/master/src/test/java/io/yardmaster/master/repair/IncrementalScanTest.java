package io.yardmaster.master.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.master.scale.SyntheticJournal;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.history.MemoryStore;
import io.yardmaster.metadata.proto.JournalRecord;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares what is derived from changes with what a pass over the whole image gives. */
class IncrementalScanTest {
  private static final int NODE_COUNT = 8;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MetadataStateMachine stateMachine = new MetadataStateMachine(new MemoryStore());
  private final SyntheticJournal journal = new SyntheticJournal(stateMachine);
  private final List<MetadataImage> images = new ArrayList<>();

  @BeforeEach
  void applyRandomChanges() {
    journal.createNodesAndDatabase(NODE_COUNT);
    for (int step = 0; step < 300; step++) {
      applyRandomChange("label" + step);
      images.add(stateMachine.getImage());
    }
  }

  @Test
  void indexesImagesInAnyOrder() {
    for (int step = 0; step < images.size(); step++) {
      MetadataImage image = images.get(step % 10 == 0 ? random.nextInt(images.size()) : step);

      ReplicaIndex index = stateMachine.getReplicaIndex(image);

      assertThat(index.copyReplicaCounts())
          .isEqualTo(ReplicaPlacer.countReplicas(image.partitions().values()));
      for (long nodeId : image.nodes().keySet()) {
        List<Partition> partitions =
            image.partitions().values().stream()
                .filter(partition -> partition.layout().hasReplicaOn(nodeId))
                .toList();
        assertThat(List.copyOf(index.listPartitionIds(nodeId)))
            .isEqualTo(partitions.stream().map(Partition::id).toList());
        assertThat(index.getRowCount(nodeId))
            .isEqualTo(partitions.stream().mapToLong(it -> countRows(it, nodeId)).sum());
      }
    }
  }

  @Test
  void findsTheSameMisplacedTabletsAsANewFinder() {
    MisplacedTabletFinder finder = new MisplacedTabletFinder();
    LongSet liveNodeIds = LongOpenHashSet.toSet(LongStream.rangeClosed(1, NODE_COUNT));
    LongSet evacuatingNodeIds = new LongOpenHashSet();
    LongSet retainedNodeIds = new LongOpenHashSet();
    int findingCount = 0;
    for (MetadataImage image : images) {
      LongSet changedIds =
          List.of(liveNodeIds, evacuatingNodeIds, retainedNodeIds).get(random.nextInt(3));
      long nodeId = random.nextLong(1, NODE_COUNT + 1);
      if (!changedIds.remove(nodeId)) {
        changedIds.add(nodeId);
      }
      NodeStates states =
          new NodeStates(
              new LongOpenHashSet(liveNodeIds),
              new LongOpenHashSet(evacuatingNodeIds),
              new LongOpenHashSet(retainedNodeIds));
      ReplicaIndex index = stateMachine.getReplicaIndex(image);

      MisplacedTabletFinder.Findings findings = finder.findTablets(index, states);

      assertThat(findings).isEqualTo(new MisplacedTabletFinder().findTablets(index, states));
      findingCount += findings.misplacedTablets().size();
    }
    assertThat(findingCount).isPositive();
  }

  private static long countRows(Partition partition, long nodeId) {
    return partition.layout().getTablets().stream().filter(it -> it.hasReplicaOn(nodeId)).count()
        * (partition.rowCount() / partition.layout().getBucketCount());
  }

  private void applyRandomChange(String label) {
    List<Partition> partitions = List.copyOf(stateMachine.getImage().partitions().values());
    int kind = random.nextInt(10);
    if (partitions.isEmpty() || kind < 2) {
      journal.createTable(3, /* bucketCount= */ 4, NODE_COUNT, /* groupSize= */ 2);
      return;
    }
    Partition partition = partitions.get(random.nextInt(partitions.size()));
    long nodeId = random.nextLong(1, NODE_COUNT + 1);
    JournalRecord.Builder record = JournalRecord.newBuilder();
    if (kind == 2) {
      record
          .getCommandBuilder()
          .getCommandBuilder()
          .getDropTableBuilder()
          .setTableId(partition.tableId())
          .setForce(true);
      journal.applyRecord(record);
    } else if (kind < 6
        && !partition.layout().hasReplicaOn(nodeId)
        && partition.layout().getEndSlot(0) == 3) {
      record.getReplicaChangeBuilder().setPartitionId(partition.id()).setAddNodeId(nodeId);
      journal.applyRecord(record);
    } else {
      journal.applyLoad(partition, label);
    }
  }
}
