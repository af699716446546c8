package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Conversions.convertValue;
import static io.yardmaster.planner.expression.Expressions.createConstant;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.util.List;

/** MySQL's implicit conversions. The engine has none, so the planner spells each one out. */
public final class Coercions {
  /** The type of the literal NULL, which converts to every other. It never reaches a plan. */
  public static final DataType UNKNOWN = DataType.getDefaultInstance();

  /** A cast of a constant that fails, instead of giving NULL. {@link ConstantFolder} removes it. */
  static final String CHECKED_CAST = "$checked_cast";

  /** Holds every BIGINT, which a DOUBLE does not, with room for a fraction. */
  static final DataType WIDE_DECIMAL = Types.createDecimal(38, 16);

  private Coercions() {}

  /**
   * Like {@link Conversions#convertValue}, but a constant or number that is no date, or a number
   * that overflows, is an error.
   */
  public static Expr coerce(Expr value, DataType type) {
    DataType source = value.type();
    if (source.equals(type) || source.equals(UNKNOWN) || SqlTypes.isTime(source)) {
      return convertValue(value, type);
    }
    if (Quotients.hasGuardDigits(value) && Types.isDecimal(type)) {
      return Quotients.convertToDecimal(value, type);
    }
    if (Quotients.hasGuardDigits(value) && Types.isFloatingPoint(type)) {
      return Quotients.convertToFloatingPoint(value, type);
    }
    if (Types.isTemporal(type) && !Types.isTemporal(source) && Expressions.isConstant(value)) {
      return new Expr.Call(CHECKED_CAST, type, List.of(value));
    }
    if (Types.isTemporal(type) && isNumeric(source)) {
      return Conversions.convertOrFail(value, type);
    }
    if (Types.isDecimal(type)
        && isExact(source)
        && getIntegerDigits(source) > getIntegerDigits(type)) {
      return convertOrOverflow(value, type);
    }
    return convertValue(value, type);
  }

  /** Converts an exact number to {@code decimalType}, and fails where a cast gives NULL. */
  static Expr convertOrOverflow(Expr value, DataType decimalType) {
    Expr zero = createConstant(BigDecimal.ZERO);
    return new Expr.Call("add", decimalType, List.of(value.castTo(toDecimal(value.type())), zero));
  }

  public static List<Expr> coerceAll(List<Expr> values, DataType type) {
    return values.stream().map(value -> coerce(value, type)).toList();
  }

  /** Gives the literal NULL a type where the context has none. */
  public static Expr ensureType(Expr value) {
    return convertValue(value, ensureType(value.type()));
  }

  public static DataType ensureType(DataType type) {
    return type.equals(UNKNOWN) ? Types.STRING : type;
  }

  /** Returns the type of a CASE or UNION over values of {@code types}; UNKNOWN if all are. */
  public static DataType findCommonType(List<DataType> types) {
    return types.stream().reduce(UNKNOWN, Coercions::findCommonType);
  }

  private static DataType findCommonType(DataType left, DataType right) {
    if (left.equals(right) || right.equals(UNKNOWN)) {
      return left;
    }
    if (left.equals(UNKNOWN)) {
      return right;
    }
    boolean areTimes = SqlTypes.isTime(left) && SqlTypes.isTime(right);
    if (areTimes || (Types.isTemporal(left) && Types.isTemporal(right))) {
      return SqlTypes.withFractionDigits(
          areTimes ? SqlTypes.TIME : Types.DATETIME,
          Math.max(SqlTypes.getFractionDigits(left), SqlTypes.getFractionDigits(right)));
    }
    if (!isNumeric(left) || !isNumeric(right)) {
      return Types.STRING;
    }
    if (!isExact(left) || !isExact(right)) {
      return Types.DOUBLE;
    }
    if ((isIntegral(left) && isIntegral(right))
        || SqlTypes.combineToLargeint(List.of(left, right))) {
      return getIntegerDigits(left) > getIntegerDigits(right) ? left : right;
    }
    return createDecimal(
        Math.max(getIntegerDigits(left), getIntegerDigits(right)),
        Math.max(left.getScale(), right.getScale()));
  }

  /** Converts {@code values} to the type in which MySQL compares them. */
  static List<Expr> coerceForComparison(List<Expr> values) {
    return coerceAll(values, findComparisonType(values));
  }

  private static DataType findComparisonType(List<Expr> values) {
    List<DataType> types = Expr.getTypes(values);
    DataType commonType = ensureType(findCommonType(types));
    if (!Types.isString(commonType)) {
      return commonType;
    }
    List<ValueShape> shapes =
        values.stream()
            .filter(value -> !value.type().equals(UNKNOWN))
            .map(Slots::getShape)
            .distinct()
            .toList();
    if (types.stream().anyMatch(Types::isTemporal)) {
      return findCommonType(Lists.transform(shapes, ValueShape::temporalType));
    }
    if (types.stream().anyMatch(SqlTypes::isTime)) {
      return SqlTypes.TIME;
    }
    return types.stream().anyMatch(Coercions::isNumeric) ? Types.DOUBLE : Types.STRING;
  }

  /** Converts {@code value} to a DATE if it is one or is spelled like one, else to a DATETIME. */
  static Expr coerceToTemporal(Expr value) {
    return convertValue(value, Slots.getShape(value).temporalType());
  }

  /** Returns the DECIMAL that stands for {@code type} in decimal arithmetic. */
  static DataType toDecimal(DataType type) {
    if (Types.isTemporal(type)) {
      return toDecimal(Types.BIGINT);
    }
    return isExact(type) ? createDecimal(getIntegerDigits(type), type.getScale()) : WIDE_DECIMAL;
  }

  static DataType createDecimal(int integerDigits, int scale) {
    return Types.createDecimal(Math.min(integerDigits + scale, Types.MAX_DECIMAL_PRECISION), scale);
  }

  static int getIntegerDigits(DataType exactType) {
    return switch (exactType.getKind()) {
      case BOOLEAN -> 1;
      case TINYINT -> 3;
      case SMALLINT -> 5;
      case INT -> 10;
      case BIGINT -> 19;
      default -> exactType.getPrecision() - exactType.getScale();
    };
  }

  static boolean isIntegral(DataType type) {
    return Types.isInteger(type) || type.equals(Types.BOOLEAN);
  }

  static boolean isExact(DataType type) {
    return isIntegral(type) || Types.isDecimal(type);
  }

  static boolean isNumeric(DataType type) {
    return isExact(type) || Types.isFloatingPoint(type);
  }
}
