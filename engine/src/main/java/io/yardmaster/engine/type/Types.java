package io.yardmaster.engine.type;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/** Constants and properties of {@link DataType}. */
public final class Types {
  public static final int MAX_DECIMAL_PRECISION = 38;

  /** The highest precision at which every unscaled value fits in 64 bits. */
  public static final int MAX_SHORT_DECIMAL_PRECISION = 18;

  public static final int MAX_STRING_BYTES = 1 << 20;

  public static final DataType BOOLEAN = createType(TypeKind.BOOLEAN);
  public static final DataType TINYINT = createType(TypeKind.TINYINT);
  public static final DataType SMALLINT = createType(TypeKind.SMALLINT);
  public static final DataType INT = createType(TypeKind.INT);
  public static final DataType BIGINT = createType(TypeKind.BIGINT);
  public static final DataType FLOAT = createType(TypeKind.FLOAT);
  public static final DataType DOUBLE = createType(TypeKind.DOUBLE);
  public static final DataType DATE = createType(TypeKind.DATE);
  public static final DataType DATETIME = createType(TypeKind.DATETIME);
  public static final DataType STRING = createType(TypeKind.STRING);

  private Types() {}

  public static DataType createDecimal(int precision, int scale) {
    return validate(
        DataType.newBuilder()
            .setKind(TypeKind.DECIMAL)
            .setPrecision(precision)
            .setScale(scale)
            .build());
  }

  /** Returns {@code type}, or throws INVALID_ARGUMENT if it is not one of rule R3. */
  public static DataType validate(DataType type) {
    int precision = type.getPrecision();
    int scale = type.getScale();
    boolean valid =
        switch (type.getKind()) {
          case TYPE_KIND_UNSPECIFIED, UNRECOGNIZED -> false;
          case DECIMAL ->
              precision >= 1
                  && precision <= MAX_DECIMAL_PRECISION
                  && scale >= 0
                  && scale <= precision;
          default -> precision == 0 && scale == 0;
        };
    if (!valid) {
      throw EngineException.invalidArgument(
          "Invalid type: kind=%s, precision=%d, scale=%d"
              .formatted(type.getKind(), precision, scale));
    }
    return type;
  }

  public static boolean isInteger(DataType type) {
    return switch (type.getKind()) {
      case TINYINT, SMALLINT, INT, BIGINT -> true;
      default -> false;
    };
  }

  public static boolean isFloatingPoint(DataType type) {
    return type.getKind() == TypeKind.FLOAT || type.getKind() == TypeKind.DOUBLE;
  }

  public static boolean isDecimal(DataType type) {
    return type.getKind() == TypeKind.DECIMAL;
  }

  public static boolean isTemporal(DataType type) {
    return type.getKind() == TypeKind.DATE || type.getKind() == TypeKind.DATETIME;
  }

  public static boolean isString(DataType type) {
    return type.getKind() == TypeKind.STRING;
  }

  /** Returns the bytes of one value in the batch encoding, or 0 for STRING. */
  public static int getEncodedWidth(DataType type) {
    return switch (type.getKind()) {
      case BOOLEAN, TINYINT -> 1;
      case SMALLINT -> 2;
      case INT, FLOAT, DATE -> 4;
      case BIGINT, DOUBLE, DATETIME -> 8;
      case DECIMAL -> type.getPrecision() <= MAX_SHORT_DECIMAL_PRECISION ? 8 : 16;
      default -> 0;
    };
  }

  /** Returns the lowest 64-bit integer that represents a value of {@code type}. */
  public static long getMinLong(DataType type) {
    return switch (type.getKind()) {
      case BOOLEAN -> 0;
      case DATE -> Dates.MIN_DAY;
      case DATETIME -> Dates.MIN_MICROS;
      case DECIMAL -> getEncodedWidth(type) == 8 ? -getMaxLong(type) : Long.MIN_VALUE;
      default -> -getMaxLong(type) - 1;
    };
  }

  /** Returns the highest 64-bit integer that represents a value of {@code type}. */
  public static long getMaxLong(DataType type) {
    return switch (type.getKind()) {
      case BOOLEAN -> 1;
      case TINYINT -> Byte.MAX_VALUE;
      case SMALLINT -> Short.MAX_VALUE;
      case INT -> Integer.MAX_VALUE;
      case DATE -> Dates.MAX_DAY;
      case DATETIME -> Dates.MAX_MICROS;
      case DECIMAL ->
          getEncodedWidth(type) == 8
              ? Decimals.getPowerOfTen(type.getPrecision()) - 1
              : Long.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  /** Returns the type as SQL spells it, such as {@code DECIMAL(10,2)}. */
  public static String format(DataType type) {
    return isDecimal(type)
        ? "DECIMAL(" + type.getPrecision() + "," + type.getScale() + ")"
        : type.getKind().name();
  }

  /** Returns the types in parentheses, separated by commas. */
  public static String format(List<DataType> types) {
    return types.stream().map(Types::format).collect(Collectors.joining(", ", "(", ")"));
  }

  public static List<DataType> concat(List<DataType> first, List<DataType> second) {
    List<DataType> types = new ArrayList<>(first);
    types.addAll(second);
    return Collections.unmodifiableList(types);
  }

  /** Returns the types of the given columns, or throws INVALID_ARGUMENT if one does not exist. */
  public static List<DataType> select(List<DataType> types, List<Integer> columnIndexes) {
    List<DataType> selected = new ArrayList<>(columnIndexes.size());
    for (int columnIndex : columnIndexes) {
      checkColumnIndex(types, columnIndex);
      selected.add(types.get(columnIndex));
    }
    return Collections.unmodifiableList(selected);
  }

  public static void checkColumnIndex(List<DataType> types, int columnIndex) {
    if (columnIndex < 0 || columnIndex >= types.size()) {
      throw EngineException.invalidArgument(
          "No column=%d in an input of %d columns".formatted(columnIndex, types.size()));
    }
  }

  private static DataType createType(TypeKind kind) {
    return DataType.newBuilder().setKind(kind).build();
  }
}
