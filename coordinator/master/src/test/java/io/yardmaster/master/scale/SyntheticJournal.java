package io.yardmaster.master.scale;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.Visible;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.ReportTabletsRequest;
import io.yardmaster.protocol.TypeKind;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Applies the records of a cluster with the benchmark's tables, without Raft and without nodes. */
public final class SyntheticJournal {
  /** The profiles of docs/benchmark.md. */
  public enum ClusterSize {
    CUSTOMER(300, 180_000),
    TARGET(1_000, 1_000_000);

    private final int nodeCount;
    private final int tabletCount;

    ClusterSize(int nodeCount, int tabletCount) {
      this.nodeCount = nodeCount;
      this.tabletCount = tabletCount;
    }
  }

  private record TableShape(int tableCount, int partitionCount, int bucketCount) {}

  private static final List<TableShape> CUSTOMER_TABLES =
      List.of(new TableShape(10, 180, 48), new TableShape(40, 90, 16), new TableShape(250, 36, 4));
  private static final String DATABASE = "freight";
  private static final int REPLICATION_FACTOR = 3;

  private final MetadataStateMachine stateMachine;
  private final SplittableRandom random = new SplittableRandom(1);
  private long nextTxnId;

  private boolean hasTabletCounters;
  private int columnCount;
  private boolean hasProductionTables;
  private final Queue<Long> nextNodeIds = new ArrayDeque<>();

  public SyntheticJournal(MetadataStateMachine stateMachine) {
    this.stateMachine = stateMachine;
    CommandRecord.Builder record = CommandRecord.newBuilder();
    record.getCommandBuilder().getOpenIdBlockBuilder().setCoordinatorAddress("coordinator:9010");
    nextTxnId = applyCommand(record).getObjectId();
  }

  /** Selects the layout of later tables. Both are measured at the same feature level. */
  public void setTabletCounters(boolean enabled) {
    applyRecord(JournalRecord.newBuilder().setRaiseFeatureLevel(FeatureLevel.HIGHEST));
    hasTabletCounters = enabled;
  }

  /** Sets the columns of later tables, which have none by default. */
  public void setColumnCount(int count) {
    columnCount = count;
  }

  /** Gives later tables daily dynamic partitions, and a placement that needs no rebalancing. */
  void useProductionTables() {
    hasProductionTables = true;
  }

  /** Places each {@code groupSize} buckets on random nodes. 1 is the costliest case. */
  public void createCluster(ClusterSize size, int groupSize) {
    createNodesAndDatabase(size.nodeCount);
    for (TableShape shape : CUSTOMER_TABLES) {
      int partitionCount =
          shape.partitionCount() * size.tabletCount / ClusterSize.CUSTOMER.tabletCount;
      for (int index = 0; index < shape.tableCount(); index++) {
        createTable(partitionCount, shape.bucketCount(), size.nodeCount, groupSize);
      }
    }
  }

  public void createNodesAndDatabase(int nodeCount) {
    CommandRecord.Builder record = CommandRecord.newBuilder();
    for (int index = 0; index < nodeCount; index++) {
      record.getCommandBuilder().getAddNodesBuilder().addAddresses("node" + index + ":9050");
    }
    applyCommand(record);
    record.clear().getCommandBuilder().getCreateDatabaseBuilder().setName(DATABASE);
    applyCommand(record);
  }

