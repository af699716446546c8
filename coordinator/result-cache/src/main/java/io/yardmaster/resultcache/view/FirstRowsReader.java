package io.yardmaster.resultcache.view;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.RowRanges;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the first rows of each group from views with a {@link Truncation}. */
final class FirstRowsReader {
  private static final int DEPTH_GROWTH = 4;

  private final List<ViewReader> readers = new ArrayList<>();
  private final List<Expr> groups;
  private final List<Expr> rowColumns;
  private final Truncation truncation;

  /** There is one view for each of the disjoint {@code filters}. */
  FirstRowsReader(
      RowSource source,
      List<FilterSplit> filters,
      List<Expr> groups,
      List<Expr> rowColumns,
      Truncation truncation) {
    this.groups = groups;
    this.rowColumns = new ArrayList<>(rowColumns);
    // -0 and 0 are one key, so without their signs an update from one to the other would cancel.
    for (Expr column : rowColumns) {
      if (Types.isFloatingPoint(column.type())) {
        this.rowColumns.add(createNegativeZeroTest(column));
      }
    }
    List<PlanNode.Sort.Key> order = new ArrayList<>(truncation.order());
    order.addAll(SortedRun.listAscendingKeys(rowColumns.size(), this.rowColumns.size()));
    this.truncation = new Truncation(order, truncation.limit(), truncation.reserve());
    for (FilterSplit filter : filters) {
      readers.add(
          ViewReader.forFirstRows(source, filter, groups, this.rowColumns, this.truncation));
    }
  }

  private static Expr createNegativeZeroTest(Expr column) {
    Expr value = column.castTo(Types.DOUBLE);
    Expr zero = Expressions.createConstant(0.0);
    Expr angle = Expressions.createCall("atan2", value, Expressions.createConstant(-1.0));
    return Expressions.createCall(
        "and",
        Expressions.createCall("equal", value, zero),
        Expressions.createCall("less", angle, zero));
  }

  /** Returns {@code filters} without the rows in which {@code value} is NULL. */
  static List<FilterSplit> excludeNulls(List<FilterSplit> filters, Expr value) {
    FilterSplit notNull =
        new FilterSplit(
            List.of(new Expr.Call("is_not_null", Types.BOOLEAN, List.of(value))), List.of());
    return Lists.transform(filters, filter -> filter.intersect(notNull));
  }

  List<ViewReader> getReaders() {
    return readers;
  }

  List<ViewDefinition> getViews() {
    return Lists.transform(readers, ViewReader::getView);
  }

  Truncation getTruncation() {
    return truncation;
  }

  /** Returns the {@link FilterCost} of the first prefixes that {@link #selectRows} reads. */
  long estimateVisitCount(List<ViewState> states, int expectedRowCount) {
    long visitCount = ViewRead.estimateVisitCount(readers, states);
    for (ViewRead read : ViewRead.pairStates(readers, states)) {
      visitCount += read.reader().estimatePrefixRowCount(read.state(), expectedRowCount);
    }
    return visitCount;
  }

  /**
   * Applies {@code selection} to ever longer prefixes of the series until it has a result, so the
   * cost does not grow with the reserve. Returns null if it has none for the whole series.
   *
   * @param expectedRowCount how many rows of each series {@code selection} mostly needs
   * @param selection takes distinct, unordered rows of the first {@code groupCount} groups, the row
   *     columns and {@link Truncation#MEASURES}; returns null if it needs a row after a cutoff
   */
  @Nullable Batch selectRows(
      List<ViewRead> reads,
      int groupCount,
      int expectedRowCount,
      WorkingMemory memory,
      Function<Batch, @Nullable Batch> selection) {
    RowLayout layout =
        RowLayout.create(
            Expressions.concatLists(groups.subList(0, groupCount), rowColumns),
            Truncation.MEASURES);
    for (int depth = expectedRowCount + 2; ; depth *= DEPTH_GROWTH) {
      List<Batch> prefixes = new ArrayList<>();
      boolean hasUnreadRows = false;
      for (ViewRead read : reads) {
        for (SortedRun run : read.state().getRuns()) {
          hasUnreadRows |= readPrefixes(read.reader(), run, groupCount, depth, memory, prefixes);
        }
      }
      Batch selected = selection.apply(layout.mergeRows(prefixes));
      if (selected != null || !hasUnreadRows) {
        return selected;
      }
    }
  }

  /** Returns the views to build if {@link #selectRows} has no result for {@code states}. */
  List<ViewDefinition> listRebuilds(List<ViewState> states) {
    List<ViewDefinition> views = new ArrayList<>();
    for (ViewState state : states) {
      if (!state.getRuns().isEmpty()) {
        BitSet seriesKeys = new BitSet();
        seriesKeys.set(0, state.getDefinition().getLeadingKeyCount());
        views.add(
            state
                .getDefinition()
                .growReserve(state.getRuns().getFirst().findRanges(List.of(), seriesKeys).size()));
      }
    }
    return views;
  }

  /**
   * Adds the first {@code depth} rows of each selected series to {@code output}, with a cutoff if
   * the series has more. Returns whether any has.
   */
  private static boolean readPrefixes(
      ViewReader reader,
      SortedRun run,
      int groupCount,
      int depth,
      WorkingMemory memory,
      List<Batch> output) {
    ViewDefinition view = reader.getView();
    RowRanges series = reader.findRanges(run, RowLayout.listIndexes(0, view.getLeadingKeyCount()));
    RowRanges lastRows = new RowRanges();
    for (int index = 0; index < series.size(); index++) {
      int prefixEnd = series.getStart(index) + depth;
      if (prefixEnd < series.getEnd(index)) {
        lastRows.addRange(prefixEnd - 1, prefixEnd);
      }
    }
    RowRanges prefixes = series.splitIntoRows(depth);
    memory.reserveBytes(run.estimateWorkingBytes(prefixes.size()));
    int cutoffCount = lastRows.size();
    Batch cutoffs =
        run.readRanges(lastRows)
            .selectColumns(RowLayout.listIndexes(0, view.getLayout().getKeyCount()))
            .appendColumns(
                Batch.of(
                    cutoffCount,
                    Vector.of(Types.BIGINT, 0L).repeat(0, cutoffCount),
                    Vector.of(Types.BIGINT, 1L).repeat(0, cutoffCount)));
    List<Integer> columns = new ArrayList<>(reader.getGroupKeys().subList(0, groupCount));
    columns.addAll(RowLayout.listIndexes(view.getLeadingKeyCount(), view.getBuildTypes().size()));
    for (Batch rows : List.of(run.readRanges(prefixes), cutoffs)) {
      if (rows.getRowCount() > 0) {
        output.add(reader.filterRows(rows).selectColumns(columns));
      }
    }
    return cutoffCount > 0;
  }
}
