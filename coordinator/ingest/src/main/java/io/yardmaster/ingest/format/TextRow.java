package io.yardmaster.ingest.format;

import io.yardmaster.ingest.format.InputFields.Target;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One input row. Each field is text, NULL, or missing, in which case a default can replace it. */
public final class TextRow {
  /** The size limit of an input row. It leaves room for defaults within a protocol frame. */
  public static final int MAX_BYTES = 4 << 20;

  private @Nullable Text[] values;
  private @Nullable JsonValue[] jsonValues;
  private boolean[] present;
  private int presentCount;
  private int length;
  private long absorbedLineCount;
  private @Nullable String unreadDeleteMarker;

  TextRow(int fieldCount) {
    values = new Text[fieldCount];
    jsonValues = new JsonValue[fieldCount];
    present = new boolean[fieldCount];
  }

  /** Returns null for a field that is NULL or missing. */
  public @Nullable Text getValue(int fieldIndex) {
    return values[fieldIndex];
  }

  /** Like {@link #getValue}, for another {@code target} than the field's own. */
  public @Nullable Text formatValue(int fieldIndex, Target target) {
    JsonValue value = jsonValues[fieldIndex];
    return value == null ? values[fieldIndex] : value.formatText(target);
  }

  public boolean isPresent(int fieldIndex) {
    return present[fieldIndex];
  }

  /** Returns the number of bytes in all fields. */
  public int getLength() {
    return length;
  }

  /** Returns the number of further lines if a stray quote may have joined several rows; else 0. */
  public long getAbsorbedLineCount() {
    return absorbedLineCount;
  }

  /** Returns the name of a key that marks the row as deleted and is no field, or null. */
  public @Nullable String getUnreadDeleteMarker() {
    return unreadDeleteMarker;
  }

  void setUnreadDeleteMarker(@Nullable String name) {
    unreadDeleteMarker = name;
  }

  void setAbsorbedLineCount(long lineCount) {
    absorbedLineCount = lineCount;
  }

  void growTo(int fieldCount) {
    values = Arrays.copyOf(values, fieldCount);
    jsonValues = Arrays.copyOf(jsonValues, fieldCount);
    present = Arrays.copyOf(present, fieldCount);
  }

  boolean isEmpty() {
    return presentCount == 0;
  }

  void setValue(int fieldIndex, @Nullable Text value) {
    values[fieldIndex] = value;
    present[fieldIndex] = true;
    presentCount++;
    length += value == null ? 0 : value.getLength();
  }

  void setJsonValue(int fieldIndex, @Nullable JsonValue value, Target target) {
    jsonValues[fieldIndex] = value;
    setValue(fieldIndex, value == null ? null : value.formatText(target));
  }

  void clear() {
    Arrays.fill(values, null);
    Arrays.fill(jsonValues, null);
    Arrays.fill(present, false);
    presentCount = 0;
    unreadDeleteMarker = null;
    length = 0;
  }
}
