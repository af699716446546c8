package io.yardmaster.planner.binder;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.SqlExpression.Call;
import io.yardmaster.sql.tree.SqlExpression.ColumnName;
import io.yardmaster.sql.tree.SqlExpression.Constant;
import io.yardmaster.sql.tree.SqlExpression.Interval;
import io.yardmaster.sql.tree.SqlExpression.Row;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Rewrites the calls whose arguments are not values: intervals, units and rows. */
public final class CallRewriter {
  private static final Set<String> EXTRACTABLE_UNITS =
      Set.of("microsecond", "second", "minute", "hour", "day", "week", "month", "quarter", "year");

  /** An ordering of rows nests once for each field. */
  static final int MAX_ROW_WIDTH = 64;

  private CallRewriter() {}

  public static Call rewriteCall(Call call) {
    List<SqlExpression> arguments = call.arguments();
    if (arguments.size() < 2) {
      return call;
    }
    SqlExpression first = arguments.getFirst();
    SqlExpression second = arguments.get(1);
    if (first instanceof Row row) {
      return rewriteRowComparison(call, row);
    }
    if (arguments.size() == 2 && second instanceof Interval(SqlExpression amount, String unit)) {
      return switch (call.name()) {
        case "+", "date_add", "adddate" -> new Call("date_add", first, amount, new Constant(unit));
        case "-", "date_sub", "subdate" -> new Call("date_sub", first, amount, new Constant(unit));
        case "date_floor", "date_ceil" ->
            new Call(
                call.name().replace("date", unit),
                first,
                new SqlExpression.Cast(amount, "bigint", List.of()));
        default -> call;
      };
    }
    return switch (call.name()) {
      case "+" ->
          first instanceof Interval ? rewriteCall(new Call("+", arguments.reversed())) : call;
      case "timestampdiff", "timestampadd" ->
          first instanceof ColumnName(List<String> unit) && arguments.size() == 3
              ? new Call(
                  call.name(), new Constant(String.join(".", unit)), second, arguments.get(2))
              : call;
      case "extract" ->
          first instanceof Constant(String unit, _) ? rewriteExtraction(unit, second) : call;
      default -> call;
    };
  }

  private static Call rewriteExtraction(String unit, SqlExpression source) {
    if (!EXTRACTABLE_UNITS.contains(unit)) {
      throw Syntax.createUnsupportedError("Unit '%.100s' of EXTRACT".formatted(unit));
    }
    boolean isTimeUnit = List.of("microsecond", "second", "minute", "hour").contains(unit);
    return isTimeUnit ? new Call("extract " + unit, source) : new Call(unit, source);
  }

  private static Call rewriteRowComparison(Call call, Row row) {
    List<SqlExpression> others = call.arguments().subList(1, call.arguments().size());
    SqlLimits.checkLimit("the width of a row", row.fields().size(), MAX_ROW_WIDTH);
    return switch (call.name()) {
      case "in" -> new Call("or", Lists.transform(others, other -> new Call("=", row, other)));
      case "=", "<=>" -> new Call("and", compareFields(call.name(), row, others.getFirst()));
      case "<>" -> new Call("or", compareFields("<>", row, others.getFirst()));
      case "<", "<=", ">", ">=" -> compareLexicographically(call.name(), row, others.getFirst());
      default -> call;
    };
  }

  private static Call compareLexicographically(String operator, Row left, SqlExpression right) {
    List<SqlExpression> equalities = compareFields("=", left, right);
    List<SqlExpression> inequalities = compareFields(operator.substring(0, 1), left, right);
    Call result = (Call) compareFields(operator, left, right).getLast();
    for (int index = equalities.size() - 2; index >= 0; index--) {
      result =
          new Call("or", inequalities.get(index), new Call("and", equalities.get(index), result));
    }
    return result;
  }

  private static List<SqlExpression> compareFields(String operator, Row left, SqlExpression right) {
    int width = left.fields().size();
    if (!(right instanceof Row(List<SqlExpression> fields) && fields.size() == width)) {
      throw createRowWidthError(width);
    }
    return IntStream.range(0, width)
        .<SqlExpression>mapToObj(
            index -> new Call(operator, left.fields().get(index), fields.get(index)))
        .toList();
  }

  static YardmasterException createRowWidthError(int expectedWidth) {
    return new YardmasterException(
        ErrorCode.TYPE_MISMATCH, "Operand should contain %d column(s)".formatted(expectedWidth));
  }
}
