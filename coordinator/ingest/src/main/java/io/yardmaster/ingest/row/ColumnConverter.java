package io.yardmaster.ingest.row;

import static io.yardmaster.ingest.format.InvalidRowException.abbreviateText;

import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.ingest.format.Cells;
import io.yardmaster.ingest.format.JsonText;
import io.yardmaster.ingest.format.TextColumn;
import io.yardmaster.ingest.row.InputColumn.Computed;
import io.yardmaster.ingest.row.InputColumn.Parsed;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.time.ZoneId;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link ColumnValues} to the values of one column, and rejects the rows that do not fit.
 *
 * @param strict if false, a number or date that cannot be converted becomes NULL instead
 */
record ColumnConverter(ColumnDefinition column, ZoneId timeZone, boolean strict) {
  /** {@code needsNoValue} tells the rows whose NULL stands for any value, as in a deleted row. */
  Vector convertValues(InputColumn input, RowSelection selection, IntPredicate needsNoValue) {
    Vector converted =
        switch (input) {
          case Parsed(TextColumn texts) -> parseTexts(texts, selection);
          case Computed(Vector values) -> castValues(values, selection);
        };
    if (column.getMaxLength() > 0) {
      checkLengths(converted, selection);
    }
    return converted.mayHaveNulls() && !column.getColumn().getNullable()
        ? replaceNulls(converted, selection, needsNoValue)
        : converted;
  }

  private Vector castValues(Vector values, RowSelection selection) {
    DataType type = column.getColumn().getType();
    boolean hasNarrowerDomain =
        type.getKind() == TypeKind.DATETIME
            || Types.isFloatingPoint(type)
            || ColumnValues.holdsJson(column);
    if (values.getType().equals(type) && !hasNarrowerDomain) {
      return values;
    }
    if (Types.isString(values.getType())) {
      return parseTexts(TextColumn.copyOf(values), selection);
    }
    VectorBuilder converted = new VectorBuilder(type, values.size());
    boolean hasSameType = values.getType().equals(type);
    for (int row = 0; row < values.size(); row++) {
      if (!hasSameType || values.isNull(row) || !tryAppendSlot(values, row, converted)) {
        converted.appendObject(
            convertValue(values.getObject(row), values.getType(), row, selection));
      }
    }
    return converted.build();
  }

  /** Appends a DATETIME, FLOAT or DOUBLE of the column's own type, if it fits. */
  private boolean tryAppendSlot(Vector values, int row, VectorBuilder converted) {
    long slot = values.getLong(row);
    boolean fits;
    if (values.getType().getKind() == TypeKind.DATETIME) {
      slot = ColumnValues.roundMicros(slot, column.getDatetimePrecision());
      fits = slot <= Dates.MAX_MICROS;
    } else {
      fits = Double.isFinite(values.getDouble(row));
    }
    if (fits) {
      converted.appendLong(slot);
    }
    return fits;
  }

  private Vector parseTexts(TextColumn texts, RowSelection selection) {
    DataType type = column.getColumn().getType();
    if (Types.isString(type)) {
      return ColumnValues.holdsJson(column) ? parseDocuments(texts, selection) : texts.toVector();
    }
    VectorBuilder converted = new VectorBuilder(type, texts.getRowCount());
    CanonicalText parser = new CanonicalText(type, column.getDatetimePrecision(), timeZone);
    byte[] bytes = texts.getBytes();
    for (int row = 0; row < texts.getRowCount(); row++) {
      long cell = texts.getCell(row);
      int start = Cells.getOffset(cell);
      long slot = parser.parseSlot(bytes, start, start + Cells.getLength(cell));
      if (slot != CanonicalText.UNPARSED) {
        converted.appendLong(slot);
      } else if (Cells.getLength(cell) > 0) {
        converted.appendObject(convertValue(texts.getText(row), Types.STRING, row, selection));
      } else {
        converted.appendNull();
      }
    }
    return converted.build();
  }

  private Vector parseDocuments(TextColumn texts, RowSelection selection) {
    VectorBuilder documents = new VectorBuilder(Types.STRING, texts.getRowCount());
    for (int row = 0; row < texts.getRowCount(); row++) {
      int start = Cells.getOffset(texts.getCell(row));
      int length = Cells.getLength(texts.getCell(row));
      if (length > 0 && JsonText.isValid(texts.getBytes(), start, start + length)) {
        documents.appendString(texts.getBytes(), start, length);
      } else {
        documents.appendObject(convertValue(texts.getText(row), Types.STRING, row, selection));
      }
    }
    return documents.build();
  }

  private @Nullable Object convertValue(
      @Nullable Object source, DataType sourceType, int row, RowSelection selection) {
    // Files spell a missing number, date or document as an empty field.
    if (source == null || source.equals("")) {
      return ColumnValues.holdsJson(column) ? ColumnValues.filterDefault(source, column) : null;
    }
    Object value = ColumnValues.convertValue(source, sourceType, column, timeZone);
    if (value == null && (strict || ColumnValues.holdsJson(column))) {
      rejectValue(
          selection,
          TextCodec.format(source, sourceType),
          row,
          ColumnValues.describeExpectedForm(column));
    } else if (value == null) {
      selection.markValueNulled();
    }
    return value;
  }

  private void checkLengths(Vector strings, RowSelection selection) {
    int maxLength = column.getMaxLength();
    for (int row = 0; row < strings.size(); row++) {
      int length = strings.getStringLength(row);
      if (length > maxLength) {
        rejectValue(
            selection,
            strings.getString(row),
            row,
            "at most %d bytes, not %d".formatted(maxLength, length));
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

  private void rejectValue(RowSelection selection, String text, int row, String expectedForm) {
    selection.rejectRow(
        row,
        "column %s of type %s cannot hold the value '%s': expected %s"
            .formatted(
                column.getName(), column.getDeclaredType(), abbreviateText(text), expectedForm));
  }
}
