package io.yardmaster.resultcache.delta;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.plan.ExecutionContext;
import io.yardmaster.engine.plan.PlanExecution;
import io.yardmaster.engine.plan.SourceFactory;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ScanReplicas;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySeekPlanTest {
  private static final int BUCKET_COUNT = 3;
  private static final long LARGE_ROW_COUNT = 100_000_000;
  private static final List<Column> COLUMNS =
      List.of(
          defineColumn(0, Types.BIGINT),
          defineColumn(1, Types.BIGINT),
          defineColumn(2, Types.STRING));

  @Test
  void returnsExactlyTheRowsOfItsKeys() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      Table table = createTable(random.nextInt(COLUMNS.size()));
      long rowCount = 1L << random.nextInt(24);
      Batch storedRows = drawDistinctKeys(random, 300);
      Batch keys = drawDistinctKeys(random, random.nextInt(1, 40));
      KeySeekPlan plan =
          new KeySeekPlan(table, BUCKET_COUNT, rowCount, COLUMNS, keys, random.nextInt(4));

      Set<List<Object>> rows = executePlan(plan, table, storedRows);

      assertThat(rows)
          .as("seed=%d", seed)
          .isEqualTo(Sets.intersection(toSet(storedRows), toSet(keys)));
    }
  }

  @Test
  void seeksOnlyThePrefixUpToTheDistributionColumn() {
    KeySeekPlan plan = createPlan(LARGE_ROW_COUNT, 0, 1_000_000, 2_000_000);

    assertThat(listScanFunctions(plan)).containsExactly(List.of("equal", "in"));
  }

  @Test
  void seeksNearbyIntegersOnce() {
    KeySeekPlan plan = createPlan(LARGE_ROW_COUNT, Long.MIN_VALUE, 7, 50, 90, Long.MAX_VALUE);

    assertThat(listScanFunctions(plan))
        .containsExactly(
            List.of("equal", "greater_or_equal", "less_or_equal"), List.of("equal", "in"));
  }

  @Test
  void splitsAListThatANodeWouldNotSeek() {
    KeySeekPlan plan =
        createPlan(
            LARGE_ROW_COUNT, LongStream.range(0, 1_025).map(number -> number << 20).toArray());

    assertThat(listScanFunctions(plan))
        .containsExactly(List.of("equal", "in"), List.of("equal", "in"));
  }

  @Test
  void readsASmallTabletInOnePass() {
    KeySeekPlan plan = createPlan(2_000, 0, 1_000_000, 2_000_000);

    assertThat(listScanFunctions(plan))
        .containsExactly(List.of("equal", "greater_or_equal", "less_or_equal"));
  }

  @Test
  void lengthensAPrefixThatFindsTooManyRows() {
    KeySeekPlan plan = createPlan(LARGE_ROW_COUNT, 0, 1_000_000);

    assertThat(plan.chooseNextPrefixLength(100)).isEqualTo(2);
    assertThat(plan.chooseNextPrefixLength(100_000)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"true, 25000", "true, 100000000", "false, 100000000"})
  void boundsTheScansOfManyKeys(boolean endsInNull, long rowCount) {
    BatchBuilder builder = new BatchBuilder(ColumnRows.getTypes(COLUMNS));
    for (long key = 0; key < 25_000; key++) {
      builder.appendValues(key, endsInNull ? null : (Object) 0L, "text");
    }
    Batch keys = builder.build();
    Table table = createTable(1);

    KeySeekPlan plan = new KeySeekPlan(table, BUCKET_COUNT, rowCount, COLUMNS, keys, 0);

    assertThat(plan.createPlan(plan.getBuckets()).size()).isLessThan(100);
    assertThat(executePlan(plan, table, keys)).isEqualTo(toSet(keys));
  }

  private static KeySeekPlan createPlan(long rowCount, long... distributionValues) {
    BatchBuilder keys = new BatchBuilder(ColumnRows.getTypes(COLUMNS));
    LongStream.of(distributionValues)
        .forEach(value -> keys.appendValues(1L, value, "text" + value));
    return new KeySeekPlan(createTable(1), 1, rowCount, COLUMNS, keys.build(), 0);
  }

  private static List<List<String>> listScanFunctions(KeySeekPlan plan) {
    return plan.createPlan(plan.getBuckets()).stream()
        .filter(PlanNode::hasScan)
        .map(node -> ExpressionCodec.decode(node.getScan().getPredicate()).getConjuncts())
        .map(conjuncts -> Lists.transform(conjuncts, conjunct -> ((Expr.Call) conjunct).function()))
        .toList();
  }

  private static Batch drawDistinctKeys(Random random, int maxCount) {
    BatchBuilder rows = new BatchBuilder(ColumnRows.getTypes(COLUMNS));
    for (int row = 0; row < maxCount; row++) {
      Object[] key = {
        random.nextLong(2),
        random.nextLong(5) * 10_000 + random.nextLong(3),
        "text" + random.nextInt(3)
      };
      if (random.nextInt(10) == 0) {
        key[random.nextInt(key.length)] = null;
      }
      rows.appendValues(key);
    }
    KeyTable keys = new KeyTable(ColumnRows.getTypes(COLUMNS));
    keys.addKeys(rows.build());
    return keys.getKeys();
  }

  private static Set<List<Object>> executePlan(
      KeySeekPlan seekPlan, Table table, Batch storedRows) {
    int[] buckets =
        BucketHash.getBuckets(
            storedRows.selectColumns(table.definition().getDistribution().getColumnIdsList()),
            BUCKET_COUNT);
    SourceFactory tablets =
        new SourceFactory() {
          @Override
          public Operator openScan(
              PlanNode.Scan scan, ScanReplicas replicas, List<DataType> types) {
            return new ValuesOperator(
                types,
                List.of(storedRows.retainRows(row -> buckets[row] == replicas.getTabletIds(0)))
                    .iterator());
          }

          @Override
          public Operator openExchange(PlanNode.Exchange exchange) {
            throw new AssertionError("The plan has an Exchange");
          }
        };
    Plan.Builder plan = Plan.newBuilder().addAllNodes(seekPlan.createPlan(seekPlan.getBuckets()));
    seekPlan.getBuckets().forEach(bucket -> plan.addScanReplicasBuilder().addTabletIds(bucket));

    Set<List<Object>> rows = new HashSet<>();
    ExecutionContext context =
        new ExecutionContext(
            BuiltInFunctions.COMPILER,
            tablets,
            new MemoryPool("test", Long.MAX_VALUE),
            () -> {},
            () -> 0);
    try (PlanExecution execution = PlanExecution.open(plan.build(), context)) {
      for (Batch batch = execution.readBatch(); batch != null; batch = execution.readBatch()) {
        rows.addAll(toSet(batch));
      }
    }
    return rows;
  }

  private static Set<List<Object>> toSet(Batch rows) {
    return IntStream.range(0, rows.getRowCount())
        .mapToObj(rows::getRow)
        .collect(Collectors.toSet());
  }

  private static Table createTable(int distributionColumnId) {
    TableDefinition.Builder definition =
        TableDefinition.newBuilder().setKeyColumnCount(COLUMNS.size());
    COLUMNS.forEach(column -> definition.addColumnsBuilder().setColumn(column));
    definition.getDistributionBuilder().addColumnIds(distributionColumnId);
    return new Table(1, 1, "shipments", definition.build(), null);
  }

  private static Column defineColumn(int columnId, DataType type) {
    return Column.newBuilder().setColumnId(columnId).setType(type).setNullable(true).build();
  }
}
