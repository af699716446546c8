package io.yardmaster.query.keyed;

import static java.util.stream.Collectors.joining;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.TimeLiterals;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.pruning.ColumnUsage;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.keyed.KeyedColumns;
import io.yardmaster.resultcache.keyed.KeyedPlan;
import io.yardmaster.resultcache.keyed.KeyedView;
import io.yardmaster.resultcache.store.KeyedReader;
import io.yardmaster.resultcache.view.ViewLookup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that one attempt to plan a keyed view has met, in the order of their indexes. */
final class KeyedSources {
  private static final int MAX_SOURCE_COUNT = 12;

  /** Each changed key is looked up in every partition. */
  private static final int MAX_PARTITION_COUNT = 128;

  /**
   * A table that only refers to the key may be this much larger than one that the key identifies.
   */
  private static final long MAX_REFERENCES_PER_ROW = 4;

  private static final long MAX_INDEXED_REFERENCES_PER_ROW = 2_000;

  /** How the operators above a scan use its rows. */
  enum Use {
    /** Each result row has one of them, so the scan's conjuncts can follow all operators. */
    JOINED,
    /** They are grouped by key, and each result row has a group. */
    GROUPED,
    /** The right input of a left, semi or anti join. */
    OPTIONAL,
    DIMENSION
  }

  private record Entry(
      KeyedView.Source source,
      Table table,
      boolean isIdentified,
      List<KeyedView.UpperBound> upperBounds,
      KeyedView.@Nullable KeyFilter keyFilter) {}

  private final MetadataImage image;
  private final ScanPruner pruner;
  private final long minRowCount;
  private final List<Entry> entries = new ArrayList<>();

  KeyedSources(MetadataImage image, ScanPruner pruner, long minRowCount) {
    this.image = image;
    this.pruner = pruner;
    this.minRowCount = minRowCount;
  }

  int size() {
    return entries.size();
  }

  /** Forgets the sources of an alternative that has failed. */
  void truncate(int size) {
    entries.subList(size, entries.size()).clear();
  }

  /** Returns whether {@code column} is what {@code table} is distributed or sorted by. */
  private static boolean isIdentifying(Table table, Column column) {
    TableDefinition definition = table.definition();
    int columnId = column.getColumnId();
    return definition.getDistribution().getColumnIdsList().contains(columnId)
        || (table.getColumnIndex(columnId) == 0
            && !definition.getPartitioning().getColumnIdsList().contains(columnId));
  }

  KeyedRelation addScan(LogicalPlan.Scan scan, int keyColumn, Use use) {
    Table table = image.catalog().getTable(scan.tableId()).viewAreaOf(scan.partitionNames());
    Column key = scan.columns().get(keyColumn);
    boolean isIdentified = isIdentifying(table, key);
    if (!scan.partitionNames().isEmpty()
        || entries.size() >= MAX_SOURCE_COUNT
        || Types.isFloatingPoint(key.getType())
        || (use == Use.DIMENSION ? !isIdentified : countRows(table, minRowCount) < minRowCount)) {
      throw new NotKeyedException(null);
    }
    List<Expr> conjuncts = scan.predicate() == null ? List.of() : scan.predicate().getConjuncts();
    List<PartitionScan> partitions =
        pruner.selectPartitions(image, table, scan.columns(), conjuncts);
    if (use != Use.DIMENSION
        && (partitions.stream().anyMatch(PartitionScan::hasPrunedBuckets)
            || conjuncts.stream().anyMatch(conjunct -> findListedColumn(conjunct) == keyColumn))) {
      throw new NotKeyedException(null); // A look-up by key is cheap without a view.
    }
    if (partitions.size() > MAX_PARTITION_COUNT) {
      throw new NotKeyedException(
          "it reads %d partitions of %s, which exceeds %d"
              .formatted(partitions.size(), table.name(), MAX_PARTITION_COUNT));
    }
    if (!scan.columns().stream().allMatch(DeltaSource::hasExactDeltas)) {
      throw new NotKeyedException(
          "compaction can change the rounding of a floating-point SUM column");
    }
    KeyedView.Source source =
        new KeyedView.Source(
            table.id(),
            partitions.stream().map(partition -> partition.partition().id()).toList(),
            new KeyedColumns(scan.columns(), keyColumn),
            use == Use.DIMENSION ? KeyedView.Role.DIMENSION : KeyedView.Role.SHARED);
    List<KeyedView.UpperBound> upperBounds = new ArrayList<>();
    List<Expr> remaining =
        use == Use.GROUPED || use == Use.OPTIONAL
            ? extractUpperBounds(conjuncts, upperBounds)
            : conjuncts;
    KeyedPlan plan = new KeyedPlan.Source(entries.size(), scan.types());
    entries.add(
        new Entry(
            source,
            table,
            isIdentified,
            upperBounds,
            use == Use.JOINED || use == Use.GROUPED ? findKeyFilter(source, conjuncts) : null));
    return new KeyedRelation(plan, Expressions.referenceColumns(scan.types()), remaining);
  }

