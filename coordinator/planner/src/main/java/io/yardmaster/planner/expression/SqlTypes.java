package io.yardmaster.planner.expression;

import com.google.protobuf.UnknownFieldSet;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.util.List;

/**
 * The SQL types that the engine lacks: TIME, JSON, LARGEINT, and a DATETIME with a declared number
 * of fraction digits. They decide how values are converted while a query is bound, and are then
 * erased: a TIME to a BIGINT of microseconds, JSON to a STRING, a LARGEINT to a DECIMAL, and any
 * DATETIME to the engine's.
 */
public final class SqlTypes {
  /** Doris's meaning of DECIMAL without a precision. */
  public static final DataType DEFAULT_DECIMAL =
      Types.createDecimal(Types.MAX_DECIMAL_PRECISION, 9);

  public static final int MAX_FRACTION_DIGITS = 6;

  /** The digits of a value that has none or six, such as one that was parsed from a column. */
  public static final int VARIABLE_FRACTION_DIGITS = MAX_FRACTION_DIGITS + 1;

  /**
   * A time of day or a duration. Its kind is not in the protocol, so no engine function takes it.
   */
  public static final DataType TIME = DataType.newBuilder().setKindValue(100).build();

  /** A string that is a valid JSON document. */
  public static final DataType JSON = Types.STRING.toBuilder().setPrecision(1).build();

  /** An integer of up to 38 digits. A field that the protocol lacks tells it from DECIMAL(38,0). */
  public static final DataType LARGEINT =
      Types.createDecimal(Types.MAX_DECIMAL_PRECISION, 0).toBuilder()
          .setUnknownFields(
              UnknownFieldSet.newBuilder()
                  .addField(100, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                  .build())
          .build();

  private SqlTypes() {}

  /** Returns the SQL type of a stored column. */
  public static DataType getColumnType(ColumnDefinition column) {
    if (column.getDeclaredType().equals("largeint")) {
      return LARGEINT;
    }
    return column.getDeclaredType().startsWith("json")
        ? JSON
        : withFractionDigits(column.getColumn().getType(), column.getDatetimePrecision());
  }

  /** Returns whether arithmetic on operands of {@code types} gives a LARGEINT. */
  static boolean combineToLargeint(List<DataType> types) {
    return types.contains(LARGEINT)
        && types.stream().allMatch(type -> type.equals(LARGEINT) || Coercions.isIntegral(type));
  }

  public static boolean isTime(DataType type) {
    return type.getKindValue() == TIME.getKindValue();
  }

  public static boolean hasFractionDigits(DataType type) {
    return isTime(type) || type.getKind() == TypeKind.DATETIME;
  }

  /** Returns a TIME or DATETIME with {@code digitCount} fraction digits, and other types as is. */
  public static DataType withFractionDigits(DataType type, int digitCount) {
    if (!hasFractionDigits(type)) {
      return type;
    }
    // The precision tells DATETIME(0) from the engine's DATETIME, whose digits are variable.
    boolean isDeclared = digitCount != VARIABLE_FRACTION_DIGITS;
    return type.toBuilder()
        .setPrecision(isDeclared ? 1 : 0)
        .setScale(isDeclared ? digitCount : 0)
        .build();
  }

  /** Returns the fraction digits of a value of {@code type} as a time or a number of seconds. */
  public static int getFractionDigits(DataType type) {
    if (hasFractionDigits(type)) {
      return type.getPrecision() == 0 ? VARIABLE_FRACTION_DIGITS : type.getScale();
    }
    return Coercions.isExact(type) || type.equals(Types.DATE)
        ? Math.min(type.getScale(), MAX_FRACTION_DIGITS)
        : VARIABLE_FRACTION_DIGITS;
  }

  /** Declares that {@code value} has {@code digitCount} fraction digits, without rounding it. */
  static Expr declareFractionDigits(Expr value, int digitCount) {
    return value.castTo(withFractionDigits(value.type(), digitCount));
  }

  /** Returns the engine type that represents {@code type}. */
  public static DataType eraseType(DataType type) {
    if (isTime(type)) {
      return Types.BIGINT;
    }
    return switch (type.getKind()) {
      case DATETIME -> Types.DATETIME;
      case STRING -> Types.STRING;
      default -> type.equals(LARGEINT) ? Types.createDecimal(Types.MAX_DECIMAL_PRECISION, 0) : type;
    };
  }

  /** Returns {@code expression} with engine types only. A cast within one of them disappears. */
  public static Expr eraseTypes(Expr expression) {
    DataType type = eraseType(expression.type());
    return switch (expression) {
      case Expr.ColumnReference column -> new Expr.ColumnReference(column.index(), type);
      case Expr.Constant constant ->
          type.equals(constant.type()) ? constant : new Expr.Constant(type, constant.value());
      case Expr.Call cast when cast.function().equals("cast") ->
          eraseTypes(cast.arguments().getFirst()).castTo(type);
      case Expr.Call call when Quotients.hasGuardDigits(call) && call.arguments().size() == 2 ->
          eraseTypes(Quotients.selectRoundedForm(call));
      case Expr.Call call when Quotients.hasGuardDigits(call) ->
          Quotients.roundToType(eraseTypes(Quotients.getUnrounded(call)), type);
      case Expr.Call call ->
          new Expr.Call(
              call.function(), type, call.arguments().stream().map(SqlTypes::eraseTypes).toList());
    };
  }
}
