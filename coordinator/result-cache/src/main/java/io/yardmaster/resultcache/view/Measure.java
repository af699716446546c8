package io.yardmaster.resultcache.view;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/** An aggregate function of storage nodes, without DISTINCT, applied to expressions. */
public record Measure(PlanNode.Aggregate.Function function, List<Expr> arguments) {
  static final Measure ROW_COUNT = new Measure(PlanNode.Aggregate.Function.COUNT, List.of());

  /** The canonical order, in which {@link #ROW_COUNT} is first. */
  static final Comparator<Measure> ORDER =
      Comparator.comparing(Measure::function)
          .thenComparing(Measure::arguments, ExpressionOrder.LIST_ORDER);

  DataType getResultType() {
    return Accumulator.create(function, Expr.getTypes(arguments)).getResultType();
  }

  /** Returns whether this is a floating-point sum, from which no row can be subtracted exactly. */
  boolean isInexactSum() {
    return isSum() && Types.isFloatingPoint(arguments.getFirst().type());
  }

  boolean isCount() {
    return function == PlanNode.Aggregate.Function.COUNT;
  }

  boolean isSum() {
    return function == PlanNode.Aggregate.Function.SUM;
  }

  boolean isExtremum() {
    return !isCount() && !isSum();
  }

  /** Returns whether the result for removed rows can be subtracted. */
  boolean isInvertible() {
    return !isExtremum() && !isInexactSum();
  }

  /** Returns the MIN or MAX of the expression by which this extremum chooses its row. */
  Measure getKeyMeasure() {
    boolean isMaximum =
        function == PlanNode.Aggregate.Function.MAX
            || function == PlanNode.Aggregate.Function.MAX_BY;
    return new Measure(
        isMaximum ? PlanNode.Aggregate.Function.MAX : PlanNode.Aggregate.Function.MIN,
        List.of(arguments.getLast()));
  }

  Measure mapArguments(UnaryOperator<Expr> mapping) {
    return new Measure(function, List.copyOf(Lists.transform(arguments, mapping::apply)));
  }
}
