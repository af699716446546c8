package io.yardmaster.ingest.row;

import static io.yardmaster.ingest.format.InvalidRowException.abbreviateText;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.time.ZoneId;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link ColumnValues} to the vector of one column, and rejects the rows that do not fit.
 *
 * @param strict if false, a number or date that cannot be converted becomes NULL instead
 */
record ColumnConverter(ColumnDefinition column, ZoneId timeZone, boolean strict) {
  /** {@code needsNoValue} tells the rows whose NULL stands for any value, as in a deleted row. */
  Vector convertValues(Vector values, RowSelection selection, IntPredicate needsNoValue) {
    DataType type = column.getColumn().getType();
    boolean hasNarrowerDomain =
        type.getKind() == TypeKind.DATETIME
            || Types.isFloatingPoint(type)
            || ColumnValues.holdsJson(column);
    Vector converted =
        values.getType().equals(type) && !hasNarrowerDomain
            ? values
            : castValues(values, selection);
    if (column.getMaxLength() > 0) {
      checkLengths(converted, selection);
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
    // Files spell a missing number, date or document as an empty field.
    if (source == null || source.equals("")) {
      return ColumnValues.holdsJson(column) ? ColumnValues.filterDefault(source, column) : null;
    }
    Object value = ColumnValues.convertValue(source, values.getType(), column, timeZone);
    if (value == null && (strict || ColumnValues.holdsJson(column))) {
      rejectValue(selection, values, row, ColumnValues.describeExpectedForm(column));
    }
    return value;
  }

  private void checkLengths(Vector strings, RowSelection selection) {
    for (int row = 0; row < strings.size(); row++) {
      int length = strings.getStringLength(row);
      if (length > column.getMaxLength()) {
        rejectValue(
            selection,
            strings,
            row,
            "at most %d bytes, not %d".formatted(column.getMaxLength(), length));
      }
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
}
