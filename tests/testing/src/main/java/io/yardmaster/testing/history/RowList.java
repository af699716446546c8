package io.yardmaster.testing.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A growable list that stores a row in 24 bytes, since a history holds millions. Not thread-safe.
 */
public final class RowList {
  private static final int WORDS_PER_ROW = 3;

  private final LongArrayList words = new LongArrayList();

  public int size() {
    return words.size() / WORDS_PER_ROW;
  }

  /** Truncates the list, or pads it with rows of zeros. */
  public void setSize(int rowCount) {
    words.size(rowCount * WORDS_PER_ROW);
  }

  public void add(Row row) {
    for (int word = 0; word < WORDS_PER_ROW; word++) {
      words.add(0);
    }
    set(size() - 1, row);
  }

  public void set(int index, Row row) {
    int offset = index * WORDS_PER_ROW;
    words.set(
        offset,
        encodeField(row.age(), 0, 13)
            | encodeField(row.shipment(), 13, 27)
            | encodeField(row.hub(), 40, 8)
            | encodeField(row.customer(), 48, 12)
            | encodeField(row.status(), 60, 4));
    words.set(
        offset + 1,
        encodeField(row.parcelCount(), 0, 17)
            | encodeField(row.weightGrams(), 17, 30)
            | encodeField(row.second(), 47, 17));
    words.set(offset + 2, row.auditCode());
  }

  public Row get(int index) {
    int offset = index * WORDS_PER_ROW;
    long dimensions = words.getLong(offset);
    long measures = words.getLong(offset + 1);
    return new Row(
        (int) decodeField(dimensions, 0, 13),
        (int) decodeField(dimensions, 13, 27),
        (int) decodeField(dimensions, 40, 8),
        (int) decodeField(dimensions, 48, 12),
        (int) decodeField(dimensions, 60, 4),
        decodeField(measures, 0, 17),
        decodeField(measures, 17, 30),
        words.getLong(offset + 2),
        (int) decodeField(measures, 47, 17));
  }

  public Stream<Row> stream() {
    return IntStream.range(0, size()).mapToObj(this::get);
  }

  private static long encodeField(long value, int shift, int bitCount) {
    return Objects.checkIndex(value, 1L << bitCount) << shift;
  }

  private static long decodeField(long word, int shift, int bitCount) {
    return (word >>> shift) & ((1L << bitCount) - 1);
  }
}
