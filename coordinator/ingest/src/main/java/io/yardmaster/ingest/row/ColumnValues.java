package io.yardmaster.ingest.row;

import com.google.common.math.LongMath;
import io.yardmaster.common.TimeZones;
import io.yardmaster.engine.type.Casts;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.ingest.format.JsonText;
import io.yardmaster.metadata.proto.ColumnDefinitionOrBuilder;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which a value is stored in a column, for every kind of load and statement.
 *
 * <p>Text must denote a value of the column: only the excess fraction digits of a DECIMAL or a
 * DATETIME are rounded. A computed value is also rounded to an integer, half away from zero, and
 * loses its time of day in a DATE column. NaN, the infinities and invalid JSON fit only a column
 * that has them as its default, which release 0.1.0 allowed.
 */
public final class ColumnValues {
  private ColumnValues() {}

  /**
   * Returns null if {@code value} does not fit. The caller checks the length of a string.
   *
   * @param timeZone to which a time with an offset is converted
   */
  public static @Nullable Object convertValue(
      Object value, DataType sourceType, ColumnDefinitionOrBuilder column, ZoneId timeZone) {
    DataType type = column.getColumn().getType();
    Object converted;
    if (value instanceof String text) {
      converted =
          Types.isTemporal(type) ? parseTime(text, type, timeZone) : parseText(text, column);
    } else if (value instanceof Boolean && holdsJson(column)) {
      converted = value.toString();
    } else if (Types.isString(type) || type.equals(Types.BOOLEAN)) {
      converted = parseText(TextCodec.format(value, sourceType), column);
    } else {
      converted =
          isNonFinite(value) ? filterDefault(value, column) : castValue(value, sourceType, type);
    }
    return converted instanceof LocalDateTime time
        ? roundTime(time, column.getDatetimePrecision())
        : converted;
  }

  /** Parses text that no time zone applies to, as in DDL. Returns null if it does not fit. */
  public static @Nullable Object parseText(String text, ColumnDefinitionOrBuilder column) {
    Object value = TextCodec.parseExact(text, column.getColumn().getType());
    return isNonFinite(value) || (holdsJson(column) && !JsonText.isValid(text))
        ? filterDefault(value, column)
        : value;
  }

  /** Returns {@code value} if it is the default of {@code column}, and otherwise null. */
  static @Nullable Object filterDefault(@Nullable Object value, ColumnDefinitionOrBuilder column) {
    Object defaultValue =
        Values.fromLiteral(column.getColumn().getDefaultValue(), column.getColumn().getType());
    return Objects.equals(value, defaultValue) ? value : null;
  }

  public static boolean holdsJson(ColumnDefinitionOrBuilder column) {
    return column.getDeclaredType().startsWith("json");
  }

  /** Describes the values that fit, for an error message. */
  static String describeExpectedForm(ColumnDefinitionOrBuilder column) {
    DataType type = column.getColumn().getType();
    String hint = "; convert other spellings with %s, in Stream Load in the header columns";
    return switch (type.getKind()) {
      case BOOLEAN -> "true, false, 1 or 0";
      case DATE -> "a date as YYYY-MM-DD without a time" + hint.formatted("date or str_to_date");
      case DATETIME -> "a time as YYYY-MM-DD hh:mm:ss" + hint.formatted("str_to_date");
      case TINYINT, SMALLINT, INT, BIGINT ->
          "an integer from %d to %d without separators"
              .formatted(Types.getMinLong(type), Types.getMaxLong(type));
      case STRING -> "one JSON value of at most %d levels".formatted(JsonText.MAX_DEPTH);
      default -> "a number within the type's range, with a decimal point and no other separator";
    };
  }

  private static @Nullable Object parseTime(String text, DataType type, ZoneId timeZone) {
    LocalDateTime time =
        TimeZones.parseTime(text, timeZone, local -> TextCodec.parse(local, Types.DATETIME));
    if (time == null || type.equals(Types.DATETIME)) {
      return time;
    }
    return time.toLocalTime().equals(LocalTime.MIDNIGHT) ? time.toLocalDate() : null;
  }

  private static @Nullable Object castValue(Object value, DataType sourceType, DataType type) {

    // The engine rounds a DOUBLE's halves to even, which would store 5 / 2 as 2 and 5.0 / 2 as 3.
    return value instanceof Double number && Types.isInteger(type)
        ? Casts.cast(
            new BigDecimal(number).setScale(0, RoundingMode.HALF_UP).doubleValue(),
            sourceType,
            type)
        : Casts.cast(value, sourceType, type);
  }

  private static boolean isNonFinite(@Nullable Object value) {
    return value instanceof Double number && !Double.isFinite(number);
  }

  /** Rounds a time to {@code precision} fraction digits. The result can exceed the last time. */
  static long roundMicros(long micros, int precision) {
    long unitMicros = Dates.MICROS_PER_SECOND / LongMath.pow(10, precision);
    return Math.floorDiv(micros + unitMicros / 2, unitMicros) * unitMicros;
  }

  private static @Nullable LocalDateTime roundTime(LocalDateTime time, int precision) {
    long micros = roundMicros(Dates.toMicros(time), precision);
    return micros > Dates.MAX_MICROS ? null : Dates.toDateTime(micros);
  }
}
