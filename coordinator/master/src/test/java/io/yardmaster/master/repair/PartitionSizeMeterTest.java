package io.yardmaster.master.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.master.scale.SyntheticJournal;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.history.MemoryStore;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.PartitionSizes;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import io.yardmaster.protocol.ReplicaInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Uses one partition of two tablets. Each load has 60 rows. */
class PartitionSizeMeterTest {
  private static final int NODE_COUNT = 3;
  private static final int BYTES_PER_ROW = 10;

  private final MetadataStateMachine stateMachine = new MetadataStateMachine(new MemoryStore());
  private final SyntheticJournal journal = new SyntheticJournal(stateMachine);
  private final PartitionSizeMeter meter = new PartitionSizeMeter();

  @BeforeEach
  void loadTable() {
    journal.applyRecord(JournalRecord.newBuilder().setRaiseFeatureLevel(FeatureLevel.HIGHEST));
    journal.createNodesAndDatabase(NODE_COUNT);
    journal.createTable(1, 2, NODE_COUNT, 1);
    applyLoad();
  }

  @Test
  void subtractsMergedRowsAndAddsLaterLoads() {
    applyLoad();

    reportTablet(0, 30);
    assertThat(getPartition().rowCount()).isEqualTo(120);
    reportTablet(1, 30);
    assertThat(getPartition().rowCount()).isEqualTo(60);
    applyLoad();

    assertThat(getPartition().statistics()).isEqualTo(new PartitionStatistics(180, 60, 600, 0));
    MetadataImage image = stateMachine.getImage();
    assertThat(ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image)))
        .isEqualTo(image);
  }

  @Test
  void keepsRowsThatWereLoadedBetweenTwoReports() {
    reportTablet(0, 30);
    applyLoad();
    reportTablet(1, 60);

    assertThat(getPartition().statistics()).isEqualTo(new PartitionStatistics(120, 0, 900, 0));
  }

  @Test
  void ignoresReplicasThatAreBehindAheadOrNotTheFirstVoter() {
    reportTablet(0, 30);

    assertThat(reportReplica(describeReplica(1, 0).setContiguousVersion(1))).isFalse();
    assertThat(reportReplica(describeReplica(1, 90).setMaxVersion(3))).isFalse();
    assertThat(
            reportReplica(
                describeReplica(1, 5)
                    .setReplicaId(getPartition().layout().getTablet(1).replicas().getLast().id())))
        .isFalse();
  }

  @Test
  void journalsOnlyChangedSizes() {
    reportTablet(0, 30);
    assertThat(reportReplica(describeReplica(1, 30))).isTrue();

    reportTablet(0, 30);
    assertThat(reportReplica(describeReplica(1, 30))).isFalse();
  }

  private void reportTablet(int bucket, long rowCount) {
    reportReplica(describeReplica(bucket, rowCount));
  }

  /** Returns whether a size was journaled. */
  @CanIgnoreReturnValue
  private boolean reportReplica(ReplicaInfo.Builder replica) {
    Partition partition = getPartition();
    meter.addReplica(
        partition, partition.layout().findBucket(replica.getTabletId()), replica.build());
    PartitionSizes sizes = meter.takeChangedSizes();
    journal.applyRecord(JournalRecord.newBuilder().setPartitionSizes(sizes));
    return sizes.getSizesCount() > 0;
  }

  private ReplicaInfo.Builder describeReplica(int bucket, long rowCount) {
    Partition partition = getPartition();
    Tablet tablet = partition.layout().getTablet(bucket);
    return ReplicaInfo.newBuilder()
        .setPartitionId(partition.id())
        .setTabletId(tablet.id())
        .setReplicaId(tablet.replicas().getFirst().id())
        .setContiguousVersion(partition.visibleVersion())
        .setMaxVersion(partition.visibleVersion())
        .setRowCount(rowCount)
        .setSizeBytes(rowCount * BYTES_PER_ROW);
  }

  private void applyLoad() {
    journal.applyLoad(getPartition(), "load" + getPartition().visibleVersion());
  }

  private Partition getPartition() {
    return Iterables.getOnlyElement(stateMachine.getImage().partitions().values());
  }
}
