package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.List;

/** The type names of CAST and CONVERT. */
public final class ExplicitCasts {
  private static final int DEFAULT_DECIMAL_PRECISION = 10;

  private static final int MICROSECOND_DIGITS = 6;

  private ExplicitCasts() {}

  /** Converts {@code operand} to the type that {@code cast} names. */
  public static Expr resolveCast(
      Expr operand, SqlExpression.Cast cast, FunctionResolver functions) {
    List<Integer> arguments = cast.typeArguments();
    Expr result = Coercions.cast(operand, resolveType(cast.typeName(), arguments));
    Expr size = createConstant(arguments.isEmpty() ? 0L : (long) arguments.getFirst());
    if (result.type().equals(Types.DATETIME)
        && !operand.type().equals(Types.DATE)
        && !arguments.contains(MICROSECOND_DIGITS)) {
      return functions.resolveCall("round_datetime", result, size);
    }
    if (Types.isString(result.type()) && !arguments.isEmpty()) {
      return functions.resolveCall("left", result, size);
    }
    return result;
  }

  private static DataType resolveType(String name, List<Integer> arguments) {
    return switch (name) {
      case "boolean", "bool" -> Types.BOOLEAN;
      case "tinyint" -> Types.TINYINT;
      case "smallint" -> Types.SMALLINT;
      case "int", "integer" -> Types.INT;
      case "bigint", "signed", "unsigned" -> Types.BIGINT;
      case "largeint" -> Types.createDecimal(Types.MAX_DECIMAL_PRECISION, 0);
      case "float" -> Types.FLOAT;
      case "double", "real" -> Types.DOUBLE;
      case "decimal", "decimalv3", "numeric" ->
          Types.createDecimal(
              arguments.isEmpty() ? DEFAULT_DECIMAL_PRECISION : arguments.getFirst(),
              arguments.size() < 2 ? 0 : arguments.getLast());
      case "date", "datev2" -> Types.DATE;
      case "datetime", "datetimev2", "timestamp" -> Types.DATETIME;
      case "char", "nchar", "varchar", "string", "text", "binary", "json" -> Types.STRING;
      default -> throw Syntax.createUnsupportedError("CAST to type " + name);
    };
  }
}
