package io.yardmaster.statement.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.row.PartitionRouter;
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

  /** Each query pays for the whole list, so partitions up to this total share one. */
  private static final long MAX_SHARED_ROW_COUNT = 100_000;

  private static final int MAX_SHARED_TABLET_COUNT = 256;

  private record ScanResult(
      long version, Duration duration, int valueCount, Optional<TabletPredicates> predicates) {}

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
   *
   * @param filter the predicate over all columns of the table
   * @param rescansAll whether to read every changed partition again, however long that takes
   */
  Map<Long, TabletPredicates> narrowPredicate(
      List<Partition> partitions, Expr filter, boolean rescansAll) {
    List<Partition> ordered = new ArrayList<>(partitions);
    // Nodes keep a superseded version only for minutes.
    ordered.sort(Comparator.comparingLong(partition -> -partition.statistics().updateTimeMillis()));
    List<Partition> unread = new ArrayList<>();
    Duration rescanTime = Duration.ZERO;
    for (Partition partition : ordered) {
      ScanResult result = resultsByPartitionId.get(partition.id());
      if (result == null) {
        unread.add(partition);
      } else if (hasOutdatedResult(partition)
          && (rescansAll
              || (partition.visibleVersion() == partition.committedVersion()
                  && rescanTime.plus(result.duration()).compareTo(MAX_RESCAN_TIME) <= 0))) {
        rescanTime = rescanTime.plus(result.duration());
        valueCount -= result.valueCount();
        unread.add(partition);
      }
    }
    ordered.removeIf(this::hasOutdatedResult);
    splitIntoQueries(unread).forEach(scanned -> scanPartitions(scanned, filter));

    Map<Long, TabletPredicates> narrowed = new HashMap<>();
    for (Partition partition : Iterables.concat(ordered, unread)) {
      requireNonNull(resultsByPartitionId.get(partition.id()))
          .predicates()
          .ifPresent(predicates -> narrowed.put(partition.id(), predicates));
    }
    return narrowed;
  }

  /** Returns whether {@code partition} has had a commit since it was read. */
  boolean hasOutdatedResult(Partition partition) {
    ScanResult result = resultsByPartitionId.get(partition.id());
    return result != null && result.version() != partition.committedVersion();
  }

  private static List<List<Partition>> splitIntoQueries(List<Partition> partitions) {
    List<List<Partition>> lists = new ArrayList<>();
    long rowCount = 0;
    long tabletCount = 0;
    for (Partition partition : partitions) {
      rowCount += partition.rowCount();
      tabletCount += partition.layout().getBucketCount();
      if (lists.isEmpty()
          || rowCount > MAX_SHARED_ROW_COUNT
          || tabletCount > MAX_SHARED_TABLET_COUNT) {
        lists.add(new ArrayList<>());
        rowCount = partition.rowCount();
        tabletCount = partition.layout().getBucketCount();
      }
      lists.getLast().add(partition);
    }
    return lists;
  }

  /** Stores a result for each of {@code partitions}. */
  private void scanPartitions(List<Partition> partitions, Expr filter) {
    Duration startTime = context.getElapsedTime();
    Optional<Map<Long, SetMultimap<Integer, Literal>>> matches = readMatches(partitions, filter);
    if (matches.isEmpty() && partitions.size() > 1) {
      partitions.forEach(partition -> scanPartitions(List.of(partition), filter));
      return;
    }
    Duration duration = context.getElapsedTime().minus(startTime).dividedBy(partitions.size());
    for (Partition partition : partitions) {
      Optional<SetMultimap<Integer, Literal>> valuesByGroup =
          matches
              .map(byPartitionId -> requireNonNull(byPartitionId.get(partition.id())))
              .filter(values -> !needsWholePredicate(partition.id(), values));
      ScanResult result =
          new ScanResult(
              partition.visibleVersion(),
              duration,
              valuesByGroup.map(SetMultimap::size).orElse(0),
              valuesByGroup.map(values -> createPredicates(partition, values)));
      valueCount += result.valueCount();
      resultsByPartitionId.put(partition.id(), result);
    }
  }

  /**
   * Returns the matching values by partition id and group of buckets, or empty if it stopped before
   * the last row.
   */
  private Optional<Map<Long, SetMultimap<Integer, Literal>>> readMatches(
      List<Partition> partitions, Expr filter) {
    Table table = context.getImage().getTableOf(partitions.getFirst());
    Map<Long, SetMultimap<Integer, Literal>> matches =
        Maps.toMap(
            Lists.transform(partitions, Partition::id),
            _ -> MultimapBuilder.hashKeys().linkedHashSetValues().build());
    List<String> names = listNames(partitions);
    List<Integer> routingIds =
        partitions.size() == 1
            ? List.of()
            : table.definition().getPartitioning().getColumnIdsList();
    try (QueryResult result =
        queries.openResult(context, planScan(table, partitions, routingIds, filter))) {
      long rowCount = 0;
      for (Batch rows = result.nextBatch(); rows != null; rows = result.nextBatch()) {
        Batch values = selectColumnRange(rows, routingIds.size(), rows.getColumnCount());
        Map<Long, Batch> valuesByPartitionId =
            partitions.size() == 1
                ? Map.of(partitions.getFirst().id(), values)
                : PartitionRouter.groupByPartitionKeys(
                    table, table, names, selectColumnRange(rows, 0, routingIds.size()), values);
        valuesByPartitionId.forEach(
            (id, batch) -> addValues(batch, getGroupCount(id), requireNonNull(matches.get(id))));
        rowCount += rows.getRowCount();
        // An adopted partition can have rows outside its bounds.
        boolean hasUnroutedRows =
            valuesByPartitionId.values().stream().mapToInt(Batch::getRowCount).sum()
                < rows.getRowCount();
        if (hasUnroutedRows
            || rowCount > MAX_ROW_COUNT
            || valueCount + matches.values().stream().mapToLong(SetMultimap::size).sum()
                > MAX_VALUE_COUNT
            || matches.entrySet().stream()
                .allMatch(entry -> needsWholePredicate(entry.getKey(), entry.getValue()))) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(matches);
  }

  private boolean needsWholePredicate(
      long partitionId, SetMultimap<Integer, Literal> valuesByGroup) {
    return listIndex < 0 && valuesByGroup.size() == getGroupCount(partitionId);
  }

  /** The bucket of a randomly distributed row is unknown, so all buckets form one group. */
  private int getGroupCount(long partitionId) {
    Partition partition = context.getImage().getPartition(partitionId);
    Table table = context.getImage().getTableOf(partition);
    return table.definition().getDistribution().getColumnIdsCount() == 0
        ? 1
        : partition.layout().getBucketCount();
  }

  private TabletPredicates createPredicates(
      Partition partition, SetMultimap<Integer, Literal> valuesByGroup) {
    int groupCount = getGroupCount(partition.id());
    List<DeletePredicate> predicatesByGroup =
        IntStream.range(0, groupCount)
            .mapToObj(group -> restrictPredicate(valuesByGroup.get(group)))
            .toList();
    return new TabletPredicates(
        IntStream.range(0, partition.layout().getBucketCount())
            .mapToObj(bucket -> predicatesByGroup.get(bucket % groupCount))
            .toList());
  }

  private static List<String> listNames(List<Partition> partitions) {
    return partitions.stream().map(partition -> partition.definition().getName()).toList();
  }

  private static Batch selectColumnRange(Batch rows, int startIndex, int endIndex) {
    return rows.selectColumns(IntStream.range(startIndex, endIndex).boxed().toList());
  }

  /**
   * Returns a plan for these columns of the matching rows: {@code routingIds}, the distribution
   * columns, and the list's.
   */
  private QueryPlan planScan(
      Table table, List<Partition> partitions, List<Integer> routingIds, Expr filter) {
    List<Integer> outputIds = new ArrayList<>(routingIds);
    outputIds.addAll(table.definition().getDistribution().getColumnIdsList());
    outputIds.add(predicate.getConditions(Math.max(0, listIndex)).getColumn().getColumnId());
    List<Column> allColumns = table.getColumns();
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
            listNames(partitions),
            columns,
            Expressions.mapColumns(filter, indexes::indexOf),
            partitions.stream().mapToDouble(Partition::rowCount).sum());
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
            : BucketHash.getBuckets(selectColumnRange(rows, 0, keyCount), groupCount);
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
