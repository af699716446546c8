package io.yardmaster.statement.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.transaction.TabletPredicates;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.QueryPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.protocol.Literal;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.statement.read.QueryRunner;
import io.yardmaster.statement.session.StatementContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the rows that one DELETE matches, so that a tablet retains only the part of the predicate
 * that it needs: nothing if no row matches, and otherwise only its own values of the longest IN
 * list. The result holds only for the version that was read.
 */
final class PredicateNarrower {
  /** A partition with more matches keeps the whole predicate. */
  private static final long MAX_ROW_COUNT = 1_000_000;

  /** Bounds the statement's memory. The partitions beyond it keep the whole predicate. */
  private static final long MAX_VALUE_COUNT = 500_000;

  /** A retry holds the table's loads back, so it repeats only scans that took this long in all. */
  private static final Duration MAX_RESCAN_TIME = Duration.ofMillis(500);

  private record ScanResult(
      long version, Duration duration, Optional<TabletPredicates> predicates) {}

  private final StatementContext context;
  private final QueryRunner queries;
  private final DeletePredicate predicate;

  /** The index of the condition with the longest IN list, or -1. */
  private final int listIndex;

  /** Lets all tablets share the objects of the list. */
  private final Map<Literal, Literal> internedValues = new HashMap<>();

  private final Map<Long, ScanResult> resultsByPartitionId = new HashMap<>();
  private long valueCount;

  PredicateNarrower(StatementContext context, QueryRunner queries, DeletePredicate predicate) {
    this.context = context;
    this.queries = queries;
    this.predicate = predicate;
    List<DeleteCondition> conditions = predicate.getConditionsList();
    this.listIndex =
        conditions.stream()
            .filter(condition -> condition.getOperator() == DeleteCondition.Operator.IN)
            .max(Comparator.comparingInt(DeleteCondition::getSerializedSize))
            .map(conditions::indexOf)
            .orElse(-1);
  }

  /**
   * Returns the predicates of those partitions that it can narrow, at their visible versions.
   * {@code filter} is the predicate over all columns of the table.
   */
  Map<Long, TabletPredicates> narrowPredicate(List<Partition> partitions, Expr filter) {
    Map<Long, TabletPredicates> narrowed = new HashMap<>();
    List<Partition> ordered = new ArrayList<>(partitions);
    // Nodes keep a superseded version only for minutes.
    ordered.sort(Comparator.comparingLong(partition -> -partition.statistics().updateTimeMillis()));
    Duration rescanTime = Duration.ZERO;
    for (Partition partition : ordered) {
      ScanResult result = resultsByPartitionId.get(partition.id());
      if (result != null && result.version() != partition.committedVersion()) {
        if (partition.visibleVersion() != partition.committedVersion()
            || rescanTime.plus(result.duration()).compareTo(MAX_RESCAN_TIME) > 0) {
          continue;
        }
        rescanTime = rescanTime.plus(result.duration());
        result = null;
      }
      if (result == null) {
        Duration startTime = context.getElapsedTime();
        Optional<TabletPredicates> predicates = scanPartition(partition, filter);
        result =
            new ScanResult(
                partition.visibleVersion(), context.getElapsedTime().minus(startTime), predicates);
        resultsByPartitionId.put(partition.id(), result);
      }
      result.predicates().ifPresent(predicates -> narrowed.put(partition.id(), predicates));
    }
    return narrowed;
  }

  private Optional<TabletPredicates> scanPartition(Partition partition, Expr filter) {
    int bucketCount = partition.layout().getBucketCount();
    Table table = context.getImage().getTableOf(partition);
    int keyCount = table.definition().getDistribution().getColumnIdsCount();
    // The bucket of a randomly distributed row is unknown, so all buckets form one group.
    int groupCount = keyCount == 0 ? 1 : bucketCount;
    SetMultimap<Integer, Literal> valuesByGroup =
        MultimapBuilder.hashKeys().linkedHashSetValues().build();
    try (QueryResult result = queries.openResult(context, planScan(table, partition, filter))) {
      long rowCount = 0;
      for (Batch rows = result.nextBatch(); rows != null; rows = result.nextBatch()) {
        addValues(rows, groupCount, valuesByGroup);
        if (listIndex < 0 && valuesByGroup.size() == groupCount) {
          return Optional.empty();
        }
        rowCount += rows.getRowCount();
        if (rowCount > MAX_ROW_COUNT || valueCount + valuesByGroup.size() > MAX_VALUE_COUNT) {
          return Optional.empty();
        }
      }
    }
    valueCount += valuesByGroup.size();
    List<DeletePredicate> predicatesByGroup =
        IntStream.range(0, groupCount)
            .mapToObj(group -> restrictPredicate(valuesByGroup.get(group)))
            .toList();
    return Optional.of(
        new TabletPredicates(
            IntStream.range(0, bucketCount)
                .mapToObj(bucket -> predicatesByGroup.get(bucket % groupCount))
                .toList()));
  }

  /** Returns a plan for the distribution columns of the matching rows, and then the list's. */
  private QueryPlan planScan(Table table, Partition partition, Expr filter) {
    List<Integer> outputIds =
        new ArrayList<>(table.definition().getDistribution().getColumnIdsList());
    outputIds.add(predicate.getConditions(Math.max(0, listIndex)).getColumn().getColumnId());
    List<Column> allColumns = table.toStorageSchema().getColumnsList();
    List<Integer> indexes =
        Stream.concat(
                outputIds.stream(),
                predicate.getConditionsList().stream()
                    .map(condition -> condition.getColumn().getColumnId()))
            .distinct()
            .map(table::getColumnIndex)
            .sorted()
            .toList();
    List<Column> columns = indexes.stream().map(allColumns::get).toList();
    LogicalPlan scan =
        new LogicalPlan.Scan(
            table.id(),
            List.of(partition.definition().getName()),
            columns,
            Expressions.mapColumns(filter, indexes::indexOf),
            (double) partition.rowCount());
    List<Expr> outputs =
        List.copyOf(
            Lists.transform(
                ScanPruner.findColumns(outputIds, columns),
                index -> new Expr.ColumnReference(index, columns.get(index).getType())));
    return new QueryPlan(new LogicalPlan.Project(scan, outputs), List.of());
  }

  private void addValues(Batch rows, int groupCount, SetMultimap<Integer, Literal> valuesByGroup) {
    int keyCount = rows.getColumnCount() - 1;
    int[] groups =
        keyCount == 0
            ? new int[rows.getRowCount()]
            : BucketHash.getBuckets(
                rows.selectColumns(IntStream.range(0, keyCount).boxed().toList()), groupCount);
    Vector values = rows.getColumn(keyCount);
    for (int row = 0; row < groups.length; row++) {
      Literal value =
          listIndex < 0
              ? Literal.getDefaultInstance()
              : Values.toLiteral(requireNonNull(values.getObject(row)), values.getType());
      valuesByGroup.put(groups[row], internedValues.computeIfAbsent(value, _ -> value));
    }
  }

  private DeletePredicate restrictPredicate(Set<Literal> values) {
    if (values.isEmpty()) {
      return DeletePredicate.getDefaultInstance();
    }
    return listIndex < 0
        ? predicate
        : predicate.toBuilder()
            .setConditions(
                listIndex,
                predicate.getConditions(listIndex).toBuilder().clearValues().addAllValues(values))
            .build();
  }
}
