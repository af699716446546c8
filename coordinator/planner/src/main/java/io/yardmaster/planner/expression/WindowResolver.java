package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Conversions.convertValue;
import static io.yardmaster.planner.expression.Expressions.createConstant;
import static io.yardmaster.planner.expression.FunctionResolver.checkArgumentCount;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.planner.plan.WindowCall.Kind;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Reduces calls over one window to the window functions that the executor implements. */
public final class WindowResolver {
  private final List<Expr> partitionBy;
  private final List<SortExpression> orderBy;
  private final Frame frame;
  private final Slots slots;
  private final Function<WindowExpression, Expr> columnFactory;

  /** {@code columnFactory} returns a reference to the column that computes a given function. */
  public WindowResolver(
      List<Expr> partitionBy,
      List<SortExpression> orderBy,
      Frame frame,
      Slots slots,
      Function<WindowExpression, Expr> columnFactory) {
    this.partitionBy = partitionBy;
    this.orderBy = orderBy;
    this.frame = frame;
    this.slots = slots;
    this.columnFactory = columnFactory;
  }

  public Expr resolveCall(SqlExpression.Call call, List<Expr> arguments) {
    String name = call.name();
    checkFrame();
    if (call.distinct() || !call.orderBy().isEmpty()) {
      throw Syntax.createUnsupportedError("DISTINCT or ORDER BY in window function " + name);
    }
    if (AggregateResolver.isAggregate(name)) {
      return new AggregateResolver(call, arguments, List.of(), slots, this::addAggregate)
          .resolveCall();
    }
    return switch (name) {
      case "row_number", "rank", "dense_rank" ->
          addAnalytic(name, Types.BIGINT, checkArgumentCount(name, arguments, 0, 0));
      case "percent_rank", "cume_dist" ->
          addAnalytic(name, Types.DOUBLE, checkArgumentCount(name, arguments, 0, 0));
      case "ntile" -> {
        Expr bucketCount = readCount(name, checkArgumentCount(name, arguments, 1, 1).getFirst(), 1);
        yield addAnalytic(name, Types.BIGINT, List.of(bucketCount));
      }
      case "first_value", "last_value" -> {
        Expr value = checkArgumentCount(name, arguments, 1, 2).getFirst();
        boolean skipsNulls =
            arguments.size() == 2
                && slots
                    .evaluateConstant(
                        convertValue(arguments.getLast(), Types.BOOLEAN),
                        "The second argument of " + name)
                    .equals(Expressions.TRUE);
        yield addValueFunction(name, value, skipsNulls ? List.of(Expressions.TRUE) : List.of());
      }
      case "nth_value" -> {
        Expr value = checkArgumentCount(name, arguments, 2, 2).getFirst();
        yield addValueFunction(name, value, List.of(readCount(name, arguments.get(1), 1)));
      }
      case "lag", "lead" -> resolveOffsetFunction(name, checkArgumentCount(name, arguments, 1, 3));
      default ->
          throw new YardmasterException(
              ErrorCode.FUNCTION_NOT_FOUND,
              "Window function %.100s does not exist".formatted(name));
    };
  }

  private void checkFrame() {
    boolean hasDistance = isDistance(frame.lowerOffset()) || isDistance(frame.upperOffset());
    if (!frame.rows()
        && hasDistance
        && !(orderBy.size() == 1 && Types.isInteger(orderBy.getFirst().expression().type()))) {
      throw Syntax.createUnsupportedError(
          "A RANGE frame with an offset over anything but one integer sort key");
    }
  }

  private static boolean isDistance(long offset) {
    return offset != 0
        && offset != Frame.UNBOUNDED_PRECEDING
        && offset != Frame.UNBOUNDED_FOLLOWING;
  }

  private Expr resolveOffsetFunction(String name, List<Expr> arguments) {
    Expr value = arguments.getFirst();
    Expr offset = readCount(name, arguments.size() > 1 ? arguments.get(1) : createConstant(1L), 0);
    Expr fallback =
        arguments.size() > 2
            ? convertDefault(arguments.get(2), value.type())
            : Expressions.UNTYPED_NULL;
    DataType type = Coercions.findCommonType(List.of(value.type(), fallback.type()));
    return Quotients.selectInBothForms(
        Coercions.coerceAll(List.of(value, fallback), type),
        forms ->
            addAnalytic(
                name, forms.getFirst().type(), List.of(forms.getFirst(), offset, forms.getLast())));
  }

  private Expr addValueFunction(String name, Expr value, List<Expr> options) {
    return Quotients.selectInBothForms(
        List.of(value),
        forms ->
            addAnalytic(name, forms.getFirst().type(), Expressions.concatLists(forms, options)));
  }

  /**
   * As in Doris, a default that is text takes the type of the value, and does not make that text.
   */
  private static Expr convertDefault(Expr fallback, DataType valueType) {
    if (Types.isString(valueType) || valueType.equals(Coercions.UNKNOWN)) {
      return fallback;
    }
    boolean isNumber = Types.isInteger(valueType) || Types.isDecimal(valueType);
    Expr converted = isNumber ? NumericText.convertLiteral(fallback) : fallback;
    return Types.isString(converted.type()) ? convertValue(converted, valueType) : converted;
  }

  private Expr readCount(String function, Expr argument, long minValue) {
    String description = "The count or offset of " + function;
    Constant count = slots.evaluateConstant(convertValue(argument, Types.BIGINT), description);
    if (!(count.value() instanceof Long value && value >= minValue && value <= Integer.MAX_VALUE)) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "%s is %s, expected %d to %d"
              .formatted(description, count.value(), minValue, Integer.MAX_VALUE));
    }
    return count;
  }

  private Expr addAggregate(AggregateExpression aggregate) {
    List<Expr> arguments = aggregate.arguments();
    AggregateCall call =
        new AggregateCall(
            aggregate.kind(),
            listIndexes(arguments),
            aggregate.distinct(),
            List.of(),
            aggregate.getType());
    return addCall(new WindowCall.Aggregation(call, frame), arguments);
  }

  private Expr addAnalytic(String name, DataType type, List<Expr> arguments) {
    if (type.equals(Coercions.UNKNOWN)) {
      return Expressions.UNTYPED_NULL;
    }
    Kind kind = Kind.valueOf(name.toUpperCase(Locale.ROOT));
    return addCall(new WindowCall.Analytic(kind, listIndexes(arguments), frame, type), arguments);
  }

  private Expr addCall(WindowCall call, List<Expr> arguments) {
    return columnFactory.apply(new WindowExpression(call, arguments, partitionBy, orderBy));
  }

  private static List<Integer> listIndexes(List<Expr> arguments) {
    return IntStream.range(0, arguments.size()).boxed().toList();
  }
}
