package io.yardmaster.query.testing;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.operator.FilterOperator;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.query.operator.LocalOperatorFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** A metadata image and the rows behind it. Every column is a nullable BIGINT. */
public final class TestWarehouse {
  public static final int NODE_COUNT = 5;
  public static final int DAY = 0;
  public static final int ID = 1;
  public static final int HUB = 2;
  public static final int WEIGHT = 3;

  private static final ImmutableList<String> COLUMN_NAMES =
      ImmutableList.of("day", "id", "hub", "weight");

  private record StoredRow(long partitionId, long version, Batch values) {}

  private final Map<Long, List<StoredRow>> rowsByTabletId = new HashMap<>();
  private PSortedMap<Long, StorageNode> nodes = TreePMap.empty();
  private PSortedMap<Long, Partition> partitions = TreePMap.empty();
  private Catalog catalog = MetadataImage.EMPTY.catalog();
  private long nextId = 100;

  public TestWarehouse() {
    for (long nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
      nodes =
          nodes.plus(
              nodeId,
              StorageNode.newBuilder()
                  .setId(nodeId)
                  .setAddress("node" + nodeId + ":9060")
                  .setZone("zone" + nodeId % 3)
                  .build());
    }
  }

  public static Column getColumn(int columnId) {
    return Column.newBuilder()
        .setColumnId(columnId)
        .setType(Types.BIGINT)
        .setNullable(true)
        .build();
  }

  public static List<Column> getColumns() {
    return IntStream.range(0, COLUMN_NAMES.size()).mapToObj(TestWarehouse::getColumn).toList();
  }

  public static PartitionKey createKey(@Nullable Long... values) {
    PartitionKey.Builder key = PartitionKey.newBuilder();
    for (Long value : values) {
      key.addValues(Values.toLiteral(value, Types.BIGINT));
    }
    return key.build();
  }

  /** Returns range partitions that meet at {@code boundaries}, and cover every key. */
  public static List<PartitionDefinition> createRanges(List<PartitionKey> boundaries) {
    List<PartitionDefinition> ranges = new ArrayList<>();
    PartitionKey lowerBound = createKey();
    for (PartitionKey boundary : boundaries) {
      ranges.add(
          PartitionDefinition.newBuilder()
              .setLowerBound(lowerBound)
              .setUpperBound(boundary)
              .build());
      lowerBound = boundary;
    }
    ranges.add(PartitionDefinition.newBuilder().setLowerBound(lowerBound).build());
    return ranges;
  }

  public MetadataImage getImage() {
    MetadataImage empty = MetadataImage.EMPTY;
    return new MetadataImage(
        0,
        empty.cluster(),
        nodes,
        catalog,
        empty.accounts(),
        partitions,
        empty.unfinishedTransactions(),
        empty.idBlocks());
  }

  /** Creates a table with a partition for each day from 1 to 6, and open ranges on both sides. */
  public Table createDailyTable(String name) {
    List<PartitionKey> days =
        LongStream.rangeClosed(1, 7).mapToObj(TestWarehouse::createKey).toList();
    return createTable(name, List.of(DAY), createRanges(days), List.of(ID), 6);
  }

  /** Publishes a version of every partition that reports {@code rowCount} rows, and stores none. */
  public void setRowCountStatistics(long rowCount) {
    for (Partition partition : partitions.values()) {
      partitions =
          partitions.plus(
              partition.id(),
              partition
                  .withNextVersionCommitted()
                  .withNextVersionVisible(
                      PartitionStatistics.ofRowCount(rowCount - partition.rowCount())));
    }
  }

  public Table createUnpartitionedTable(String name, int bucketCount) {
    return createTable(name, List.of(), createRanges(List.of()), List.of(ID), bucketCount);
  }

