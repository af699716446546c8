package io.yardmaster.statement.definition;

import static io.yardmaster.sql.Syntax.createUnsupportedError;

import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.util.Objects;

/** What MODIFY COLUMN must do to the stored values of a column. */
enum ColumnChange {
  /** The nodes' definition of the column stays, and so do its values. */
  NONE,
  /** Every value fits, so scans of a value column can convert them; see {@link StoredColumns}. */
  WIDENING,
  /** The values are converted by a rewrite, which fails if one does not fit. */
  REWRITE;

  /** Each generation slows every scan of the column. */
  private static final int MAX_GENERATION_COUNT = 8;

  /** With a higher scale, the newer part of a sum could wrap although the whole sum fits. */
  private static final int MAX_SUM_SCALE = 18;

  private static final int MAX_FLOAT_TEXT_LENGTH = 24;

  /** {@code modified} has the id of {@code current}. Throws if no method can make the change. */
  static ColumnChange classifyChange(ColumnDefinition current, ColumnDefinition modified) {
    Column from = StoredColumns.getLastGeneration(current.getColumn());
    Column to = modified.getColumn();
    boolean keepsType = from.getType().equals(to.getType());
    if (from.getAggregation() != to.getAggregation()
        || (current.getDefaultCurrentTimestamp() && !modified.getDefaultCurrentTimestamp())
        || (!modified.getDefaultCurrentTimestamp()
            && from.hasDefaultValue() != to.hasDefaultValue())
        || (keepsType && !from.getDefaultValue().equals(to.getDefaultValue()))) {
      throw createUnsupportedError(
          "MODIFY COLUMN must repeat the aggregation and default of %s. Changing them"
              .formatted(TablePrinter.formatColumn(current)));
    }
    if (!holdsAllValues(current, modified) || (from.getNullable() && !to.getNullable())) {
      return REWRITE;
    }
    if (from.equals(to)) {
      return NONE;
    }
    boolean combinesGenerations =
        switch (to.getAggregation()) {
          case NO_AGGREGATION, REPLACE -> true;
          case SUM ->
              keepsType
                  || (Types.isDecimal(to.getType()) && to.getType().getScale() <= MAX_SUM_SCALE);
          default -> false; // A write folds the default into the generations that it omits (R5).
        };
    return combinesGenerations
            && !modified.getDefaultCurrentTimestamp()
            && hasEqualDefault(from, to)
            && StoredColumns.listGenerations(current.getColumn()).size() < MAX_GENERATION_COUNT
        ? WIDENING
        : REWRITE;
  }

  /** A write that omits the column stores the default of its first generation. */
  private static boolean hasEqualDefault(Column from, Column to) {
    Object value = Values.fromLiteral(from.getDefaultValue(), from.getType());
    if (Types.isFloatingPoint(from.getType()) && Types.isFloatingPoint(to.getType())) {
      return from.getDefaultValue().equals(to.getDefaultValue());
    }
    return value == null
        || Objects.equals(
            TextCodec.parseExact(TextCodec.format(value, from.getType()), to.getType()),
            Values.fromLiteral(to.getDefaultValue(), to.getType()));
  }

  private static boolean holdsAllValues(ColumnDefinition current, ColumnDefinition modified) {
    DataType from = current.getColumn().getType();
    DataType to = modified.getColumn().getType();
    int digitCount = countIntegerDigits(from);
    return switch (to.getKind()) {
      case STRING ->
          (!ColumnValues.holdsJson(modified) || ColumnValues.holdsJson(current))
              && (modified.getMaxLength() == 0
                  || modified.getMaxLength() >= getMaxTextLength(current));
      case DATETIME ->
          Types.isTemporal(from)
              && modified.getDatetimePrecision() >= current.getDatetimePrecision();
      case DECIMAL -> digitCount <= countIntegerDigits(to) && from.getScale() <= to.getScale();
      case TINYINT, SMALLINT, INT, BIGINT ->
          !Types.isDecimal(from) && digitCount <= countIntegerDigits(to);
      case FLOAT ->
          from.equals(to)
              || (Types.isInteger(from) && digitCount <= countIntegerDigits(Types.SMALLINT));
      case DOUBLE ->
          Types.isFloatingPoint(from)
              || (Types.isInteger(from) && from.getKind() != TypeKind.BIGINT);
      default -> from.equals(to);
    };
  }

  /** Returns {@link Integer#MAX_VALUE} for a type that is not an exact number. */
  private static int countIntegerDigits(DataType type) {
    return switch (type.getKind()) {
      case BOOLEAN -> 1;
      case TINYINT -> 3;
      case SMALLINT -> 5;
      case INT -> 10;
      case BIGINT -> 19;
      case DECIMAL -> type.getPrecision() - type.getScale();
      default -> Integer.MAX_VALUE;
    };
  }

  private static int getMaxTextLength(ColumnDefinition column) {
    DataType type = column.getColumn().getType();
    return switch (type.getKind()) {
      case STRING -> column.getMaxLength() == 0 ? Types.MAX_STRING_BYTES : column.getMaxLength();
      case FLOAT, DOUBLE -> MAX_FLOAT_TEXT_LENGTH;
      case DATE -> "2000-01-01".length();
      case DATETIME ->
          (column.getDatetimePrecision() == 0
                  ? "2000-01-01 00:00:00"
                  : "2000-01-01 00:00:00.000000")
              .length();
      default ->
          "-".length()
              + Math.max(1, countIntegerDigits(type))
              + (type.getScale() == 0 ? 0 : ".".length() + type.getScale());
    };
  }
}
