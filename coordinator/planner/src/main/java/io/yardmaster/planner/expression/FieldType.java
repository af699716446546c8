package io.yardmaster.planner.expression;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The SQL type of a load's field: text that stands for a value of {@code kind}. Like the other
 * {@link SqlTypes}, it is erased after binding. {@link FieldCoercions} converts it.
 *
 * @param emptyIsNull whether the empty string stands for NULL
 */
public record FieldType(Kind kind, boolean emptyIsNull) {
  /** The precisions 0 and 1 are those of STRING and JSON. */
  private static final int FIRST_PRECISION = 2;

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** If operands have different kinds, the first in this order decides how they are compared. */
  public enum Kind {
    TEMPORAL,
    FLOATING_POINT,
    BOOLEAN,
    EXACT_NUMBER,
    TEXT,
    PLACEHOLDER
  }

  /** Returns the type of a field that a column of {@code columnType} stores, or a placeholder's. */
  public static DataType forColumn(@Nullable DataType columnType) {
    if (columnType == null || Types.isString(columnType)) {
      return new FieldType(columnType == null ? Kind.PLACEHOLDER : Kind.TEXT, false).encodeType();
    }
    Kind kind =
        switch (columnType.getKind()) {
          case DATE, DATETIME -> Kind.TEMPORAL;
          case FLOAT, DOUBLE -> Kind.FLOATING_POINT;
          case BOOLEAN -> Kind.BOOLEAN;
          default -> Kind.EXACT_NUMBER;
        };
    return new FieldType(kind, true).encodeType();
  }

  /** Returns null if {@code type} is not that of a field. */
  static @Nullable FieldType decodeType(DataType type) {
    return Types.isString(type) && type.getPrecision() >= FIRST_PRECISION
        ? new FieldType(KINDS.get(type.getPrecision() - FIRST_PRECISION), type.getScale() == 1)
        : null;
  }

  DataType encodeType() {
    return Types.STRING.toBuilder()
        .setPrecision(FIRST_PRECISION + KINDS.indexOf(kind))
        .setScale(emptyIsNull ? 1 : 0)
        .build();
  }
}
