package io.yardmaster.planner.expression;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.protocol.DataType;
import java.util.List;

/** An aggregate that the executor implements, over expressions and not yet over columns. */
public record AggregateExpression(
    AggregateCall.Kind kind, List<Expr> arguments, boolean distinct, List<SortExpression> orderBy) {

  public AggregateExpression(AggregateCall.Kind kind, Expr... arguments) {
    this(kind, List.of(arguments), false, List.of());
  }

  public DataType getType() {
    return switch (kind) {
      case COUNT -> Types.BIGINT;
      case WINDOW_FUNNEL -> Types.INT;
      case SUM -> getSumType(arguments.getFirst().type());
      default -> arguments.getFirst().type();
    };
  }

  private static DataType getSumType(DataType type) {
    if (type.equals(SqlTypes.LARGEINT)) {
      return type;
    }
    if (Types.isDecimal(type)) {
      return Types.createDecimal(Types.MAX_DECIMAL_PRECISION, type.getScale());
    }
    return Coercions.isIntegral(type) ? Types.BIGINT : Types.DOUBLE;
  }
}
