package io.yardmaster.engine.vector;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.TypeKind;
import java.util.Arrays;
import java.util.zip.CRC32;

/** The hash of rule W7, which routes a row to its bucket, and its variant for rule Q4. */
public final class BucketHash {
  private static final byte[] NULL_ENCODING = new byte[4];

  private BucketHash() {}

  /** Returns each row's bucket. {@code keys} has the distribution columns, in order. */
  public static int[] getBuckets(Batch keys, int bucketCount) {
    return hashRows(keys, bucketCount, /* normalize= */ false);
  }

  /** Returns each row's output stream: like its bucket, but equal for -0 and 0 and for all NaNs. */
  public static int[] getStreams(Batch keys, int streamCount) {
    return hashRows(keys, streamCount, /* normalize= */ true);
  }

  /** Returns the bytes that {@link #getStreams} hashes for a fixed-width value that is not NULL. */
  public static byte[] encodeNormalized(Vector column, int row) {
    byte[] encoding = new byte[Types.getEncodedWidth(column.type)];
    BatchCodec.writeValue(
        column, row, getSlot(column, row, /* normalize= */ true), encoding.length, encoding, 0);
    return encoding;
  }

  /**
   * Returns, for each bucket, the ascending indexes of the rows that {@code buckets} puts in it.
   */
  public static int[][] groupRows(int[] buckets, int bucketCount) {
    int[] rowCounts = new int[bucketCount];
    for (int bucket : buckets) {
      rowCounts[bucket]++;
    }
    int[][] rows = new int[bucketCount][];
    Arrays.setAll(rows, bucket -> new int[rowCounts[bucket]]);
    for (int row = buckets.length - 1; row >= 0; row--) {
      rows[buckets[row]][--rowCounts[buckets[row]]] = row;
    }
    return rows;
  }

  private static int[] hashRows(Batch keys, int modulus, boolean normalize) {
    int[] results = new int[keys.getRowCount()];
    byte[] encoding = new byte[16];
    CRC32 checksum = new CRC32();
    for (int row = 0; row < results.length; row++) {
      checksum.reset();
      for (int index = 0; index < keys.getColumnCount(); index++) {
        Vector column = keys.getColumn(index);
        if (column.isNull(row)) {
          checksum.update(NULL_ENCODING);
        } else if (column.kind == TypeKind.STRING) {
          checksum.update(column.bytes, column.getStringOffset(row), column.getStringLength(row));
        } else {
          int width = Types.getEncodedWidth(column.type);
          BatchCodec.writeValue(column, row, getSlot(column, row, normalize), width, encoding, 0);
          checksum.update(encoding, 0, width);
        }
      }
      results[row] = (int) (checksum.getValue() % modulus);
    }
    return results;
  }

  private static long getSlot(Vector column, int row, boolean normalize) {
    return normalize && column.isFloatingPoint()
        ? column.getNormalizedSlot(row)
        : column.slots[row];
  }
}
