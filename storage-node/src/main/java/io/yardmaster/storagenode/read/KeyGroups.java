package io.yardmaster.storagenode.read;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.storagenode.log.Checksums;
import io.yardmaster.storagenode.rowset.Keys;

/**
 * Numbers the distinct keys of a chunk from 0, in the order in which they first appear. The
 * engine's {@code KeyTable} grows and copies each new key, and here nearly every key is new.
 *
 * @param ids the number of each row's key
 */
record KeyGroups(int[] ids, int count) {
  /** 2^64 divided by the golden ratio. */
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  static KeyGroups findGroups(Batch rows, int keyColumnCount) {
    Vector[] keys = Keys.getLeadingColumns(rows, keyColumnCount);
    long[] hashes = new long[rows.getRowCount()];
    for (Vector key : keys) {
      addToHashes(hashes, key);
    }
    // Linear probing, at most a quarter full. An entry is 0, or a key's first row plus 1.
    int[] table = new int[Integer.highestOneBit(hashes.length) * 8];
    int shift = Long.numberOfLeadingZeros(table.length - 1L);
    int[] ids = new int[hashes.length];
    int count = 0;
    for (int row = 0; row < ids.length; row++) {
      int position = (int) (hashes[row] >>> shift);
      int firstRow = table[position] - 1;
      while (firstRow >= 0
          && (hashes[firstRow] != hashes[row]
              || Keys.compareKeys(keys, firstRow, keys, row, keyColumnCount) != 0)) {
        position = (position + 1) & (table.length - 1);
        firstRow = table[position] - 1;
      }
      if (firstRow < 0) {
        table[position] = row + 1;
        ids[row] = count++;
      } else {
        ids[row] = ids[firstRow];
      }
    }
    return new KeyGroups(ids, count);
  }

  /** Returns the last row of each group. */
  int[] findLastRows() {
    int[] lastRows = new int[count];
    for (int row = 0; row < ids.length; row++) {
      lastRows[ids[row]] = row;
    }
    return lastRows;
  }

  private static void addToHashes(long[] hashes, Vector key) {
    boolean isString = Types.isString(key.getType());
    boolean isFloatingPoint = Types.isFloatingPoint(key.getType());
    long[] slots = key.getSlots();
    for (int row = 0; row < hashes.length; row++) {
      long word = slots[row];
      if (isString) {
        word =
            Checksums.computeChecksum(
                key.getStringBytes(), key.getStringOffset(row), key.getStringLength(row));
      } else if (isFloatingPoint) {
        word = Double.hashCode(key.getDouble(row) + 0.0); // Adding 0 turns -0 into 0.
      }
      hashes[row] = (Long.rotateLeft(hashes[row], Integer.SIZE) + word) * HASH_MULTIPLIER;
    }
  }
}