  /** Creates a table of one tablet, into which no rows can be loaded. */
  public Table createWideTable(String name, KeyModel model, int columnCount) {
    Table narrow = createUnpartitionedTable(name, 1);
    TableDefinition.Builder definition = narrow.definition().toBuilder().setKeyModel(model);
    for (int columnId = COLUMN_NAMES.size(); columnId < columnCount; columnId++) {
      definition.addColumnsBuilder().setName("c" + columnId).setColumn(getColumn(columnId));
    }
    Table table = new Table(narrow.id(), 1, name, definition.build(), narrow.partitions());
    catalog = catalog.withTable(table);
    return table;
  }

  public Table createTable(
      String name,
      List<Integer> partitionColumnIds,
      List<PartitionDefinition> definitions,
      List<Integer> distributionColumnIds,
      int bucketCount) {
    TableDefinition.Builder definition =
        TableDefinition.newBuilder().setKeyModel(KeyModel.DUPLICATE).setKeyColumnCount(2);
    getColumns()
        .forEach(
            column ->
                definition
                    .addColumnsBuilder()
                    .setName(COLUMN_NAMES.get(column.getColumnId()))
                    .setColumn(column));
    definition.getPartitioningBuilder().addAllColumnIds(partitionColumnIds);
    definition.getDistributionBuilder().addAllColumnIds(distributionColumnIds);
    long tableId = nextId++;
    PartitionIndex index = PartitionIndex.EMPTY;
    for (PartitionDefinition unnamed : definitions) {
      PartitionDefinition named = unnamed.toBuilder().setName("p" + index.size()).build();
      long partitionId = nextId++;
      index = index.plus(new PartitionIndex.Entry(partitionId, named));
      partitions =
          partitions.plus(
              partitionId,
              new Partition(
                  partitionId,
                  tableId,
                  named,
                  createLayout(bucketCount),
                  true,
                  1,
                  1,
                  PartitionStatistics.EMPTY));
    }
    Table table = new Table(tableId, 1, name, definition.build(), index);
    catalog = catalog.withTable(table);
    return table;
  }

  /** Loads rows of small values and some NULLs, as one new version of each partition they touch. */
  public void loadRandomRows(Table table, int rowCount, RandomGenerator random) {
    loadRows(
        table, rowCount, _ -> column -> createRandomValue(column == ID ? 40 : 9, random), random);
  }

  /** Loads rows of 3 days and 20 hubs, whose id and weight are their index. */
  public void loadDistinctRows(Table table, int rowCount) {
    long[] moduli = {3, rowCount, 20, rowCount};
    loadRows(
        table,
        rowCount,
        index -> column -> Vector.of(Types.BIGINT, index % moduli[column]),
        new Random(1));
  }

  /** Loads one row, which has a value for each column. */
  public void loadRow(Table table, @Nullable Long... values) {
    loadRows(
        table, 1, _ -> column -> Vector.of(Types.BIGINT, (Object) values[column]), new Random(1));
  }

  private void loadRows(
      Table table,
      int rowCount,
      IntFunction<IntFunction<Vector>> valuesByRow,
      RandomGenerator random) {
    Map<Long, Integer> rowCountsByPartitionId = new TreeMap<>();
    for (int index = 0; index < rowCount; index++) {
      Batch row = Batch.createLazy(1, COLUMN_NAMES.size(), valuesByRow.apply(index)).compact();
      Partition partition = findPartition(table, row);
      List<Integer> distributionColumns = table.definition().getDistribution().getColumnIdsList();
      int bucketCount = partition.layout().getBucketCount();
      int bucket =
          distributionColumns.isEmpty()
              ? random.nextInt(bucketCount)
              : BucketHash.getBuckets(row.selectColumns(distributionColumns), bucketCount)[0];
      rowsByTabletId
          .computeIfAbsent(partition.layout().getTabletId(bucket), _ -> new ArrayList<>())
          .add(new StoredRow(partition.id(), partition.visibleVersion() + 1, row));
      rowCountsByPartitionId.merge(partition.id(), 1, Integer::sum);
    }
    rowCountsByPartitionId.forEach(
        (id, addedRowCount) ->
            partitions =
                partitions.plus(
                    id,
                    getImage()
                        .getPartition(id)
                        .withNextVersionCommitted()
                        .withNextVersionVisible(PartitionStatistics.ofRowCount(addedRowCount))));
  }

