package io.yardmaster.engine.vector;

import io.yardmaster.protocol.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable column of values. Threads may share it once it is safely published. */
public final class Vector extends ReadableVector {
  Vector(
      DataType type,
      int size,
      long[] slots,
      boolean @Nullable [] nulls,
      long @Nullable [] highWords,
      byte[] bytes) {
    super(type, size, slots);
    this.nulls = nulls;
    this.highWords = highWords;
    this.bytes = bytes;
  }

  /**
   * Takes ownership of {@code slots}, which hold valid values of a fixed-width type and no NULL.
   */
  public static Vector wrap(DataType type, long[] slots) {
    return new Vector(type, slots.length, slots, null, null, NO_BYTES);
  }

  /** Returns a vector of the objects that {@link Values} describes. */
  public static Vector of(DataType type, @Nullable Object... values) {
    VectorBuilder builder = new VectorBuilder(type, values.length);
    for (Object value : values) {
      builder.appendObject(value);
    }
    return builder.build();
  }

  /** Returns the same slots as values of {@code newType}, for which they must all be valid. */
  public Vector withType(DataType newType) {
    return new Vector(newType, size, slots, nulls, highWords, bytes);
  }

  /** Returns the value of {@code row}, {@code count} times. */
  public Vector repeat(int row, int count) {
    boolean[] repeatedNulls = null;
    if (isNull(row)) {
      repeatedNulls = new boolean[count];
      Arrays.fill(repeatedNulls, true);
    }
    long[] repeatedHighWords = highWords == null ? null : repeatWord(highWords[row], count);
    return new Vector(
        type, count, repeatWord(slots[row], count), repeatedNulls, repeatedHighWords, bytes);
  }

  /** Returns the values at the first {@code count} indexes of {@code rows}. Copies no string. */
  public Vector select(int[] rows, int count) {
    boolean[] selectedNulls = null;
    if (nulls != null) {
      selectedNulls = new boolean[count];
      for (int index = 0; index < count; index++) {
        selectedNulls[index] = nulls[rows[index]];
      }
    }
    long[] selectedHighWords = highWords == null ? null : selectWords(highWords, rows, count);
    return new Vector(
        type, count, selectWords(slots, rows, count), selectedNulls, selectedHighWords, bytes);
  }

  /** Like {@link #select}, but a negative index selects NULL. */
  public Vector selectOrNull(int[] rows, int count) {
    long[] selectedSlots = new long[count];
    long[] selectedHighWords = highWords == null ? null : new long[count];
    boolean[] selectedNulls = new boolean[count];
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      if (row < 0 || isNull(row)) {
        selectedNulls[index] = true;
        continue;
      }
      selectedSlots[index] = slots[row];
      if (selectedHighWords != null) {
        selectedHighWords[index] = getHighWord(row);
      }
    }
    return new Vector(type, count, selectedSlots, selectedNulls, selectedHighWords, bytes);
  }

  private static long[] repeatWord(long word, int count) {
    long[] words = new long[count];
    Arrays.fill(words, word);
    return words;
  }

  private static long[] selectWords(long[] words, int[] rows, int count) {
    long[] selected = new long[count];
    for (int index = 0; index < selected.length; index++) {
      selected[index] = words[rows[index]];
    }
    return selected;
  }
}
