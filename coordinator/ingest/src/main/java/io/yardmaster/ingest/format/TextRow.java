package io.yardmaster.ingest.format;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One input row. Each field is text, NULL, or missing, in which case a default can replace it. */
public final class TextRow {
  /** The size limit of an input row. It leaves room for defaults within a protocol frame. */
  public static final int MAX_BYTES = 4 << 20;

  private final @Nullable Text[] values;
  private final boolean[] present;
  private int presentCount;
  private int length;

  TextRow(int fieldCount) {
    values = new Text[fieldCount];
    present = new boolean[fieldCount];
  }

  /** Returns null for a field that is NULL or missing. */
  public @Nullable Text getValue(int fieldIndex) {
    return values[fieldIndex];
  }

  public boolean isPresent(int fieldIndex) {
    return present[fieldIndex];
  }

  /** Returns the number of bytes in all fields. */
  public int getLength() {
    return length;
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

  void clear() {
    Arrays.fill(values, null);
    Arrays.fill(present, false);
    presentCount = 0;
    length = 0;
  }
}
