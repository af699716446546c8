package io.yardmaster.planner.algebra;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.ImmutableList;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.GuardColumns;
import io.yardmaster.planner.expression.Quotients;
import io.yardmaster.planner.expression.SortExpression;
import io.yardmaster.planner.expression.WindowExpression;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexDynamicParam;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.rex.RexWindowBounds;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/**
 * Converts the expressions of one plan to Calcite's and back.
 *
 * <p>Calcite sees only logic and comparisons. An expression without input columns becomes a dynamic
 * parameter, so no rewrite depends on a literal's value, and a cached plan holds for other values.
 */
public final class ExpressionConverter {
  private static final ImmutableBiMap<String, SqlOperator> STANDARD_OPERATORS =
      ImmutableBiMap.<String, SqlOperator>builder()
          .put("and", SqlStdOperatorTable.AND)
          .put("or", SqlStdOperatorTable.OR)
          .put("not", SqlStdOperatorTable.NOT)
          .put("equal", SqlStdOperatorTable.EQUALS)
          .put("not_equal", SqlStdOperatorTable.NOT_EQUALS)
          .put("less", SqlStdOperatorTable.LESS_THAN)
          .put("less_or_equal", SqlStdOperatorTable.LESS_THAN_OR_EQUAL)
          .put("greater", SqlStdOperatorTable.GREATER_THAN)
          .put("greater_or_equal", SqlStdOperatorTable.GREATER_THAN_OR_EQUAL)
          .put("null_safe_equal", SqlStdOperatorTable.IS_NOT_DISTINCT_FROM)
          .put("is_null", SqlStdOperatorTable.IS_NULL)
          .put("is_not_null", SqlStdOperatorTable.IS_NOT_NULL)
          .buildOrThrow();

  private final RexBuilder builder;
  private final List<Expr> parameters = new ArrayList<>();
  private final Map<Expr, Integer> parameterIndexes = new HashMap<>();

  ExpressionConverter(RexBuilder builder) {
    this.builder = builder;
  }

  public RexNode toCalcite(Expr value) {
    return convertExpanded(GuardColumns.expandPlaceholders(value));
  }

  private RexNode convertExpanded(Expr value) {
    RequestControl.checkCurrent();
    Expr expression = Quotients.selectRoundedForm(value);
    RelDataType type = TypeConverter.toCalcite(expression.type());
    if (expression instanceof ColumnReference column) {
      return builder.makeInputRef(type, column.index());
    }
    // An error stays visible, because it restricts where a condition may be evaluated.
    if (expression instanceof Expr.Call call
        && (Expressions.hasColumns(call) || call.function().equals("raise_error"))) {
      SqlOperator operator = STANDARD_OPERATORS.get(call.function());
      if (operator == null) {
        operator = new EngineOperators.ScalarOperator(call);
      }
      List<RexNode> operands = new ArrayList<>(call.arguments().size());
      for (Expr argument : call.arguments()) {
        operands.add(convertExpanded(argument));
      }
      boolean isAssociative = operator.kind == SqlKind.AND || operator.kind == SqlKind.OR;
      return builder.makeCall(
          type, operator, isAssociative ? RexUtil.flatten(operands, operator) : operands);
    }
    int index = parameterIndexes.computeIfAbsent(expression, _ -> parameters.size());
    if (index == parameters.size()) {
      parameters.add(expression);
    }
    return builder.makeDynamicParam(type, index);
  }

  List<RexNode> toCalcite(List<Expr> expressions) {
    List<RexNode> nodes = new ArrayList<>(expressions.size());
    for (Expr expression : expressions) {
      nodes.add(toCalcite(expression));
    }
    return nodes;
  }

  /** The operator holds the frame, so the bounds that Calcite sees do not matter. */
  RexNode toCalcite(WindowExpression window) {
    ImmutableList.Builder<RexFieldCollation> orderKeys = ImmutableList.builder();
    for (SortExpression key : window.orderBy()) {
      SqlKind nullOrder = key.nullsFirst() ? SqlKind.NULLS_FIRST : SqlKind.NULLS_LAST;
      orderKeys.add(
          new RexFieldCollation(
              toCalcite(key.expression()),
              key.descending() ? Set.of(nullOrder, SqlKind.DESCENDING) : Set.of(nullOrder)));
    }
    return builder.makeOver(
        TypeConverter.toCalcite(window.call().type()),
        new EngineOperators.WindowOperator(window.call()),
        toCalcite(window.arguments()),
        toCalcite(window.partitionBy()),
        orderKeys.build(),
        RexWindowBounds.UNBOUNDED_PRECEDING,
        RexWindowBounds.CURRENT_ROW,
        /* rows= */ true,
        /* allowPartial= */ true,
        /* nullWhenCountZero= */ false,
        /* distinct= */ false,
        /* ignoreNulls= */ false);
  }

  public Expr toEngine(RexNode node) {
    RequestControl.checkCurrent();
    DataType type = TypeConverter.toEngine(node.getType());
    return switch (node) {
      case RexInputRef column -> new ColumnReference(column.getIndex(), type);
      case RexDynamicParam parameter -> parameters.get(parameter.getIndex());
      // Calcite itself creates only TRUE, FALSE and the 0 of a placeholder column.
      case RexLiteral literal when type.equals(Types.BOOLEAN) ->
          new Constant(type, literal.getValueAs(Boolean.class));
      case RexLiteral literal -> new Constant(type, literal.getValueAs(Long.class));
      case RexCall cast when cast.isA(SqlKind.CAST) ->
          toEngine(cast.getOperands().getFirst()).castTo(type);

      case RexCall call ->
          new Expr.Call(getFunction(call.getOperator()), type, toEngine(call.getOperands()));
      default -> throw new IllegalArgumentException("Unexpected expression=" + node);
    };
  }

  public List<Expr> toEngine(List<RexNode> nodes) {
    List<Expr> expressions = new ArrayList<>(nodes.size());
    for (RexNode node : nodes) {
      expressions.add(toEngine(node));
    }
    return expressions;
  }

  WindowExpression toWindowExpression(RexOver over) {
    return new WindowExpression(
        ((EngineOperators.WindowOperator) over.getAggOperator()).call,
        toEngine(over.getOperands()),
        toEngine(over.getWindow().partitionKeys),
        over.getWindow().orderKeys.stream()
            .map(
                key ->
                    new SortExpression(
                        toEngine(key.left),
                        key.right.contains(SqlKind.DESCENDING),
                        key.right.contains(SqlKind.NULLS_FIRST)))
            .toList());
  }

  private static String getFunction(SqlOperator operator) {
    return operator instanceof EngineOperators.ScalarOperator scalar
        ? scalar.function
        : requireNonNull(STANDARD_OPERATORS.inverse().get(operator), operator.getName());
  }

  /**
   * A projection in two steps.
   *
   * @param expressions refer to the input's columns, followed by one column for each window
   */
  public record WindowedProjection(List<WindowExpression> windows, List<Expr> expressions) {}

  /** Takes the window functions, which are no engine expressions, out of {@code project}. */
  public WindowedProjection splitWindows(Project project) {
    List<WindowExpression> windows = new ArrayList<>();
    int inputWidth = Algebra.getWidth(project.getInput());
    RexShuttle extractor =
        new RexShuttle() {
          @Override
          public RexNode visitOver(RexOver over) {
            WindowExpression window = toWindowExpression(over);
            if (!windows.contains(window)) {
              windows.add(window);
            }
            return builder.makeInputRef(over.getType(), inputWidth + windows.indexOf(window));
          }
        };
    return new WindowedProjection(windows, toEngine(extractor.apply(project.getProjects())));
  }
}
