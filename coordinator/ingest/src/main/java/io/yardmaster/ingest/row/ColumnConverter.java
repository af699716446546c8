package io.yardmaster.ingest.row;

import static io.yardmaster.ingest.format.InvalidRowException.abbreviateText;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.google.common.math.LongMath;
import io.yardmaster.engine.type.Casts;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts values of any type for storage in one column. Excess fraction digits are rounded, as in
 * MySQL; any other value that does not fit rejects its row.
 *
 * @param strict if false, a value that cannot be converted becomes NULL instead
 */
record ColumnConverter(ColumnDefinition column, ZoneId timeZone, boolean strict) {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern TIME_WITH_OFFSET =
      Pattern.compile("(.{8,12}[ T][\\d:.]{3,20}) ?(Z|UTC|GMT|[+-]\\d\\d(?::?\\d\\d)?)");

  /** {@code needsNoValue} tells the rows whose NULL stands for any value, as in a deleted row. */
  Vector convertValues(Vector values, RowSelection selection, IntPredicate needsNoValue) {
    DataType type = column.getColumn().getType();
    Vector converted =
        values.getType().equals(type) && type.getKind() != TypeKind.DATETIME
            ? values
            : castValues(values, selection);
    if (Types.isString(type)) {
      checkStrings(converted, selection);
    }
    return converted.mayHaveNulls() && !column.getColumn().getNullable()
        ? replaceNulls(converted, selection, needsNoValue)
        : converted;
  }

  private Vector castValues(Vector values, RowSelection selection) {
    VectorBuilder converted = new VectorBuilder(column.getColumn().getType(), values.size());
    boolean isText = Types.isString(values.getType());
    CanonicalText.Parser parser =
        CanonicalText.createParser(converted.getType(), column.getDatetimePrecision());
    for (int row = 0; row < values.size(); row++) {
      long slot = CanonicalText.UNPARSED;
      if (isText) {
        int start = values.getStringOffset(row);
        slot =
            parser.parseSlot(values.getStringBytes(), start, start + values.getStringLength(row));
      }
      if (slot == CanonicalText.UNPARSED) {
        converted.appendObject(convertValue(values, row, selection));
      } else {
        converted.appendLong(slot);
      }
    }
    return converted.build();
  }

  private @Nullable Object convertValue(Vector values, int row, RowSelection selection) {
    Object source = values.getObject(row);
    // Files spell a missing number or date as an empty field.
    if (source == null || source.equals("")) {
      return null;
    }
    Object value = castValue(source, values.getType());
    if (value instanceof LocalDateTime dateTime) {
      value = roundDateTime(dateTime);
    }
    if (value == null && strict) {
      rejectValue(selection, values, row, describeExpectedForm());
    }
    return value;
  }

  private @Nullable Object castValue(Object value, DataType sourceType) {
    DataType type = column.getColumn().getType();
    if (value instanceof String text) {
      Object parsed = TextCodec.parseExact(text, type);
      return parsed == null && type.getKind() == TypeKind.DATETIME ? parseWithOffset(text) : parsed;
    }
    return type.getKind() == TypeKind.BOOLEAN
        ? TextCodec.parseExact(TextCodec.format(value, sourceType), type)
        : Casts.cast(value, sourceType, type);
  }

  private @Nullable LocalDateTime parseWithOffset(String text) {
    Matcher matcher = TIME_WITH_OFFSET.matcher(text.strip());
    if (!matcher.matches()
        || !(TextCodec.parse(matcher.group(1), Types.DATETIME) instanceof LocalDateTime local)) {
      return null;
    }
    try {
      return local
          .atZone(ZoneId.of(matcher.group(2)))
          .withZoneSameInstant(timeZone)
          .toLocalDateTime();
    } catch (DateTimeException _) {
      return null;
    }
  }

  private @Nullable LocalDateTime roundDateTime(LocalDateTime dateTime) {
    long unitMicros = Dates.MICROS_PER_SECOND / LongMath.pow(10, column.getDatetimePrecision());
    long micros = Dates.toMicros(dateTime);
    long roundedMicros = Math.floorDiv(micros + unitMicros / 2, unitMicros) * unitMicros;
    if (roundedMicros < Dates.MIN_MICROS || roundedMicros > Dates.MAX_MICROS) {
      return null;
    }
    return roundedMicros == micros ? dateTime : Dates.toDateTime(roundedMicros);
  }

  private void checkStrings(Vector strings, RowSelection selection) {
    int maxLength = column.getMaxLength();
    boolean holdsJson = column.getDeclaredType().startsWith("json");
    for (int row = 0; row < strings.size(); row++) {
      if (maxLength > 0 && strings.getStringLength(row) > maxLength) {
        rejectValue(
            selection,
            strings,
            row,
            "at most %d bytes, not %d".formatted(maxLength, strings.getStringLength(row)));
      } else if (holdsJson && !strings.isNull(row) && !isJson(strings.getString(row))) {
        rejectValue(selection, strings, row, "one JSON value");
      }
    }
  }

  private static boolean isJson(String text) {
    try (JsonParser parser = JSON.createParser(text)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (IOException _) {
      return false;
    }
  }

  private Vector replaceNulls(Vector values, RowSelection selection, IntPredicate needsNoValue) {
    VectorBuilder replaced = new VectorBuilder(values.getType(), values.size());
    for (int row = 0; row < values.size(); row++) {
      if (!values.isNull(row)) {
        replaced.appendFrom(values, row);
        continue;
      }
      replaced.appendLong(0); // Zero is a valid slot in every type.
      if (!needsNoValue.test(row)) {
        selection.rejectRow(
            row,
            "column %s is NOT NULL, but its value is NULL, empty or missing"
                .formatted(column.getName()));
      }
    }
    return replaced.build();
  }

  private void rejectValue(RowSelection selection, Vector values, int row, String expectedForm) {
    selection.rejectRow(
        row,
        "column %s of type %s cannot hold the value '%s': expected %s"
            .formatted(
                column.getName(),
                column.getDeclaredType(),
                abbreviateText(String.valueOf(values.getText(row))),
                expectedForm));
  }

  private String describeExpectedForm() {
    DataType type = column.getColumn().getType();
    String conversionHint =
        "; convert other spellings with str_to_date, in Stream Load in the header columns";
    return switch (type.getKind()) {
      case BOOLEAN -> "true, false, 1 or 0";
      case DATE -> "a date as YYYY-MM-DD" + conversionHint;
      case DATETIME -> "a time as YYYY-MM-DD hh:mm:ss" + conversionHint;
      case TINYINT, SMALLINT, INT, BIGINT ->
          "an integer from %d to %d without separators"
              .formatted(Types.getMinLong(type), Types.getMaxLong(type));
      default -> "a number within the type's range, with a decimal point and no other separator";
    };
  }
}
