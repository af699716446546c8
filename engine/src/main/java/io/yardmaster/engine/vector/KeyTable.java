package io.yardmaster.engine.vector;

import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.util.Arrays;
import java.util.List;

/**
 * A hash table that numbers the distinct rows of key columns from 0, in the order in which they
 * first appear. NULL equals NULL. Grouping, DISTINCT, joins and IN lists all use it. Threads may
 * share it only while no key is added.
 */
public final class KeyTable {
  /** The id of a key that is not in the table. */
  public static final int ABSENT = -1;

  private static final int WRONG_GUESS = -2;

  /** 2^64 divided by the golden ratio. */
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Up to this capacity the table stays sparse: a collision costs a mispredicted branch. */
  private static final int MAX_SPARSE_CAPACITY = 1 << 13;

  private final BatchBuilder keys;
  private final ReadableVector[] keyColumns;

  /** Linear probing. An entry is 0, or a key's hash (high half) and its id plus 1 (low half). */
  private long[] entries = new long[32];

  public KeyTable(List<DataType> types) {
    keys = new BatchBuilder(types);
    keyColumns = new ReadableVector[types.size()];
    Arrays.setAll(keyColumns, keys::getColumn);
  }

  public int size() {
    return keys.getRowCount();
  }

  /** Returns the id of each row of {@code batch}, and adds the rows that have none. */
  public int[] addKeys(Batch batch) {
    return lookUpKeys(batch, /* add= */ true);
  }

  /** Returns the id of each row of {@code batch}, or {@link #ABSENT}. */
  public int[] findKeys(Batch batch) {
    return lookUpKeys(batch, /* add= */ false);
  }

  /** Returns the distinct keys; a key's row index is its id. */
  public Batch getKeys() {
    return keys.build();
  }

  public long getRetainedBytes() {
    return keys.getRetainedBytes() + (long) Long.BYTES * entries.length;
  }

  private int[] lookUpKeys(Batch batch, boolean add) {
    int[] ids = new int[batch.getRowCount()];
    if (keyColumns.length == 0 && size() == 1) {
      return ids;
    }
    Vector[] columns = new Vector[keyColumns.length];
    long[] hashes = new long[ids.length];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = batch.getColumn(index);
      mixColumn(hashes, columns[index]);
    }
    // Short loops over one column settle nearly all rows. Only new keys and collisions remain.
    guessIds(hashes, ids);
    for (int index = 0; index < columns.length; index++) {
      rejectUnequalGuesses(columns[index], keyColumns[index], ids);
    }
    for (int row = 0; row < ids.length; row++) {
      if (ids[row] == WRONG_GUESS || (add && ids[row] == ABSENT)) {
        ids[row] = lookUpKey(batch, columns, row, finishHash(hashes[row]), add);
      }
    }
    return ids;
  }

  /** Gives each row the id of the first key that has its hash, or {@link #ABSENT}. */
  private void guessIds(long[] hashes, int[] ids) {
    long[] table = entries;
    int mask = table.length - 1;
    for (int row = 0; row < ids.length; row++) {
      int hash = finishHash(hashes[row]);
      int position = hash & mask;
      long entry = table[position];
      while (entry != 0 && (int) (entry >>> 32) != hash) {
        position = (position + 1) & mask;
        entry = table[position];
      }
      ids[row] = (int) entry - 1;
    }
  }

  private static void rejectUnequalGuesses(Vector column, ReadableVector keyColumn, int[] ids) {
    if (column.mayHaveNulls() || keyColumn.mayHaveNulls()) {
      for (int row = 0; row < ids.length; row++) {
        if (ids[row] >= 0 && column.isNull(row) != keyColumn.isNull(ids[row])) {
          ids[row] = WRONG_GUESS;
        }
      }
    }
    if (column.hasIntegerSlots() && keyColumn.hasIntegerSlots()) {
      for (int row = 0; row < ids.length; row++) {
        if (ids[row] >= 0 && column.slots[row] != keyColumn.slots[ids[row]]) {
          ids[row] = WRONG_GUESS;
        }
      }
    } else if (column.kind == TypeKind.STRING) {
      for (int row = 0; row < ids.length; row++) {
        if (ids[row] >= 0 && !column.isEqualString(row, keyColumn, ids[row])) {
          ids[row] = WRONG_GUESS;
        }
      }
    } else {
      for (int row = 0; row < ids.length; row++) {
        if (ids[row] >= 0 && !column.isEqual(row, keyColumn, ids[row])) {
          ids[row] = WRONG_GUESS;
        }
      }
    }
  }

  private int lookUpKey(Batch batch, Vector[] columns, int row, int hash, boolean add) {
    int mask = entries.length - 1;
    int position = hash & mask;
    for (; entries[position] != 0; position = (position + 1) & mask) {
      int id = (int) entries[position] - 1;
      if ((int) (entries[position] >>> 32) == hash && isEqualKey(id, columns, row)) {
        return id;
      }
    }
    return add ? insertKey(batch, row, hash, position) : ABSENT;
  }

  private boolean isEqualKey(int id, Vector[] columns, int row) {
    for (int index = 0; index < columns.length; index++) {
      if (!columns[index].isEqual(row, keyColumns[index], id)) {
        return false;
      }
    }
    return true;
  }

  private int insertKey(Batch batch, int row, int hash, int position) {
    keys.appendRow(batch, row);
    entries[position] = ((long) hash << 32) | size();
    int maxSize =
        entries.length < MAX_SPARSE_CAPACITY ? entries.length / 8 : entries.length / 8 * 5;
    if (size() > maxSize) {
      growEntries();
    }
    return size() - 1;
  }

  private void growEntries() {
    long[] grown = new long[Math.multiplyExact(entries.length, 2)];
    int mask = grown.length - 1;
    for (long entry : entries) {
      if (entry != 0) {
        int position = (int) (entry >>> 32) & mask;
        while (grown[position] != 0) {
          position = (position + 1) & mask;
        }
        grown[position] = entry;
      }
    }
    entries = grown;
  }

  /** NULL hashes like zero or the empty string, and a DECIMAL by its low word. */
  private static void mixColumn(long[] hashes, Vector column) {
    if (column.kind == TypeKind.STRING) {
      mixStrings(hashes, column.slots, column.bytes);
    } else if (column.isFloatingPoint()) {
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = mixWord(hashes[row], Long.reverseBytes(column.getNormalizedSlot(row)));
      }
    } else {
      long[] slots = column.slots;
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = mixWord(hashes[row], slots[row]);
      }
    }
  }

  private static void mixStrings(long[] hashes, long[] slots, byte[] bytes) {
    for (int row = 0; row < hashes.length; row++) {
      int position = (int) (slots[row] >>> 32);
      int remaining = (int) slots[row];
      long hash = hashes[row] + remaining * MULTIPLIER;
      for (; remaining >= Long.BYTES; remaining -= Long.BYTES, position += Long.BYTES) {
        hash = mixWord(hash, LittleEndian.readLong(bytes, position));
      }
      hashes[row] = mixWord(hash, LittleEndian.readPartialLong(bytes, position, remaining));
    }
  }

  private static int finishHash(long hash) {
    return (int) ((hash * MULTIPLIER) >>> 32);
  }

  private static long mixWord(long hash, long word) {
    long product = (hash ^ word) * MULTIPLIER;
    return product ^ (product >>> 32);
  }
}
