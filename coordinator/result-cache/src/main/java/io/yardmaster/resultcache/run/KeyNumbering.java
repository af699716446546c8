package io.yardmaster.resultcache.run;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbers the distinct rows of several batches from 0, in the order in which they first appear.
 *
 * <p>A {@link KeyTable} grows as rows arrive. Here all rows are known in advance, so integer keys
 * get a table of the final size, which their values index directly if they are dense.
 *
 * @param keys the distinct rows; a row's index is its id
 * @param ids for each batch, the id of each of its rows
 */
public record KeyNumbering(Batch keys, List<int[]> ids) {
  /** Clearing this many slots takes about as long as hashing one row. */
  private static final long MAX_DIRECT_SLOTS_PER_ROW = 8;

  /** For more columns, one pass that hashes them all is faster than two passes for each. */
  private static final int MAX_PAIRED_COLUMN_COUNT = 3;

  /** Numbers the rows by their first columns, which have {@code types}. */
  public static KeyNumbering create(List<DataType> types, List<Batch> batches) {
    if (!batches.isEmpty()) {
      if (types.size() == 1
          && Iterables.all(batches, batch -> hasOnlyIntegers(batch.getColumn(0)))) {
        return numberIntegers(
            types.getFirst(), Lists.transform(batches, batch -> batch.getColumn(0)));
      }
      // -0 and 0 are one value of a column, so a key could get the sign of another.
      if (types.size() > 1
          && types.size() <= MAX_PAIRED_COLUMN_COUNT
          && !Iterables.any(types, Types::isFloatingPoint)) {
        return numberPairs(types, batches);
      }
    }
    List<Integer> keyColumns = IntList.of(Batch.createRowRange(0, types.size()));
    KeyTable table = new KeyTable(types);
    List<int[]> ids =
        List.copyOf(
            Lists.transform(batches, batch -> table.addKeys(batch.selectColumns(keyColumns))));
    return new KeyNumbering(table.getKeys(), ids);
  }

  /** Numbers the last column and the others apart, and then the pairs of their ids. */
  private static KeyNumbering numberPairs(List<DataType> types, List<Batch> batches) {
    List<Integer> lastColumn = List.of(types.size() - 1);
    KeyNumbering prefixes = create(types.subList(0, types.size() - 1), batches);
    KeyNumbering suffixes =
        create(
            List.of(types.getLast()),
            Lists.transform(batches, batch -> batch.selectColumns(lastColumn)));
    long suffixCount = suffixes.keys.getRowCount();
    List<Vector> pairColumns = new ArrayList<>();
    for (int[] prefixIds : prefixes.ids) {
      int[] suffixIds = suffixes.ids.get(pairColumns.size());
      long[] pairs = new long[prefixIds.length];
      for (int row = 0; row < pairs.length; row++) {
        RequestControl.checkCurrentInLoop(row);
        pairs[row] = prefixIds[row] * suffixCount + suffixIds[row];
      }
      pairColumns.add(Vector.wrap(Types.BIGINT, pairs));
    }
    KeyNumbering pairs = numberIntegers(Types.BIGINT, pairColumns);
    Vector distinctPairs = pairs.keys.getColumn(0);
    int[] prefixRows = new int[distinctPairs.size()];
    int[] suffixRows = new int[distinctPairs.size()];
    for (int id = 0; id < prefixRows.length; id++) {
      RequestControl.checkCurrentInLoop(id);
      prefixRows[id] = (int) (distinctPairs.getLong(id) / suffixCount);
      suffixRows[id] = (int) (distinctPairs.getLong(id) % suffixCount);
    }
    return new KeyNumbering(
        prefixes
            .keys
            .selectRows(prefixRows, prefixRows.length)
            .appendColumns(suffixes.keys.selectRows(suffixRows, suffixRows.length)),
        pairs.ids);
  }

  private static boolean hasOnlyIntegers(Vector column) {
    return column.hasIntegerSlots() && !column.mayHaveNulls();
  }

  private static KeyNumbering numberIntegers(DataType type, List<Vector> columns) {
    int rowCount = 0;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (Vector column : columns) {
      rowCount += column.size();
      for (int row = 0; row < column.size(); row++) {
        minimum = Math.min(minimum, column.getLong(row));
        maximum = Math.max(maximum, column.getLong(row));
      }
    }
    // Values that differ by less than the table's size differ in their low bits.
    boolean isDense =
        Long.compareUnsigned(maximum - minimum, MAX_DIRECT_SLOTS_PER_ROW * rowCount) < 0;
    int slotCount = isDense ? Math.toIntExact(maximum - minimum + 1) : 2 * rowCount;
    IntegerTable table = new IntegerTable(slotCount, Math.min(slotCount, rowCount), isDense);
    List<int[]> ids = List.copyOf(Lists.transform(columns, table::addKeys));
    return new KeyNumbering(
        Batch.of(table.keyCount, Vector.wrap(type, LongArrays.trim(table.keys, table.keyCount))),
        ids);
  }

  /** A hash table with linear probing and a fixed capacity. */
  private static final class IntegerTable {
    /** A slot is 0, or a key's id plus 1. */
    private final int[] slots;

    private final long[] keys;
    private final boolean isDense;
    private int keyCount;

    IntegerTable(int minSlotCount, int maxKeyCount, boolean isDense) {
      this.slots = new int[HashCommon.nextPowerOfTwo(minSlotCount)];
      this.keys = new long[maxKeyCount];
      this.isDense = isDense;
    }

    int[] addKeys(Vector column) {
      int[] ids = new int[column.size()];
      int mask = slots.length - 1;
      for (int row = 0; row < ids.length; row++) {
        RequestControl.checkCurrentInLoop(row);
        long key = column.getLong(row);
        int position = (int) (isDense ? key : HashCommon.mix(key)) & mask;
        while (slots[position] != 0 && keys[slots[position] - 1] != key) {
          position = (position + 1) & mask;
        }
        if (slots[position] == 0) {
          keys[keyCount] = key;
          slots[position] = ++keyCount;
        }
        ids[row] = slots[position] - 1;
      }
      return ids;
    }
  }
}
