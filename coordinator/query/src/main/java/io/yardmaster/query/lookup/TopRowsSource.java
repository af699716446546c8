package io.yardmaster.query.lookup;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import io.yardmaster.query.plan.Fragmenter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The input below some joins that supplies all keys of a sort. Each joined row has the sort keys of
 * its row in this input, so the joins of the input's first rows are the first joined rows.
 *
 * @param keys refer to the columns of {@code input}
 * @param replacer returns the sort's input with another plan in place of {@code input}
 * @param passesLargeJoin whether one of the joins would be a shuffle
 */
record TopRowsSource(
    LogicalPlan input,
    List<PlanNode.Sort.Key> keys,
    UnaryOperator<LogicalPlan> replacer,
    boolean passesLargeJoin) {

  /** Returns null unless a shuffle can be avoided, and the joins probably keep most rows. */
  static @Nullable TopRowsSource find(LogicalPlan.Sort sort) {
    TopRowsSource source = new TopRowsSource(sort.input(), sort.keys(), plan -> plan, false);
    while (source != null && containsJoin(source.input)) {
      source = source.descend();
    }
    return source != null && source.passesLargeJoin ? source : null;
  }

  LogicalPlan selectFirstRows(long rowCount) {
    return new LogicalPlan.Sort(input, keys, 0, OptionalLong.of(rowCount));
  }

  private @Nullable TopRowsSource descend() {
    return switch (input) {
      case LogicalPlan.Project project ->
          descendInto(
              0,
              column ->
                  project.expressions().get(column) instanceof Expr.ColumnReference reference
                      ? reference.index()
                      : -1);
      case LogicalPlan.Join join -> descendIntoJoin(join);
      default -> null;
    };
  }

  private @Nullable TopRowsSource descendIntoJoin(LogicalPlan.Join join) {
    int leftWidth = join.left().types().size();
    boolean isLeft = keys.getFirst().getColumn() < leftWidth;
    boolean keepsMostRows =
        join.kind() == (isLeft ? Kind.LEFT : Kind.RIGHT)
            || (join.kind() == Kind.INNER && !hasFilter(isLeft ? join.right() : join.left()));
    if (!keepsMostRows) {
      return null;
    }
    return isLeft
        ? descendInto(0, column -> column < leftWidth ? column : -1)
        : descendInto(1, column -> column - leftWidth);
  }

  /** {@code mapping} returns a negative number for a column that the input lacks. */
  private @Nullable TopRowsSource descendInto(int inputIndex, IntUnaryOperator mapping) {
    List<PlanNode.Sort.Key> inputKeys = new ArrayList<>();
    for (PlanNode.Sort.Key key : keys) {
      int column = mapping.applyAsInt(key.getColumn());
      if (column < 0) {
        return null;
      }
      inputKeys.add(key.toBuilder().setColumn(column).build());
    }
    return new TopRowsSource(
        input.getInputs().get(inputIndex),
        inputKeys,
        replacement -> {
          List<LogicalPlan> inputs = new ArrayList<>(input.getInputs());
          inputs.set(inputIndex, replacement);
          return replacer.apply(input.withInputs(inputs));
        },
        passesLargeJoin
            || (input instanceof LogicalPlan.Join join
                && join.right().estimatedRowCount() > Fragmenter.MAX_BROADCAST_ROW_COUNT));
  }

  private static boolean containsJoin(LogicalPlan plan) {
    return plan instanceof LogicalPlan.Join
        || Iterables.any(plan.getInputs(), TopRowsSource::containsJoin);
  }

  private static boolean hasFilter(LogicalPlan plan) {
    return plan instanceof LogicalPlan.Filter
        || (plan instanceof LogicalPlan.Scan scan && scan.predicate() != null)
        || Iterables.any(plan.getInputs(), TopRowsSource::hasFilter);
  }
}
