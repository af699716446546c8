package io.yardmaster.resultcache.view;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.expression.Expressions;
import java.util.ArrayList;
import java.util.List;

/**
 * The view of a {@link JoinLookup}'s dimension: its rows, sorted by join key, with their counts.
 */
final class DimensionLookup implements ViewLookup {
  private final ViewDefinition view;

  /** The first {@code keyCount} of {@code columns} are the join keys, which match no NULL. */
  DimensionLookup(RowSource source, List<Expr> conjuncts, List<Expr> columns, int keyCount) {
    List<Expr> viewConjuncts = new ArrayList<>(conjuncts);
    for (Expr key : columns.subList(0, keyCount)) {
      viewConjuncts.add(Expressions.createCall("is_not_null", key));
    }
    view =
        ViewDefinition.of(
            new ViewQuery(source, viewConjuncts, columns, keyCount, List.of(Measure.ROW_COUNT)),
            null);
  }

  @Override
  public List<ViewDefinition> getViews() {
    return List.of(view);
  }

  @Override
  public long estimateVisitCount(List<ViewState> states) {
    return 0;
  }

  @Override
  public Answer computeAnswer(List<ViewState> states, WorkingMemory memory) {
    memory.reserveBytes(states.getFirst().estimateWorkingBytes());

    return new Answer.Rows(states.getFirst().readAllRows());
  }
}
