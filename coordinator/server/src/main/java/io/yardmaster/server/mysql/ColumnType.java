package io.yardmaster.server.mysql;

import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.planner.expression.SqlTypes;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.protocol.DataType;
import io.yardmaster.statement.session.CharacterSet;
import io.yardmaster.statement.session.Collation;

/**
 * A column's type as MySQL describes it.
 *
 * @param length the display width in bytes
 */
record ColumnType(int code, int length, int decimals) {

  static final int DECIMAL = 0x00;
  static final int TINY = 0x01;
  static final int SHORT = 0x02;
  static final int LONG = 0x03;
  static final int FLOAT = 0x04;
  static final int DOUBLE = 0x05;
  static final int NULL = 0x06;
  static final int TIMESTAMP = 0x07;
  static final int LONGLONG = 0x08;
  static final int INT24 = 0x09;
  static final int DATE = 0x0A;
  static final int TIME = 0x0B;
  static final int DATETIME = 0x0C;
  static final int YEAR = 0x0D;
  static final int NEW_DECIMAL = 0xF6;
  static final int TINY_BLOB = 0xF9;
  static final int BLOB = 0xFC;
  static final int VAR_STRING = 0xFD;

  /** The value of {@link #decimals} for a type without a fixed number of fraction digits. */
  private static final int VARIABLE_DECIMALS = 31;

  private static final int UNBOUNDED_STRING_LENGTH = 65_535;

  static ColumnType fromColumn(ResultColumn column, CharacterSet characterSet) {
    DataType type = column.type();
    ColumnDefinition origin = column.origin() == null ? null : column.origin().definition();
    return switch (type.getKind()) {
      case BOOLEAN -> new ColumnType(TINY, 1, 0); // Drivers read TINYINT(1) as a boolean.
      case TINYINT -> new ColumnType(TINY, 4, 0);
      case SMALLINT -> new ColumnType(SHORT, 6, 0);
      case INT -> new ColumnType(LONG, 11, 0);
      case BIGINT -> new ColumnType(LONGLONG, 20, 0);
      case FLOAT -> new ColumnType(FLOAT, 12, VARIABLE_DECIMALS);
      case DOUBLE -> new ColumnType(DOUBLE, 22, VARIABLE_DECIMALS);
      case DECIMAL ->
          new ColumnType(
              NEW_DECIMAL, type.getPrecision() + (type.getScale() > 0 ? 2 : 1), type.getScale());
      case DATE -> new ColumnType(DATE, 10, 0);
      case DATETIME ->
          new ColumnType(
              DATETIME, 26, column.fractionDigits().orElse(SqlTypes.MAX_FRACTION_DIGITS));
      default ->
          new ColumnType(
              VAR_STRING,
              origin == null || origin.getMaxLength() == 0
                  ? UNBOUNDED_STRING_LENGTH
                  : origin.getMaxLength() * characterSet.getMaxBytesPerCharacter(),
              VARIABLE_DECIMALS);
    };
  }

  int getCollation(CharacterSet characterSet) {
    return code == VAR_STRING ? characterSet.getCollationId() : Collation.BINARY.getId();
  }
}