  /**
   * Adds the index that finds the keys which refer to a changed row of the last source, unless so
   * many do that a new pass over all keys is about as cheap. A null-safe join has no index either:
   * it also matches the NULLs that a left join adds, which no source row has.
   */
  void addDimensionIndex(KeyedPlan.Join join) {
    Entry dimension = entries.getLast();
    PlanNode.Join.Key key = join.join().getKeys(0);
    Entry index = key.getNullSafe() ? null : createDimensionIndex(join.left(), key.getLeftColumn());
    if (index != null
        && countRows(index.table(), Long.MAX_VALUE)
            <= MAX_INDEXED_REFERENCES_PER_ROW * countRows(dimension.table(), Long.MAX_VALUE)) {
      entries.add(index);
      return;
    }
    KeyedView.Source source = dimension.source();
    KeyedView.Source unindexed =
        new KeyedView.Source(
            source.tableId(),
            source.partitionIds(),
            source.layout(),
            KeyedView.Role.UNINDEXED_DIMENSION);
    entries.set(entries.size() - 1, new Entry(unindexed, dimension.table(), true, List.of(), null));
  }

  /**
   * Returns null unless {@code column} has the values of a column of a source with the shared key.
   */
  private @Nullable Entry createDimensionIndex(KeyedPlan plan, int column) {
    return switch (plan) {
      case KeyedPlan.Source(int index, _)
          when entries.get(index).source().role() == KeyedView.Role.SHARED -> {
        Entry entry = entries.get(index);
        yield new Entry(
            createIndex(entry.source(), List.of(column), column),
            entry.table(),
            false,
            List.of(),
            null);
      }
      case KeyedPlan.Filter filter -> createDimensionIndex(filter.input(), column);
      case KeyedPlan.FirstRow firstRow -> createDimensionIndex(firstRow.input(), column);
      case KeyedPlan.Project(KeyedPlan input, List<Expr> expressions)
          when findKeyColumn(expressions.get(column)) >= 0 ->
          createDimensionIndex(input, findKeyColumn(expressions.get(column)));
      case KeyedPlan.Join join -> {
        int leftWidth = join.left().types().size();
        yield column < leftWidth
            ? createDimensionIndex(join.left(), column)
            : createDimensionIndex(join.right(), column - leftWidth);
      }
      default -> null;
    };
  }

  /** Returns the column whose values, and so whose hashes, {@code expression} keeps; or -1. */
  static int findKeyColumn(Expr expression) {
    if (expression instanceof Expr.Call call
        && call.function().equals("cast")
        && Types.isInteger(call.type())
        && call.arguments().getFirst() instanceof Expr.ColumnReference column
        && Types.isInteger(column.type())
        && Types.getMaxLong(column.type()) <= Types.getMaxLong(call.type())) {
      return column.index();
    }
    return expression instanceof Expr.ColumnReference column ? column.index() : -1;
  }

  /** Throws if a key would have so many rows that a change of it is costly. */
  void checkRowsPerKey() {
    List<Entry> shared =
        entries.stream().filter(entry -> entry.source().role() == KeyedView.Role.SHARED).toList();
    if (shared.stream().allMatch(Entry::isIdentified)) {
      return;
    }
    long maxRowCount = -1;
    for (Entry entry : shared) {
      if (entry.isIdentified()) {
        maxRowCount =
            Math.max(
                maxRowCount, MAX_REFERENCES_PER_ROW * countRows(entry.table(), Long.MAX_VALUE));
      }
    }
    for (Entry entry : shared) {
      if (!entry.isIdentified() && countRows(entry.table(), Long.MAX_VALUE) > maxRowCount) {
        throw new NotKeyedException(null);
      }
    }
  }

