package io.yardmaster.query.plan;

import static io.yardmaster.planner.expression.Expressions.mapColumns;
import static io.yardmaster.planner.expression.Expressions.referenceColumns;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan.Aggregate;
import io.yardmaster.planner.plan.LogicalPlan.Join;
import io.yardmaster.planner.plan.LogicalPlan.Project;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.pruning.ColumnUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over a join with a dimension table, rewritten to aggregate the facts by join key
 * first. The nodes then need no copy of the dimension table, and their partial results do not
 * depend on it. A key that matches several dimension rows repeats its partial result, as it would
 * have repeated its rows.
 *
 * <p>The components are in the order in which they run.
 */
record EagerAggregation(
    Project factProject, Aggregate partial, Join join, Project mergeProject, Aggregate merge) {
  /** Returns null unless the aggregate has the required form. */
  static @Nullable EagerAggregation tryRewrite(
      Aggregate aggregate, Function<Join, @Nullable Side> dimensionFinder) {
    Project project = aggregate.input() instanceof Project input ? input : null;
    if (!((project == null ? aggregate.input() : project.input()) instanceof Join join)
        || join.residual() != null
        || join.keys().isEmpty()
        // Without group columns, an empty join would turn a COUNT into a SUM of no rows.
        || aggregate.groupColumns().isEmpty()
        || !SplitAggregate.isSupportedByNodes(aggregate.calls())) {
      return null;
    }
    Side dimensionSide = dimensionFinder.apply(join);
    boolean isValid =
        switch (join.kind()) {
          case INNER -> true;
          case LEFT -> dimensionSide == Side.RIGHT;
          case RIGHT -> dimensionSide == Side.LEFT;
          default -> false;
        };
    if (dimensionSide == null || !isValid) {
      return null;
    }
    List<Expr> inputs = project == null ? referenceColumns(join.types()) : project.expressions();
    return dimensionSide == Side.RIGHT
        ? rewrite(aggregate, inputs, join)
        : rewriteSwapped(aggregate, inputs, join);
  }

  enum Side {
    LEFT,
    RIGHT
  }

  private static @Nullable EagerAggregation rewriteSwapped(
      Aggregate aggregate, List<Expr> inputs, Join join) {
    int columnCount = join.types().size();
    int factWidth = join.right().types().size();
    List<PlanNode.Join.Key> keys =
        join.keys().stream()
            .map(
                key ->
                    key.toBuilder()
                        .setLeftColumn(key.getRightColumn())
                        .setRightColumn(key.getLeftColumn())
                        .build())
            .toList();
    PlanNode.Join.Kind kind =
        join.kind() == PlanNode.Join.Kind.RIGHT ? PlanNode.Join.Kind.LEFT : join.kind();
    return rewrite(
        aggregate,
        inputs.stream()
            .map(input -> mapColumns(input, index -> (index + factWidth) % columnCount))
            .toList(),
        new Join(kind, join.right(), join.left(), keys, null, join.estimatedRowCount()));
  }

  /**
   * {@code inputs} are the aggregate's input columns, over a join with the dimension on the right.
   */
  private static @Nullable EagerAggregation rewrite(
      Aggregate aggregate, List<Expr> inputs, Join join) {
    List<DataType> factTypes = join.left().types();
    Predicate<Expr> usesDimension =
        input -> ColumnUsage.usesColumn(input, index -> index >= factTypes.size());
    Predicate<Expr> usesFact =
        input -> ColumnUsage.usesColumn(input, index -> index < factTypes.size());
    if (inputs.stream().anyMatch(usesDimension.and(usesFact))
        || aggregate.calls().stream()
            .flatMap(call -> call.arguments().stream())
            .map(inputs::get)
            .anyMatch(usesDimension)) {
      return null;
    }

    List<Expr> factColumns = new ArrayList<>();
    List<Integer> groupColumns = new ArrayList<>();
    Function<Expr, Integer> addGroup =
        column -> addIfAbsent(groupColumns, addIfAbsent(factColumns, column));
    List<PlanNode.Join.Key> keys = new ArrayList<>();
    for (PlanNode.Join.Key key : join.keys()) {
      Expr column = new ColumnReference(key.getLeftColumn(), factTypes.get(key.getLeftColumn()));
      keys.add(key.toBuilder().setLeftColumn(addGroup.apply(column)).build());
    }
    List<Expr> groups = aggregate.groupColumns().stream().map(inputs::get).toList();
    List<Integer> partialIndexes =
        groups.stream()
            .map(group -> usesDimension.test(group) ? -1 : addGroup.apply(group))
            .toList();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      List<Integer> arguments =
          call.arguments().stream()
              .map(column -> addIfAbsent(factColumns, inputs.get(column)))
              .toList();
      calls.add(new AggregateCall(call.kind(), arguments, call.distinct(), List.of(), call.type()));
    }
    Project factProject = new Project(join.left(), factColumns);
    double keyCount = join.right().estimatedRowCount();
    SplitAggregate split =
        SplitAggregate.split(new Aggregate(factProject, groupColumns, calls, keyCount));
    Join partialJoin = new Join(join.kind(), split.partial(), join.right(), keys, null, keyCount);

    List<Expr> mergeColumns = new ArrayList<>(referenceColumns(split.partial().types()));
    int shift = mergeColumns.size() - factTypes.size();
    List<Integer> mergeGroups = new ArrayList<>(partialIndexes);
    for (int index = 0; index < groups.size(); index++) {
      if (partialIndexes.get(index) < 0) {
        mergeGroups.set(
            index,
            addIfAbsent(mergeColumns, mapColumns(groups.get(index), column -> column + shift)));
      }
    }
    Project mergeProject = new Project(partialJoin, mergeColumns);
    Aggregate merge =
        new Aggregate(
            mergeProject, mergeGroups, split.merge().calls(), aggregate.estimatedRowCount());
    return new EagerAggregation(factProject, split.partial(), partialJoin, mergeProject, merge);
  }

  private static <T> int addIfAbsent(List<T> list, T element) {
    if (!list.contains(element)) {
      list.add(element);
    }
    return list.indexOf(element);
  }
}
