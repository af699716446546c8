package io.yardmaster.query.plan;

import static io.yardmaster.planner.expression.Expressions.mapColumns;
import static io.yardmaster.planner.expression.Expressions.referenceColumns;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.LogicalPlan.Aggregate;
import io.yardmaster.planner.plan.LogicalPlan.Join;
import io.yardmaster.planner.plan.LogicalPlan.Project;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.pruning.ColumnUsage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts and sums over a join with a large dimension, as two aggregates whose views can be joined.
 *
 * @param facts groups by the {@code keyCount} join keys, and then by the groups that are facts
 * @param dimension counts rows by the join keys, and then by the other groups, the attributes
 * @param unmatchedAttributes null for an inner join; else the attributes of a row of NULLs
 * @param outputColumns the index of each of the original aggregate's columns among the attributes,
 *     the facts' other groups and the calls
 */
public record DimensionJoin(
    Aggregate facts,
    Aggregate dimension,
    int keyCount,
    @Nullable List<Expr> unmatchedAttributes,
    List<Integer> outputColumns) {

  private static final AggregateCall ROW_COUNT =
      new AggregateCall(AggregateCall.Kind.COUNT, List.of(), false, List.of(), Types.BIGINT);

  /**
   * Returns null unless each group depends on one input of {@code join}, and each call is a count
   * or sum of facts. {@code aggregate} has no DISTINCT call, and at most one projection of {@code
   * join} as its input.
   */
  static @Nullable DimensionJoin tryCreate(
      Aggregate aggregate, Join join, boolean isDimensionLeft) {
    int leftWidth = join.left().types().size();
    List<Expr> factColumns = new ArrayList<>();
    List<Expr> dimensionColumns = new ArrayList<>();
    List<Expr> leftColumns = isDimensionLeft ? dimensionColumns : factColumns;
    List<Expr> rightColumns = isDimensionLeft ? factColumns : dimensionColumns;
    for (PlanNode.Join.Key key : join.keys()) {
      leftColumns.add(referenceColumns(join.left().types()).get(key.getLeftColumn()));
      rightColumns.add(referenceColumns(join.right().types()).get(key.getRightColumn()));
    }
    int keyCount = join.keys().size();
    List<Expr> inputs =
        aggregate.input() instanceof Project project
            ? project.expressions()
            : referenceColumns(join.types());
    InputSides sides = new InputSides(leftWidth, isDimensionLeft);
    List<Expr> groups = Lists.transform(aggregate.groupColumns(), inputs::get);
    int attributeCount = Iterables.size(Iterables.filter(groups, sides::usesDimension));
    List<Integer> outputColumns = new ArrayList<>();
    for (Expr group : groups) {
      boolean isAttribute = sides.usesDimension(group);
      if (isAttribute && sides.usesFacts(group)) {
        return null;
      }
      List<Expr> columns = isAttribute ? dimensionColumns : factColumns;
      outputColumns.add((isAttribute ? 0 : attributeCount) + columns.size() - keyCount);
      columns.add(sides.moveToInput(group));
    }
    // A key cannot tell -0 from 0, so the sign of a retracted row could remain.
    if (Iterables.any(
        Iterables.concat(dimensionColumns, factColumns), DimensionJoin::mayHaveBothZeros)) {
      return null;
    }
    int factGroupCount = factColumns.size();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      List<Expr> arguments = Lists.transform(call.arguments(), inputs::get);
      if ((call.kind() != AggregateCall.Kind.COUNT && call.kind() != AggregateCall.Kind.SUM)
          || Iterables.any(arguments, sides::usesDimension)) {
        return null;
      }
      List<Integer> argumentColumns = new ArrayList<>();
      for (Expr argument : arguments) {
        argumentColumns.add(factColumns.size());
        factColumns.add(sides.moveToInput(argument));
      }
      calls.add(new AggregateCall(call.kind(), argumentColumns, false, List.of(), call.type()));
      outputColumns.add(outputColumns.size());
    }
    boolean isOuter =
        join.kind() == PlanNode.Join.Kind.LEFT || join.kind() == PlanNode.Join.Kind.RIGHT;
    return new DimensionJoin(
        aggregateInput(
            isDimensionLeft ? join.right() : join.left(), factColumns, factGroupCount, calls),
        aggregateInput(
            isDimensionLeft ? join.left() : join.right(),
            dimensionColumns,
            dimensionColumns.size(),
            List.of(ROW_COUNT)),
        keyCount,
        isOuter
            ? Lists.transform(
                dimensionColumns.subList(keyCount, dimensionColumns.size()),
                attribute ->
                    attribute.replaceColumns(column -> new Expr.Constant(column.type(), null)))
            : null,
        outputColumns);
  }

  DimensionJoin withFacts(Aggregate newFacts) {
    return new DimensionJoin(newFacts, dimension, keyCount, unmatchedAttributes, outputColumns);
  }

  public List<DataType> getAttributeTypes() {
    return dimension.types().subList(keyCount, dimension.groupColumns().size());
  }

  /** Returns the types of the original aggregate. */
  public List<DataType> getTypes() {
    List<DataType> factTypes = facts.types();
    return Types.select(
        Types.concat(getAttributeTypes(), factTypes.subList(keyCount, factTypes.size())),
        outputColumns);
  }

  /** Returns false for the values of a percentile of integers or decimals, and for its fraction. */
  private static boolean mayHaveBothZeros(Expr value) {
    if (!Types.isFloatingPoint(value.type()) || value instanceof Expr.Constant) {
      return false;
    }
    DataType sourceType =
        value instanceof Expr.Call call && call.function().equals("cast")
            ? call.arguments().getFirst().type()
            : value.type();
    return !Types.isInteger(sourceType) && !Types.isDecimal(sourceType);
  }

  private static Aggregate aggregateInput(
      LogicalPlan input, List<Expr> columns, int groupCount, List<AggregateCall> calls) {
    return new Aggregate(
        new Project(input, columns),
        SplitAggregate.listIndexes(groupCount),
        calls,
        input.estimatedRowCount());
  }

  /** Relates the columns of a join to its inputs. */
  private record InputSides(int leftWidth, boolean isDimensionLeft) {
    boolean usesDimension(Expr expression) {
      return ColumnUsage.usesColumn(expression, index -> (index < leftWidth) == isDimensionLeft);
    }

    boolean usesFacts(Expr expression) {
      return ColumnUsage.usesColumn(expression, index -> (index < leftWidth) != isDimensionLeft);
    }

    Expr moveToInput(Expr expression) {
      return mapColumns(expression, index -> index < leftWidth ? index : index - leftWidth);
    }
  }
}
