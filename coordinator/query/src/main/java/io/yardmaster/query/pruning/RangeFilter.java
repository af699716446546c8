package io.yardmaster.query.pruning;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.view.ValueRange;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prunes the partitions of one scan by their {@link ValueRange} of one column. Immutable. */
public final class RangeFilter {
  private static final List<ColumnBounds> ONLY_NULL =
      List.of(new ColumnBounds(null, null, ColumnBounds.UpperEnd.INCLUSIVE));

  /** The ranges of each column cost a scan of their own. */
  private static final int MAX_FILTER_COUNT = 3;

  private final Column column;
  private final boolean isDistributionColumn;
  private final List<Expr> conjuncts;
  private final BoundsMatcher matcher;

  private RangeFilter(Table table, Column column, int columnIndex, List<Expr> scanConjuncts) {
    this.column = column;
    this.isDistributionColumn =
        table.definition().getDistribution().getColumnIdsList().contains(column.getColumnId());
    this.conjuncts =
        scanConjuncts.stream()
            .filter(conjunct -> ColumnUsage.usesColumn(conjunct, index -> index == columnIndex))
            .toList();
    this.matcher =
        BoundsMatcher.compile(Expressions.createConjunction(conjuncts), List.of(columnIndex));
  }

  /**
   * Returns filters, times first, for the columns that may correlate with the partition key: a date
   * or time that {@code conjuncts} compare with a literal, or an integer that they limit to a
   * range. Equalities on other types mostly select a category, which every partition has.
   */
  public static List<RangeFilter> listFilters(
      Table table, List<Column> columns, List<Expr> conjuncts) {
    BitSet columnIndexes = new BitSet();
    conjuncts.forEach(conjunct -> addLimitedColumns(conjunct, columnIndexes));
    List<Integer> partitionColumnIds = table.definition().getPartitioning().getColumnIdsList();
    return columnIndexes.stream()
        .boxed()
        .filter(index -> !partitionColumnIds.contains(columns.get(index).getColumnId()))
        .sorted(Comparator.comparing(index -> Types.isInteger(columns.get(index).getType())))
        .limit(MAX_FILTER_COUNT)
        .map(index -> new RangeFilter(table, columns.get(index), index, conjuncts))
        .toList();
  }

  public Column getColumn() {
    return column;
  }

  /** Returns {@code scan} without the conjuncts that {@code range} implies, or null for no rows. */
  public @Nullable PartitionScan applyRange(PartitionScan scan, ValueRange range) {
    return switch (matchRange(range)) {
      case NONE -> null;
      case UNKNOWN -> scan;
      // The range holds for one version. A cache entry outlives it, so its view must keep the
      // conjuncts that exclude the pruned buckets.
      case ALL ->
          isDistributionColumn && scan.hasPrunedBuckets() ? scan : scan.withoutConjuncts(conjuncts);
    };
  }

  private Match matchRange(ValueRange range) {
    List<ColumnBounds> values =
        List.of(new ColumnBounds(range.min(), range.max(), ColumnBounds.UpperEnd.INCLUSIVE));
    return matcher.matchAlternatives(
        range.mayHaveNull() ? List.of(values, ONLY_NULL) : List.of(values));
  }

  private static void addLimitedColumns(Expr predicate, BitSet columnIndexes) {
    if (!(predicate instanceof Expr.Call call)) {
      return;
    }
    if (call.function().equals("and") || call.function().equals("or")) {
      call.arguments().forEach(argument -> addLimitedColumns(argument, columnIndexes));
    }
    Condition condition = Condition.parseCall(call);
    if (condition != null && condition.operand() instanceof Expr.ColumnReference column) {
      Condition.Comparison comparison = condition.comparison();
      boolean isRange = comparison.acceptsLess() != comparison.acceptsGreater();
      if (Types.isTemporal(column.type()) || (isRange && Types.isInteger(column.type()))) {
        columnIndexes.set(column.index());
      }
    }
  }
}
