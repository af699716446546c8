package io.yardmaster.planner.expression;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and inspects engine expressions. Nothing here converts a type implicitly. */
public final class Expressions {
  public static final Constant TRUE = new Constant(Types.BOOLEAN, true);
  public static final Constant FALSE = new Constant(Types.BOOLEAN, false);

  /** The literal NULL, until its context gives it a type. */
  public static final Constant UNTYPED_NULL = new Constant(Coercions.UNKNOWN, null);

  /** The message of the evaluation error that a scalar subquery with several rows raises. */
  public static final String MULTIPLE_ROWS_MESSAGE = "Subquery returns more than 1 row";

  /** Stripping zeros takes quadratic time. */
  private static final int MAX_STRIPPED_PRECISION = 1_000;

  private Expressions() {}

  /** Returns {@code value} with the type that it has as a SQL literal. */
  public static Constant createConstant(@Nullable Object value) {
    return switch (value) {
      case null -> UNTYPED_NULL;
      case Boolean flag -> flag ? TRUE : FALSE;
      case Long number ->
          new Constant(number == number.intValue() ? Types.INT : Types.BIGINT, number);
      case BigDecimal number -> createDecimalConstant(number);
      case Double _ -> new Constant(Types.DOUBLE, value);
      case LocalDate _ -> new Constant(Types.DATE, value);
      case LocalDateTime _ -> new Constant(Types.DATETIME, value);
      default -> new Constant(Types.STRING, value);
    };
  }

  private static Constant createDecimalConstant(BigDecimal number) {
    int scale = Math.max(number.scale(), 0);
    long precision = Math.max((long) number.precision() - number.scale(), 0) + scale;
    // A product of two decimals has the sum of their scales, often in trailing zeros.
    if (precision > Types.MAX_DECIMAL_PRECISION && precision <= MAX_STRIPPED_PRECISION) {
      BigDecimal stripped = number.stripTrailingZeros();
      if (Math.max(stripped.scale(), 0) < scale) {
        return createDecimalConstant(stripped.scale() < 0 ? stripped.setScale(0) : stripped);
      }
    }
    return precision > Types.MAX_DECIMAL_PRECISION
        ? new Constant(Types.DOUBLE, number.doubleValue())
        : new Constant(Types.createDecimal((int) precision, scale), number);
  }

  public static Expr createCall(String function, Expr... arguments) {
    return BuiltInFunctions.REGISTRY.createCall(function, arguments);
  }

  public static Expr createConjunction(List<Expr> operands) {
    return operands.isEmpty() ? TRUE : combineOperands("and", operands);
  }

  public static Expr createDisjunction(List<Expr> operands) {
    return operands.isEmpty() ? FALSE : combineOperands("or", operands);
  }

  private static Expr combineOperands(String function, List<Expr> operands) {
    return operands.size() == 1
        ? operands.getFirst()
        : new Expr.Call(function, Types.BOOLEAN, operands);
  }

  /** Returns an expression of {@code type} that fails the query if a row evaluates it. */
  public static Expr createError(String message, DataType type) {
    return new Expr.Call("raise_error", type, List.of(createConstant(message)));
  }

  /** Returns a reference to each column of a row of {@code types}. */
  public static List<Expr> referenceColumns(List<DataType> types) {
    return IntStream.range(0, types.size())
        .<Expr>mapToObj(index -> new ColumnReference(index, types.get(index)))
        .toList();
  }

  /** Returns {@code expression} with {@code mapping} applied to each column index. */
  public static Expr mapColumns(Expr expression, IntUnaryOperator mapping) {
    return expression.replaceColumns(
        column -> new ColumnReference(mapping.applyAsInt(column.index()), column.type()));
  }

  public static Expr shiftColumns(Expr expression, int offset) {
    return mapColumns(expression, index -> index + offset);
  }

  public static List<Expr> concatLists(List<Expr> first, List<Expr> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Replaces the outermost parts of {@code expression} that are keys of {@code replacements}. */
  public static Expr replaceParts(Expr expression, Map<Expr, Expr> replacements) {
    Expr replacement = replacements.get(expression);
    if (replacement != null) {
      return replacement;
    }
    return expression instanceof Expr.Call call
        ? mapArguments(call, argument -> replaceParts(argument, replacements))
        : expression;
  }

  /** Returns {@code call} with {@code mapping} applied to each argument. */
  public static Expr.Call mapArguments(Expr.Call call, UnaryOperator<Expr> mapping) {
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.replaceAll(mapping);
    return new Expr.Call(call.function(), call.type(), arguments);
  }

  /** Tests the nodes of {@code expression} in pre-order until one satisfies {@code predicate}. */
  public static boolean containsNode(Expr expression, Predicate<Expr> predicate) {
    if (predicate.test(expression)) {
      return true;
    }
    if (expression instanceof Expr.Call call) {
      for (Expr argument : call.arguments()) {
        if (containsNode(argument, predicate)) {
          return true;
        }
      }
    }
    return false;
  }

  public static boolean hasColumns(Expr expression) {
    return containsNode(expression, ColumnReference.class::isInstance);
  }

  /** Returns whether {@code expression} has one value throughout a statement. */
  public static boolean isConstant(Expr expression) {
    return !containsNode(
        expression, node -> node instanceof ColumnReference || OuterColumns.isOuterColumn(node));
  }

  public static boolean isCallTo(Expr expression, String function) {
    return expression instanceof Expr.Call call && call.function().equals(function);
  }
}
