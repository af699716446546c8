package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Conversions.convertValue;
import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.List;

/** The type names of CAST and CONVERT. */
public final class ExplicitCasts {

  private ExplicitCasts() {}

  /** Converts {@code operand} to the type that {@code cast} names. */
  public static Expr resolveCast(
      Expr operand, SqlExpression.Cast cast, FunctionResolver functions) {
    List<Integer> arguments = cast.typeArguments();
    Expr size = createConstant(arguments.isEmpty() ? 0L : (long) arguments.getFirst());
    if (!arguments.isEmpty() && List.of("binary", "float").contains(cast.typeName())) {
      throw Syntax.createUnsupportedError("CAST to type %s with a size".formatted(cast.typeName()));
    }
    DataType type = resolveType(cast.typeName(), arguments);
    Expr source = Coercions.isNumeric(type) ? Quotients.getUnrounded(operand) : operand;
    if (GuardColumns.readsGuardColumn(source)
        && (Types.isInteger(type) || type.equals(SqlTypes.LARGEINT))) {
      source = OverloadResolver.resolveCall("truncate", List.of(operand));
    }
    Expr result = convertValue(source, type);
    if (GuardColumns.readsGuardColumn(result)) {
      // The type is that of the guard digits. Only a cast makes a larger value NULL.
      return new Expr.Call("cast", type, List.of(result));
    }
    if (cast.typeName().equals("unsigned")) {
      return functions.resolveCall("check unsigned", result, operand);
    }
    if (type.equals(Types.DATETIME)) {
      int sourceDigitCount =
          Math.min(
              SqlTypes.getFractionDigits(Slots.getShape(operand).temporalType()),
              SqlTypes.MAX_FRACTION_DIGITS);
      boolean needsRounding = sourceDigitCount > (arguments.isEmpty() ? 0 : arguments.getFirst());
      return functions.resolveCall(
          needsRounding ? "round datetime" : "with fraction digits", result, size);
    }
    return Types.isString(type) && !arguments.isEmpty()
        ? functions.resolveCall("left", result, size)
        : result;
  }

  private static DataType resolveType(String name, List<Integer> arguments) {
    return switch (name) {
      case "boolean", "bool" -> Types.BOOLEAN;
      case "tinyint" -> Types.TINYINT;
      case "smallint" -> Types.SMALLINT;
      case "int", "integer" -> Types.INT;
      case "bigint", "signed", "unsigned" -> Types.BIGINT;
      case "largeint" -> SqlTypes.LARGEINT;
      case "float" -> Types.FLOAT;
      case "double", "real" -> Types.DOUBLE;
      case "decimal", "decimalv3", "numeric" ->
          arguments.isEmpty()
              ? SqlTypes.DEFAULT_DECIMAL
              : Types.createDecimal(
                  arguments.getFirst(), arguments.size() < 2 ? 0 : arguments.getLast());
      case "date", "datev2" -> Types.DATE;
      case "datetime", "datetimev2", "timestamp" -> Types.DATETIME;
      case "char", "nchar", "varchar", "string", "text", "binary" -> Types.STRING;
      case "json" -> SqlTypes.JSON;
      default -> throw Syntax.createUnsupportedError("CAST to type " + name);
    };
  }
}
