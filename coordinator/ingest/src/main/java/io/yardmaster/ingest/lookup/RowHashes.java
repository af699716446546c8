package io.yardmaster.ingest.lookup;

import com.google.common.hash.Hashing;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import it.unimi.dsi.fastutil.HashCommon;

/** 64-bit hashes of rows, which are equal on all coordinators for equal values of equal types. */
public final class RowHashes {
  private static final long NULL_INCREMENT = 0x9e3779b97f4a7c15L;

  private RowHashes() {}

  /** Returns the hash of the first {@code columnCount} values of each row. */
  public static long[] hashRows(Batch rows, int columnCount) {
    long[] hashes = new long[rows.getRowCount()];
    for (int index = 0; index < columnCount; index++) {
      Vector values = rows.getColumn(index);
      boolean isString = Types.isString(values.getType());
      boolean isDecimal = Types.isDecimal(values.getType());
      for (int row = 0; row < hashes.length; row++) {
        if (values.isNull(row)) {
          hashes[row] = mixBits(hashes[row] + NULL_INCREMENT);
          continue;
        }
        long word =
            isString
                ? Hashing.farmHashFingerprint64()
                    .hashBytes(
                        values.getStringBytes(),
                        values.getStringOffset(row),
                        values.getStringLength(row))
                    .asLong()
                : values.getSlots()[row];
        hashes[row] = mixBits(mixBits(hashes[row] + 1) + word);
        if (isDecimal) {
          hashes[row] = mixBits(hashes[row] + values.getHighWord(row));
        }
      }
    }
    return hashes;
  }

  private static long mixBits(long value) {
    return HashCommon.murmurHash3(value);
  }
}
