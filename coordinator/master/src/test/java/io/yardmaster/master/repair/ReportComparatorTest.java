package io.yardmaster.master.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.master.scale.SyntheticJournal;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.history.MemoryStore;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.ReportTabletsRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportComparatorTest {
  private static final int NODE_COUNT = 6;

  private final ReportComparator comparator = new ReportComparator(new PartitionSizeMeter());

  @Test
  void findsMissingReplicaAfterEachKindOfPlacementChange(@TempDir Path directory)
      throws IOException {
    try (RocksDbStore store = new RocksDbStore(directory)) {
      MetadataStateMachine stateMachine = new MetadataStateMachine(store);
      SyntheticJournal journal = new SyntheticJournal(stateMachine);
      journal.createNodesAndDatabase(NODE_COUNT);
      for (int table = 0; table < 2; table++) {
        journal.createTable(10, 1, NODE_COUNT, 1);
        assertDifferencesFound(stateMachine.getImage());
      }

      Partition partition = stateMachine.getImage().partitions().values().iterator().next();
      JournalRecord.Builder record = JournalRecord.newBuilder();
      record
          .getReplicaChangeBuilder()
          .setPartitionId(partition.id())
          .setAddNodeId(
              stateMachine.getImage().nodes().keySet().stream()
                  .filter(nodeId -> !partition.layout().hasReplicaOn(nodeId))
                  .findFirst()
                  .orElseThrow());
      journal.applyRecord(record);
      assertDifferencesFound(stateMachine.getImage());

      record
          .getCommandBuilder()
          .getCommandBuilder()
          .getDropTableBuilder()
          .setTableId(partition.tableId())
          .setForce(true);
      journal.applyRecord(record);
      assertDifferencesFound(stateMachine.getImage());
    }
  }

  @Test
  void comparesEachReplicaWithTheVersionOfItsOwnTablet() {
    MetadataStateMachine stateMachine = new MetadataStateMachine(new MemoryStore());
    SyntheticJournal journal = new SyntheticJournal(stateMachine);
    journal.setTabletCounters(true);
    journal.createNodesAndDatabase(/* nodeCount= */ 3);
    journal.createTable(1, /* bucketCount= */ 2, /* nodeCount= */ 3, 1);
    Partition partition = stateMachine.getImage().partitions().values().iterator().next();
    List<ReplicaInfo> reportBeforeLoad =
        SyntheticJournal.createReport(stateMachine.getImage(), /* nodeId= */ 1).getReplicasList();
    journal.applyLoad(partition, "label", /* buckets= */ List.of(1));

    ReportDifferences differences =
        comparator.compareReport(
            ReplicaIndex.EMPTY.withImage(stateMachine.getImage()),
            /* nodeId= */ 1,
            reportBeforeLoad);

    assertThat(differences.suspectTablets()).containsOnlyKeys(partition.layout().getTabletId(1));
    assertThat(differences.unplacedReplicas()).isEmpty();
  }

  /** Each node reports one replica under a wrong id, which leaves its replica count right. */
  private void assertDifferencesFound(MetadataImage image) {
    for (long nodeId : image.nodes().keySet()) {
      ReportTabletsRequest.Builder report = SyntheticJournal.createReport(image, nodeId);
      List<ReplicaInfo> complete = report.build().getReplicasList();
      ReplicaInfo unknown = report.getReplicasBuilder(0).setReplicaId(Long.MAX_VALUE).build();

      ReportDifferences differences =
          comparator.compareReport(
              ReplicaIndex.EMPTY.withImage(image), nodeId, report.getReplicasList());

      assertThat(differences.suspectTablets()).containsOnlyKeys(unknown.getTabletId());
      assertThat(differences.unplacedReplicas()).containsExactly(unknown);
      assertThat(comparator.compareReport(ReplicaIndex.EMPTY.withImage(image), nodeId, complete))
          .isEqualTo(new ReportDifferences());
    }
  }
}