  KeyedReader.Request createRequest(KeyedPlan plan, List<ViewLookup> candidates) {
    return new KeyedReader.Request(
        new KeyedView(plan, entries.stream().map(Entry::source).toList()),
        entries.stream().flatMap(entry -> entry.upperBounds().stream()).toList(),
        entries.stream().map(Entry::keyFilter).filter(Objects::nonNull).findFirst().orElse(null),
        candidates);
  }

  /** Returns the tables and their keys, for EXPLAIN. */
  String formatKeys() {
    return entries.stream()
        .filter(entry -> entry.source().role() != KeyedView.Role.INDEX)
        .map(
            entry ->
                entry.table().name()
                    + "."
                    + entry
                        .table()
                        .getColumn(entry.source().layout().getKey().getColumnId())
                        .getName())
        .collect(joining(", ", "[", "]"));
  }

  /** An upper bound near the current time excludes few rows, which each query subtracts itself. */
  private List<Expr> extractUpperBounds(List<Expr> conjuncts, List<KeyedView.UpperBound> bounds) {
    List<Expr> remaining = new ArrayList<>();
    for (Expr conjunct : conjuncts) {
      Comparison bound = Comparison.tryParse(conjunct);
      if (bound != null
          && bound.isUpperBound()
          && bound.isTime()
          && bound.operand() instanceof Expr.ColumnReference column
          && TimeLiterals.findVaryingTime(conjunct) != null) {
        long maxValue = bound.getLong() - (bound.function().equals("less") ? 1 : 0);
        bounds.add(new KeyedView.UpperBound(entries.size(), column.index(), maxValue));
        remaining.add(Expressions.createCall("is_not_null", column));
      } else {
        remaining.add(conjunct);
      }
    }
    return remaining;
  }

  /** Prefers an integer column, which is more often an id than a status. */
  private static KeyedView.@Nullable KeyFilter findKeyFilter(
      KeyedView.Source source, List<Expr> conjuncts) {
    List<DataType> types = source.layout().getTypes();
    Expr equality =
        conjuncts.stream()
            .filter(conjunct -> findListedColumn(conjunct) >= 0)
            .filter(conjunct -> !Types.isFloatingPoint(types.get(findListedColumn(conjunct))))
            .min(
                Comparator.comparing(
                    conjunct -> !Types.isInteger(types.get(findListedColumn(conjunct)))))
            .orElse(null);
    if (equality == null) {
      return null;
    }
    Expr predicate = Expressions.createConjunction(conjuncts);
    List<Integer> columns =
        IntStream.range(0, types.size())
            .filter(column -> ColumnUsage.usesColumn(predicate, used -> used == column))
            .boxed()
            .toList();
    KeyedView.Source index = createIndex(source, columns, findListedColumn(equality));
    List<Expr> arguments = ((Expr.Call) equality).arguments();
    return new KeyedView.KeyFilter(
        index,
        Vector.of(
            arguments.getFirst().type(),
            arguments.stream().skip(1).map(value -> ((Expr.Constant) value).value()).toArray()),
        Expressions.mapColumns(
            predicate,
            column -> index.layout().columns().indexOf(source.layout().columns().get(column))));
  }

  private static KeyedView.Source createIndex(
      KeyedView.Source source, List<Integer> columns, int indexedColumn) {
    List<Column> sourceColumns = source.layout().columns();
    List<Column> indexColumns =
        Stream.concat(Stream.of(source.layout().getKey()), columns.stream().map(sourceColumns::get))
            .distinct()
            .toList();
    return new KeyedView.Source(
        source.tableId(),
        source.partitionIds(),
        new KeyedColumns(indexColumns, indexColumns.indexOf(sourceColumns.get(indexedColumn))),
        KeyedView.Role.INDEX);
  }

  /** Returns the column that {@code conjunct} compares with a literal or an IN list, or -1. */
  private static int findListedColumn(Expr conjunct) {
    return conjunct instanceof Expr.Call call
            && (call.function().equals("equal") || call.function().equals("in"))
            && call.arguments().getFirst() instanceof Expr.ColumnReference column
            && call.arguments().stream().skip(1).allMatch(Expr.Constant.class::isInstance)
        ? column.index()
        : -1;
  }

  /** May stop counting at {@code sufficientRowCount}. */
  private long countRows(Table table, long sufficientRowCount) {
    long rowCount = 0;
    Iterator<PartitionIndex.Entry> partitions = table.partitions().getEntries().iterator();
    while (partitions.hasNext() && rowCount < sufficientRowCount) {
      rowCount += image.getPartition(partitions.next().id()).rowCount();
    }
    return rowCount;
  }
}
