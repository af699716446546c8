package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.Syntax;

/**
 * Converts a value to another SQL type, explicitly or not. Most conversions are the engine's cast;
 * the others are defined in derived-functions.txt. {@link Coercions} decides when to convert.
 */
public final class Conversions {
  private Conversions() {}

  /** Converts {@code value}. As in Doris, a value that is invalid or out of range gives NULL. */
  public static Expr convertValue(Expr value, DataType target) {
    DataType source = value.type();
    if (source.equals(Coercions.UNKNOWN)) {
      return new Expr.Constant(target, null);
    }
    if (target.equals(SqlTypes.JSON) && !source.equals(target)) {
      return callDefinition("json_extract", convertToJsonText(value), createConstant("$"));
    }
    if (source.equals(SqlTypes.JSON) && !Types.isString(target)) {
      return convertValue(
          callDefinition(Coercions.isNumeric(target) ? "json to number" : "json_unquote", value),
          target);
    }
    if (target.equals(SqlTypes.LARGEINT) && !source.equals(target)) {
      return convertToLargeint(value).castTo(target);
    }
    if (source.getKindValue() == target.getKindValue()) {
      return value.castTo(target);
    }
    if (Types.isString(target)) {
      return convertToString(value);
    }
    if (SqlTypes.isTime(source)) {
      throw Syntax.createUnsupportedError(
          "Use time_to_sec or time_format: converting a TIME to " + target.getKind());
    }
    if (SqlTypes.isTime(target)) {
      Expr microseconds =
          Types.isTemporal(source)
              ? callDefinition("microsecond of day", value)
              : callDefinition("parse time", convertToString(value));
      return microseconds.castTo(target);
    }
    if (Types.isTemporal(target) && Types.isDecimal(source) && source.getScale() > 0) {
      return convertValue(callDefinition("strip zero fraction", convertToString(value)), target);
    }
    if (Types.isTemporal(target) && !Types.isTemporal(source)) {
      return TemporalCasts.createCast(TemporalCasts.FUNCTION, value, target);
    }
    if (HexLiterals.isHexLiteral(value)) {
      return HexLiterals.toNumber(value).castTo(target);
    }
    // Doris drops the fraction, whereas the engine's cast rounds it.
    if (Types.isInteger(target) && Types.isFloatingPoint(source)) {
      return createCall("truncate", value.castTo(Types.DOUBLE)).castTo(target);
    }
    if (Types.isInteger(target) && Types.isDecimal(source) && source.getScale() > 0) {
      return createCall("truncate", value).castTo(target);
    }
    return value.castTo(target);
  }

  /** Converts {@code value} to an engine type that clients can read: a TIME becomes its text. */
  public static Expr convertToResult(Expr value) {
    return SqlTypes.isTime(value.type()) ? convertToString(value) : Coercions.ensureType(value);
  }

  /** Like {@link #convertValue}, but a value that cannot be converted fails the query. */
  static Expr convertOrFail(Expr value, DataType target) {
    String message =
        "A %s value cannot be converted to %s"
            .formatted(Types.format(value.type()), Types.format(target));
    return callDefinition(
        "fail if null",
        convertValue(value, target),
        createCall("is_not_null", value),
        createConstant(message));
  }

  private static Expr convertToJsonText(Expr value) {
    if (value.type().equals(Types.BOOLEAN)) {
      return callDefinition("boolean to json", value);
    }
    return Types.isTemporal(value.type()) ? callDefinition("json_quote", value) : value;
  }

  /** Drops the fraction, as for the other integers. */
  private static Expr convertToLargeint(Expr value) {
    DataType source = value.type();
    if (Types.isString(source) && !HexLiterals.isHexLiteral(value)) {
      return callDefinition("text to largeint", value);
    }
    boolean hasFraction =
        Types.isFloatingPoint(source) || (Types.isDecimal(source) && source.getScale() > 0);
    return convertValue(
        hasFraction ? callDefinition("truncate", value) : value,
        SqlTypes.eraseType(SqlTypes.LARGEINT));
  }

  static Expr convertToString(Expr value) {
    int digitCount = SqlTypes.getFractionDigits(value.type());
    boolean isVariable = digitCount == SqlTypes.VARIABLE_FRACTION_DIGITS;
    Expr digits = createConstant((long) digitCount);
    if (SqlTypes.isTime(value.type())) {
      Expr microseconds = value.castTo(Types.BIGINT);
      return isVariable
          ? callDefinition("format time", microseconds)
          : callDefinition("format time", microseconds, digits);
    }
    return SqlTypes.hasFractionDigits(value.type()) && digitCount > 0 && !isVariable
        ? callDefinition("format datetime", value, digits)
        : value.castTo(Types.STRING);
  }

  /** The definitions of conversions neither read the session nor evaluate an argument. */
  static Expr callDefinition(String name, Expr... arguments) {
    return new FunctionResolver(Slots.createEmpty()).resolveCall(name, arguments);
  }
}
