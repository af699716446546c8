package io.yardmaster.server.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.statement.session.CharacterSet;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.util.List;

/** Encodes result rows from column vectors. For a UTF-8 client, strings are copied as bytes. */
enum RowFormat {
  /** For {@code COM_QUERY}. */
  TEXT {
    @Override
    void writeRow(
        ByteBuf output,
        Vector[] columns,
        List<ColumnType> types,
        int row,
        CharacterSet characterSet) {
      for (int index = 0; index < columns.length; index++) {
        Vector column = columns[index];
        if (column.isNull(row)) {
          output.writeByte(WireFormat.NULL_MARKER);
        } else if (types.get(index).code() == ColumnType.DATETIME) {
          WireFormat.writeLengthEncoded(
              output, formatDateTime(column, row, types.get(index).decimals()).getBytes(UTF_8));
        } else {
          writeText(output, column, row, characterSet);
        }
      }
    }
  },

  /** For {@code COM_STMT_EXECUTE}. */
  BINARY {
    @Override
    void writeRow(
        ByteBuf output,
        Vector[] columns,
        List<ColumnType> types,
        int row,
        CharacterSet characterSet) {
      int bitmapStart = output.writeByte(0).writerIndex();
      output.writeZero(Math.ceilDiv(columns.length + NULL_BITMAP_OFFSET, Byte.SIZE));
      for (int index = 0; index < columns.length; index++) {
        if (columns[index].isNull(row)) {
          int bit = index + NULL_BITMAP_OFFSET;
          int byteIndex = bitmapStart + bit / Byte.SIZE;
          output.setByte(byteIndex, output.getByte(byteIndex) | (1 << (bit % Byte.SIZE)));
        } else {
          writeBinary(output, columns[index], row, characterSet);
        }
      }
    }
  };

  private static final int NULL_BITMAP_OFFSET = 2;
  private static final int FRACTION_OFFSET = "0000-00-00 00:00:00.".length();
  private static final int DATE_LENGTH = 4;
  private static final int SECONDS_LENGTH = 7;
  private static final int MICROSECONDS_LENGTH = 11;

  abstract void writeRow(
      ByteBuf output, Vector[] columns, List<ColumnType> types, int row, CharacterSet characterSet);

  private static void writeText(ByteBuf output, Vector column, int row, CharacterSet characterSet) {
    if (Types.isInteger(column.getType())) {
      WireFormat.writeIntegerText(output, column.getLong(row));
    } else if (!Types.isString(column.getType())) {
      WireFormat.writeLengthEncoded(output, requireNonNull(column.getText(row)).getBytes(UTF_8));
    } else if (characterSet == CharacterSet.UTF8MB4) {
      int length = column.getStringLength(row);
      WireFormat.writeLength(output, length);
      output.writeBytes(column.getStringBytes(), column.getStringOffset(row), length);
    } else {
      ByteBuffer bytes = characterSet.encodeValue(column.getString(row));
      WireFormat.writeLength(output, bytes.remaining());
      output.writeBytes(bytes);
    }
  }

  /** Removes the trailing zeros beyond the column's precision, and never any other digit. */
  private static String formatDateTime(Vector column, int row, int precision) {
    String text = requireNonNull(column.getText(row));
    int length = text.length();
    while (length > FRACTION_OFFSET + precision && text.charAt(length - 1) == '0') {
      length--;
    }
    return text.substring(0, length);
  }

  private static void writeBinary(
      ByteBuf output, Vector column, int row, CharacterSet characterSet) {
    switch (column.getType().getKind()) {
      case BOOLEAN, TINYINT -> output.writeByte((int) column.getLong(row));
      case SMALLINT -> output.writeShortLE((int) column.getLong(row));
      case INT -> output.writeIntLE((int) column.getLong(row));
      case BIGINT -> output.writeLongLE(column.getLong(row));
      case FLOAT -> output.writeFloatLE((float) column.getDouble(row));
      case DOUBLE -> output.writeDoubleLE(column.getDouble(row));
      case DATE ->
          writeDate(output.writeByte(DATE_LENGTH), LocalDate.ofEpochDay(column.getLong(row)));
      case DATETIME -> writeDateTime(output, Dates.toDateTime(column.getLong(row)));
      default -> writeText(output, column, row, characterSet);
    }
  }

  private static void writeDate(ByteBuf output, LocalDate date) {
    output
        .writeShortLE(date.getYear())
        .writeByte(date.getMonthValue())
        .writeByte(date.getDayOfMonth());
  }

  private static void writeDateTime(ByteBuf output, LocalDateTime value) {
    int micros = value.get(ChronoField.MICRO_OF_SECOND);
    writeDate(
        output.writeByte(micros == 0 ? SECONDS_LENGTH : MICROSECONDS_LENGTH), value.toLocalDate());
    output.writeByte(value.getHour()).writeByte(value.getMinute()).writeByte(value.getSecond());
    if (micros != 0) {
      output.writeIntLE(micros);
    }
  }
}