  /** Returns the report of a node that agrees with {@code image}. */
  public static ReportTabletsRequest.Builder createReport(MetadataImage image, long nodeId) {
    ReportTabletsRequest.Builder report = ReportTabletsRequest.newBuilder();
    for (Partition partition : image.partitions().values()) {
      TabletLayout layout = partition.layout();
      for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
        int slot = layout.findSlot(bucket, nodeId);
        if (slot >= 0) {
          report.addReplicas(describeReplica(partition, bucket, slot).setRowCount(25_000_000));
        }
      }
    }
    return report;
  }

  static ReplicaInfo.Builder describeReplica(Partition partition, int bucket, int slot) {
    long version = partition.getVisibleTabletVersion(bucket);
    return ReplicaInfo.newBuilder()
        .setTableId(partition.tableId())
        .setPartitionId(partition.getStoragePartitionId(bucket))
        .setTabletId(partition.layout().getTabletId(bucket))
        .setReplicaId(partition.layout().getReplicaId(slot))
        .setContiguousVersion(version)
        .setMaxVersion(version)
        .setCompactionLimit(version)
        .setRowsetCount(3)
        .setSizeBytes(2_000_000_000);
  }

  /** Applies the two entries of one load: its commit, and its visibility. */
  public void applyLoad(Partition partition, String label) {
    applyLoad(partition, label, /* buckets= */ List.of());
  }

  public void applyLoad(Partition partition, String label, List<Integer> buckets) {
    long journalIndex = stateMachine.getImage().journalIndex();
    Commit commit = createCommit(partition, label, buckets);
    applyRecord(JournalRecord.newBuilder().setCommit(commit));
    Visible.Builder visible =
        Visible.newBuilder().setTxnId(commit.getTxnId()).setObservedJournalIndex(journalIndex);
    applyRecord(JournalRecord.newBuilder().setVisible(visible));
  }

  Commit createCommit(Partition partition, String label, List<Integer> buckets) {
    MetadataImage image = stateMachine.getImage();
    Commit.Builder commit =
        Commit.newBuilder().setTxnId(nextTxnId++).setTableId(partition.tableId());
    commit.addLabelsBuilder().setLabel(label);
    commit
        .addPartitionsBuilder()
        .setPartitionId(partition.id())
        .setRowCount(60)
        .addAllBuckets(buckets);
    StagedReplicas.Builder staged = commit.getStagedBuilder().setReplicaIdLimit(image.nextId());
    TabletLayout layout = partition.layout();
    IntStream.of(partition.listWrittenBuckets(commit.getPartitions(0)))
        .flatMap(
            bucket ->
                IntStream.range(layout.getFirstReplicaIndex(bucket), layout.getEndSlot(bucket)))
        .mapToLong(layout::getNodeId)
        .distinct()
        .mapToObj(image::getNode)
        .forEach(
            node ->
                staged
                    .addNodeIds(node.getId())
                    .addIncarnationHashes(
                        StagedAcknowledgments.hashIncarnation(node.getIncarnationId())));
    return commit.build();
  }

  public void createTable(int partitionCount, int bucketCount, int nodeCount, int groupSize) {
    CommandRecord.Builder record = CommandRecord.newBuilder();
    Command.CreateTable.Builder table = record.getCommandBuilder().getCreateTableBuilder();
    table
        .setDatabase(DATABASE)
        .setName("table" + stateMachine.getImage().nextId())
        .getDefinitionBuilder()
        .setReplicationFactor(REPLICATION_FACTOR)
        .getPartitioningBuilder()
        .setKind(Partitioning.Kind.RANGE);
    for (int id = 0; id < columnCount; id++) {
      table
          .getDefinitionBuilder()
          .addColumnsBuilder()
          .setName("c" + id)
          .getColumnBuilder()
          .setColumnId(id);
    }
    long firstDay = 0;
    if (hasProductionTables) {
      addDynamicPartitioning(table.getDefinitionBuilder());
      firstDay = LocalDate.now(ZoneOffset.UTC).toEpochDay() + 6 - partitionCount;
    }
    for (long day = firstDay; day < firstDay + partitionCount; day++) {
      table
          .addPartitionsBuilder()
          .setName("p%08d".formatted(day))
          .getUpperBoundBuilder()
          .addValuesBuilder()
          .setIntegerValue(day);
      Placement.Builder placement =
          record
              .addPlacementsBuilder()
              .setTabletCounters(hasTabletCounters)
              .setReplicationFactor(REPLICATION_FACTOR);
      for (int bucket = 0; bucket < bucketCount; bucket += groupSize) {
        List<Long> nodeIds = chooseNodes(nodeCount);
        Collections.nCopies(Math.min(groupSize, bucketCount - bucket), nodeIds)
            .forEach(placement::addAllNodeIds);
      }
    }
    JournalRecord.Builder created = JournalRecord.newBuilder();
    created
        .getReplicasCreatedBuilder()
        .addAllPartitionIds(applyCommand(record).getPartitionIdsList());
    applyRecord(created);
  }

  private static void addDynamicPartitioning(TableDefinition.Builder definition) {
    int columnId = definition.getColumnsCount();
    definition.getPartitioningBuilder().addColumnIds(columnId);
    definition
        .putProperties("dynamic_partition.time_unit", "DAY")
        .putProperties("dynamic_partition.prefix", "p")
        .putProperties("dynamic_partition.start", "-90")
        .putProperties("dynamic_partition.end", "3")
        .addColumnsBuilder()
        .setName("day")
        .getColumnBuilder()
        .setColumnId(columnId)
        .getTypeBuilder()
        .setKind(TypeKind.DATE);
  }

  private List<Long> chooseNodes(int nodeCount) {
    if (!hasProductionTables) {
      return random.longs(1, nodeCount + 1L).distinct().limit(REPLICATION_FACTOR).boxed().toList();
    }
    if (nextNodeIds.size() < REPLICATION_FACTOR) {
      List<Long> nodeIds = new ArrayList<>(LongStream.rangeClosed(1, nodeCount).boxed().toList());
      Collections.shuffle(nodeIds, random);
      nextNodeIds.clear();
      nextNodeIds.addAll(nodeIds);
    }
    return IntStream.range(0, REPLICATION_FACTOR).mapToObj(_ -> nextNodeIds.remove()).toList();
  }

  @CanIgnoreReturnValue
  private Outcome applyCommand(CommandRecord.Builder record) {
    return applyRecord(JournalRecord.newBuilder().setCommand(record));
  }

  @CanIgnoreReturnValue
  public Outcome applyRecord(JournalRecord.Builder record) {
    JournalEntry entry =
        JournalEntry.newBuilder().setFormatVersion(FeatureLevel.LOWEST).addRecords(record).build();
    long index = stateMachine.getImage().journalIndex() + 1;
    Outcome outcome =
        stateMachine.apply(index, 1, ByteBuffer.wrap(entry.toByteArray())).outcomes().getFirst();
    checkState(outcome.getErrorCode().isEmpty(), "Replay refused the record: %s", outcome);
    return outcome;
  }
}
