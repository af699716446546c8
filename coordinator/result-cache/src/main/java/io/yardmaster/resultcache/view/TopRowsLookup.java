package io.yardmaster.resultcache.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.SortedRun;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Answers ORDER BY with LIMIT. */
final class TopRowsLookup implements ViewLookup {
  /** Covers the rows that arrive between a dashboard's "now" and its query. */
  private static final int RESERVE_FOR_SKIPPED_ROWS = 1024;

  /** A view keeps as many rows as a limit up to this needs. */
  private static final int MAX_EXACT_LIMIT = 100;

  private static final int ROUNDED_LIMIT_STEP = 4;

  /**
   * Beside {@link #RESERVE_FOR_SKIPPED_ROWS}, a lower limit would save less than half of a view.
   */
  private static final int SHARED_LIMIT = 1_000;

  /** A refill starts when this fraction of the rows beyond the limit remains. */
  private static final int REFILL_DIVISOR = 3;

  private final int limit;
  private final FirstRowsReader reader;
  private final List<Integer> outputColumns;

  /** The bounds that exclude a prefix of the sorted rows. */
  private final Evaluator startBound;

  /** The bounds that exclude a suffix of the sorted rows. */
  private final Evaluator endBound;

  private final boolean skipsRows;

  /**
   * Creates a lookup that reads one view for each of the disjoint {@code filters}.
   *
   * @param bounds ranges of the first sort key. They need neither a key nor a literal in the views.
   */
  TopRowsLookup(
      ViewInput input,
      List<FilterSplit> filters,
      List<PlanNode.Sort.Key> sortKeys,
      int limit,
      List<Expr> bounds) {
    List<Expr> rowColumns =
        new ArrayList<>(
            input.selectOutputs(Lists.transform(sortKeys, PlanNode.Sort.Key::getColumn)));
    List<Expr> otherColumns = ExpressionOrder.sortDistinct(input.getOutputs());
    otherColumns.removeAll(rowColumns);
    rowColumns.addAll(otherColumns);
    outputColumns = List.copyOf(Lists.transform(input.getOutputs(), rowColumns::indexOf));
    List<PlanNode.Sort.Key> order = new ArrayList<>(sortKeys);
    order.addAll(SortedRun.listAscendingKeys(sortKeys.size(), rowColumns.size()));

    Expr firstKey = rowColumns.getFirst();
    List<Expr> startBounds = new ArrayList<>();
    List<Expr> endBounds = new ArrayList<>();
    for (Expr bound : bounds) {
      boolean isLowerBound = requireNonNull(LiteralComparison.tryParse(bound)).isLowerBound();
      (isLowerBound == sortKeys.getFirst().getDescending() ? endBounds : startBounds).add(bound);
    }
    startBound = compileBounds(startBounds, firstKey);
    endBound = compileBounds(endBounds, firstKey);
    skipsRows = !startBounds.isEmpty();
    this.limit = limit;
    reader =
        new FirstRowsReader(
            input.getSource(),
            bounds.isEmpty() ? filters : FirstRowsReader.excludeNulls(filters, firstKey),
            List.of(),
            rowColumns,
            new Truncation(
                order,
                skipsRows && limit <= SHARED_LIMIT ? SHARED_LIMIT : roundLimit(limit),
                skipsRows ? RESERVE_FOR_SKIPPED_ROWS : Truncation.INITIAL_RESERVE));
  }

  @Override
  public List<ViewDefinition> getViews() {
    return reader.getViews();
  }

  @Override
  public long estimateVisitCount(List<ViewState> states) {
    return reader.estimateVisitCount(states, limit);
  }

  @Override
  public Answer computeAnswer(List<ViewState> states, WorkingMemory memory) {
    List<ViewRead> reads = ViewRead.pairStates(reader.getReaders(), states);
    Batch rows = reader.selectRows(reads, 0, limit, memory, this::selectTopRows);
    if (rows != null) {
      return new Answer.Rows(rows);
    }
    return skipsRows && hasRows(reads, reader.getTruncation().reserve(), memory)
        ? new Answer.Unavailable()
        : new Answer.Rebuild(reader.listRebuilds(states));
  }

  @Override
  public List<ViewDefinition> listRefills(List<ViewState> states, WorkingMemory memory) {
    Truncation truncation = reader.getTruncation();
    int minRowCount =
        truncation.limit() + (truncation.getCapacity() - truncation.limit()) / REFILL_DIVISOR;
    return hasRows(ViewRead.pairStates(reader.getReaders(), states), minRowCount, memory)
        ? List.of()
        : reader.listRebuilds(states);
  }

  /** Each page of a list has another OFFSET + LIMIT, and would otherwise have a view of its own. */
  private static int roundLimit(int limit) {
    int rounded = MAX_EXACT_LIMIT;
    while (rounded < limit) {
      rounded *= ROUNDED_LIMIT_STEP;
    }
    return limit <= MAX_EXACT_LIMIT ? limit : Math.min(rounded, ViewPlanner.MAX_TOP_ROW_COUNT);
  }

  private static Evaluator compileBounds(List<Expr> bounds, Expr firstKey) {
    return InterruptibleFunctions.COMPILER.compile(
        Expressions.replaceParts(
            Expressions.createConjunction(bounds),
            Map.of(firstKey, new Expr.ColumnReference(0, firstKey.type()))),
        List.of(firstKey.type()));
  }

  /** Returns whether no cutoff precedes the first {@code rowCount} rows, whatever the bounds. */
  private boolean hasRows(List<ViewRead> reads, int rowCount, WorkingMemory memory) {
    return reader.selectRows(
            reads,
            0,
            rowCount,
            memory,
            rows -> selectFirstRows(rows, rowCount, _ -> true, _ -> true))
        != null;
  }

  private @Nullable Batch selectTopRows(Batch rows) {
    return selectFirstRows(
        rows, limit, startBound.evaluate(rows)::getBoolean, endBound.evaluate(rows)::getBoolean);
  }

  /** Returns null if a cutoff precedes both the last of {@code limit} rows and the end. */
  private @Nullable Batch selectFirstRows(
      Batch rows, int limit, IntPredicate isAfterStart, IntPredicate isBeforeEnd) {
    IntArrayList selected = new IntArrayList();
    for (int row : new RowOrder(reader.getTruncation().listSortKeys(0)).sortRows(rows)) {
      if (!isBeforeEnd.test(row)) {
        break;
      }
      long copyCount =
          isAfterStart.test(row)
              ? Math.min(Truncation.getRowCount(rows, row), limit - selected.size())
              : 0;
      for (long copy = 0; copy < copyCount; copy++) {
        selected.add(row);
      }
      if (selected.size() == limit) {
        break;
      }
      if (Truncation.isCutoff(rows, row)) {
        return null;
      }
    }
    return rows.selectColumns(outputColumns).selectRows(selected.elements(), selected.size());
  }
}