  public void drainNode(long nodeId) {
    nodes = nodes.plus(nodeId, nodes.get(nodeId).toBuilder().setDrained(true).build());
  }

  /** Replaces all replicas of a partition with one on {@code nodeId}. */
  public void moveReplicas(long partitionId, long nodeId) {
    Partition partition = getImage().getPartition(partitionId);
    TabletLayout layout =
        partition
            .layout()
            .mapTablets(
                1,
                tablet ->
                    new Tablet(
                        tablet.id(), List.of(new Replica(nextId++, nodeId, ReplicaState.VOTING))));
    partitions = partitions.plus(partitionId, partition.withLayout(layout));
  }

  /** Returns the tablet's contents at {@code version}, one batch for each row. */
  public Stream<Batch> readTablet(
      long tabletId, long version, List<Column> columns, boolean includePartitionId) {
    return rowsByTabletId.getOrDefault(tabletId, List.of()).stream()
        .filter(row -> row.version() <= version)
        .map(
            row ->
                row.values()
                    .selectColumns(Lists.transform(columns, Column::getColumnId))
                    .appendColumns(
                        includePartitionId
                            ? Batch.of(1, Vector.of(Types.BIGINT, row.partitionId()))
                            : Batch.of(1)));
  }

  /**
   * Runs {@code plan} in one process over whole tables: no pruning, no fragments and no rewrites.
   */
  public List<String> computeExpectedRows(LogicalPlan plan, MetadataImage image) {
    try (Operator root = createReferenceOperator(plan, image)) {
      return Plans.readSortedRows(root::readBatch);
    }
  }

  private Operator createReferenceOperator(LogicalPlan plan, MetadataImage image) {
    if (plan instanceof LogicalPlan.Scan scan) {
      BatchBuilder rows = new BatchBuilder(scan.types());
      for (PartitionIndex.Entry entry :
          image.catalog().getTable(scan.tableId()).partitions().getEntries()) {
        Partition partition = image.getPartition(entry.id());
        for (Tablet tablet : partition.layout().getTablets()) {
          readTablet(tablet.id(), partition.visibleVersion(), scan.columns(), false)
              .forEach(rows::appendAll);
        }
      }
      Operator source = new ValuesOperator(scan.types(), List.of(rows.build()).iterator());
      return scan.predicate() == null
          ? source
          : new FilterOperator(
              source, BuiltInFunctions.COMPILER.compileFilter(scan.predicate(), scan.types()));
    }
    List<Operator> inputs =
        plan.getInputs().stream().map(input -> createReferenceOperator(input, image)).toList();
    return new LocalOperatorFactory(BuiltInFunctions.COMPILER, () -> {})
        .createOperator(plan, inputs, new MemoryPool("limit", Long.MAX_VALUE).createReservation());
  }

  private Partition findPartition(Table table, Batch row) {
    PartitionKey.Builder key = PartitionKey.newBuilder();
    for (int column : table.definition().getPartitioning().getColumnIdsList()) {
      key.addValues(Values.toLiteral(row.getColumn(column).getObject(0), Types.BIGINT));
    }
    return getImage().getPartition(table.partitions().findByKey(key.build()).orElseThrow().id());
  }

  private static Vector createRandomValue(int bound, RandomGenerator random) {
    Object value = random.nextInt(12) == 0 ? null : (Object) random.nextLong(bound);
    return Vector.of(Types.BIGINT, value);
  }

  /** Bucket {@code b} is on the nodes {@code b + 1} to {@code b + 3}, in a ring. */
  private TabletLayout createLayout(int bucketCount) {
    List<Tablet> tablets = new ArrayList<>();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      List<Replica> replicas =
          LongStream.range(bucket, bucket + 3L)
              .mapToObj(
                  position -> new Replica(nextId++, position % NODE_COUNT + 1, ReplicaState.VOTING))
              .toList();
      tablets.add(new Tablet(nextId++, replicas));
    }
    return new TabletLayout(0, 3, tablets);
  }
}
