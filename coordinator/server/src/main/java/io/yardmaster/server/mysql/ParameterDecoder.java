package io.yardmaster.server.mysql;

import static io.yardmaster.statement.support.Errors.checkValid;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.statement.session.CharacterSet;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes the binary parameter values of {@code COM_STMT_EXECUTE}. */
final class ParameterDecoder {
  private static final int UNSIGNED_FLAG = 0x8000;
  private static final int MAX_TEMPORAL_LENGTH = 12;

  /** Bounded, because BigDecimal takes quadratic time to parse digits and to apply an exponent. */
  private static final Pattern DECIMAL_TEXT =
      Pattern.compile("[+-]?(\\d{1,80}(\\.\\d{0,80})?|\\.\\d{1,80})([eE][+-]?\\d{1,2})?");

  private ParameterDecoder() {}

  /** Returns null, or a Long, Double, BigDecimal, LocalDate, LocalDateTime or String. */
  static @Nullable Object readValue(ByteBuf input, int typeAndFlags, CharacterSet characterSet) {
    boolean unsigned = (typeAndFlags & UNSIGNED_FLAG) != 0;
    return switch (typeAndFlags & 0xFF) {
      case ColumnType.NULL -> null;
      case ColumnType.TINY -> (long) (unsigned ? input.readUnsignedByte() : input.readByte());
      case ColumnType.SHORT, ColumnType.YEAR ->
          (long) (unsigned ? input.readUnsignedShortLE() : input.readShortLE());
      case ColumnType.LONG, ColumnType.INT24 ->
          unsigned ? input.readUnsignedIntLE() : (long) input.readIntLE();
      case ColumnType.LONGLONG -> decodeLong(input.readLongLE(), unsigned);
      // The shortest digits, so that 0.1f means the same as in a client-side prepared statement.
      case ColumnType.FLOAT -> Double.valueOf(Float.toString(input.readFloatLE()));
      case ColumnType.DOUBLE -> input.readDoubleLE();
      case ColumnType.DATE -> readDateTime(input).toLocalDate();
      case ColumnType.DATETIME, ColumnType.TIMESTAMP -> readDateTime(input);
      case ColumnType.TIME -> readTime(input);
      case ColumnType.DECIMAL, ColumnType.NEW_DECIMAL -> readDecimal(input);
      default -> decodeString(WireFormat.readLengthEncoded(input), typeAndFlags, characterSet);
    };
  }

  /** As in MySQL, the four BLOB types are not converted from {@code characterSet}. */
  static String decodeString(ByteBuf bytes, int typeAndFlags, CharacterSet characterSet) {
    int type = typeAndFlags & 0xFF;
    boolean isBlob = type >= ColumnType.TINY_BLOB && type <= ColumnType.BLOB;
    return WireFormat.decodeText(bytes, isBlob ? CharacterSet.UTF8MB4 : characterSet);
  }

  private static Number decodeLong(long bits, boolean unsigned) {
    return unsigned && bits < 0 ? new BigDecimal(Long.toUnsignedString(bits)) : bits;
  }

  private static BigDecimal readDecimal(ByteBuf input) {
    String text = WireFormat.decodeText(WireFormat.readLengthEncoded(input), CharacterSet.ASCII);
    checkValid(DECIMAL_TEXT.matcher(text).matches(), "Invalid DECIMAL parameter '%.100s'", text);
    BigDecimal value = new BigDecimal(text);
    return value.setScale(Math.max(0, value.scale()));
  }

  /** Returns the text of a TIME, which the planner converts where it needs one. */
  private static String readTime(ByteBuf input) {
    ByteBuf fields = readTemporalFields(input);
    String text =
        String.format(
            Locale.ROOT,
            "%s%02d:%02d:%02d",
            fields.readBoolean() ? "-" : "",
            TimeUnit.DAYS.toHours(fields.readUnsignedIntLE()) + fields.readUnsignedByte(),
            fields.readUnsignedByte(),
            fields.readUnsignedByte());
    long micros = fields.readUnsignedIntLE();
    return micros == 0 ? text : String.format(Locale.ROOT, "%s.%06d", text, micros);
  }

  /** The encoding omits trailing fields that are zero. */
  private static ByteBuf readTemporalFields(ByteBuf input) {
    return Unpooled.buffer()
        .writeBytes(input, input.readUnsignedByte())
        .writeZero(MAX_TEMPORAL_LENGTH);
  }

  private static LocalDateTime readDateTime(ByteBuf input) {
    ByteBuf fields = readTemporalFields(input);
    try {
      return LocalDateTime.of(
              fields.readUnsignedShortLE(),
              fields.readByte(),
              fields.readByte(),
              fields.readByte(),
              fields.readByte(),
              fields.readByte())
          .with(ChronoField.MICRO_OF_SECOND, fields.readUnsignedIntLE());
    } catch (DateTimeException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT, "Invalid date parameter: " + e.getMessage(), e);
    }
  }
}
