package io.yardmaster.resultcache.keyed;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import io.yardmaster.resultcache.delta.Delta;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Functions on batches whose last column is a BIGINT <i>weight</i>: how many copies of the row are
 * added or, if it is negative, removed.
 */
final class WeightedRows {
  private WeightedRows() {}

  static List<DataType> appendWeightType(List<DataType> types) {
    return Types.concat(types, List.of(Types.BIGINT));
  }

  static Batch appendWeights(Batch rows, long weight) {
    long[] weights = new long[rows.getRowCount()];
    Arrays.fill(weights, weight);
    return appendWeights(rows, weights);
  }

  static Vector getWeights(Batch rows) {
    return rows.getColumn(rows.getColumnCount() - 1);
  }

  static Batch removeWeights(Batch rows) {
    return Batch.createLazy(rows.getRowCount(), rows.getColumnCount() - 1, rows::getColumn);
  }

  static Batch negateWeights(Batch rows) {
    long[] weights = new long[rows.getRowCount()];
    Arrays.setAll(weights, row -> -getWeights(rows).getLong(row));
    return appendWeights(removeWeights(rows), weights);
  }

  static boolean hasRemovals(Batch rows) {
    Vector weights = getWeights(rows);
    for (int row = 0; row < weights.size(); row++) {
      if (weights.getLong(row) < 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the bytes that a copy of the strings of {@code rows} takes. */
  static long sumStringLengths(Batch rows) {
    long byteCount = 0;
    for (int column = 0; column < rows.getColumnCount(); column++) {
      byteCount += rows.getColumn(column).sumStringLengths();
    }
    return byteCount;
  }

  /** Returns the net change of {@code deltas}, whose batches have {@code types}. */
  static Batch sumDeltas(List<Delta> deltas, List<DataType> types) {
    List<Batch> batches = new ArrayList<>();
    for (Delta delta : deltas) {
      batches.add(appendWeights(delta.removed(), -1));
      batches.add(appendWeights(delta.added(), 1));
    }
    return cancelRemovals(concatenateBatches(batches, appendWeightType(types)));
  }

  /**
   * Returns the rows of {@code batches}, with or without weights. A column is copied on first use.
   */
  static Batch concatenateBatches(List<Batch> batches, List<DataType> types) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    int rowCount = Math.toIntExact(batches.stream().mapToLong(Batch::getRowCount).sum());
    return Batch.createLazy(
        rowCount,
        types.size(),
        column -> {
          VectorBuilder values = new VectorBuilder(types.get(column), rowCount);
          batches.forEach(batch -> values.appendAll(batch.getColumn(column)));
          return values.build();
        });
  }

  /** Returns equivalent rows, of which none is both added and removed. -0 differs from 0. */
  static Batch cancelRemovals(Batch rows) {
    if (!hasRemovals(rows)) {
      return rows;
    }
    Batch values = reinterpretFloats(removeWeights(rows));
    long[] hashes = new long[rows.getRowCount()];
    for (int column = 0; column < values.getColumnCount(); column++) {
      mixColumn(hashes, values.getColumn(column));
    }
    // Unlike a KeyTable, this table refers to the first row of each group, and copies no value.
    int mask = HashCommon.arraySize(hashes.length, /* f= */ 0.5f) - 1;
    int[] firstRows = new int[mask + 1];
    Arrays.fill(firstRows, -1);
    Vector weights = getWeights(rows);
    long[] sums = new long[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      int position = (int) hashes[row] & mask;
      while (firstRows[position] >= 0
          && !(hashes[firstRows[position]] == hashes[row]
              && areEqual(values, firstRows[position], row))) {
        position = (position + 1) & mask;
      }
      if (firstRows[position] < 0) {
        firstRows[position] = row;
      }
      sums[firstRows[position]] += weights.getLong(row);
    }
    return appendWeights(removeWeights(rows), sums).retainRows(row -> sums[row] != 0);
  }

  /**
   * Returns, without weights, the added rows for a {@code sign} of 1 and the removed ones for -1.
   */
  static Batch expandRows(Batch rows, int sign) {
    Vector weights = getWeights(rows);
    int singleRowCount = 0;
    while (singleRowCount < weights.size() && weights.getLong(singleRowCount) == sign) {
      singleRowCount++;
    }
    if (singleRowCount == weights.size()) {
      return removeWeights(rows);
    }
    IntArrayList selected = new IntArrayList(weights.size());
    for (int row = 0; row < weights.size(); row++) {
      for (long copyCount = sign * weights.getLong(row); copyCount > 0; copyCount--) {
        selected.add(row);
      }
    }
    return removeWeights(rows).selectRows(selected.elements(), selected.size());
  }

  /** Returns a checksum that is additive in the rows and their weights. -0 equals 0. */
  static long computeChecksum(Batch rows) {
    long[] hashes = new long[rows.getRowCount()];
    for (int column = 0; column < rows.getColumnCount() - 1; column++) {
      Vector values = rows.getColumn(column);
      long[] words = KeySet.computeHashes(values);
      boolean isFloatingPoint = Types.isFloatingPoint(values.getType());
      for (int row = 0; row < hashes.length; row++) {
        long word =
            isFloatingPoint ? Double.doubleToLongBits(values.getDouble(row) + 0.0) : words[row];
        hashes[row] = HashCommon.murmurHash3(hashes[row] + (values.isNull(row) ? -1 : word) + 2);
      }
    }
    long checksum = 0;
    for (int row = 0; row < hashes.length; row++) {
      checksum += hashes[row] * getWeights(rows).getLong(row);
    }
    return checksum;
  }

  /** Returns {@code rows} with the bits of floating-point values as integers. */
  static Batch reinterpretFloats(Batch rows) {
    return Batch.createLazy(
        rows.getRowCount(),
        rows.getColumnCount(),
        column -> {
          Vector values = rows.getColumn(column);
          return Types.isFloatingPoint(values.getType()) ? values.withType(Types.BIGINT) : values;
        });
  }

  private static Batch appendWeights(Batch rows, long[] weights) {
    return rows.appendColumns(Batch.of(weights.length, Vector.wrap(Types.BIGINT, weights)));
  }

  private static void mixColumn(long[] hashes, Vector values) {
    long[] words =
        values.getType().getKind() == TypeKind.STRING
            ? KeySet.computeHashes(values)
            : values.getSlots();
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = HashCommon.mix(hashes[row] + words[row]);
    }
  }

  private static boolean areEqual(Batch values, int row, int otherRow) {
    for (int column = 0; column < values.getColumnCount(); column++) {
      Vector vector = values.getColumn(column);
      if (!vector.isEqual(row, vector, otherRow)) {
        return false;
      }
    }
    return true;
  }
}
