package io.yardmaster.resultcache.keyed;

import com.google.common.io.ByteArrayDataOutput;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.run.PackedLongs;
import io.yardmaster.resultcache.run.PackedRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The immutable, compressed {@link WeightedRows} of the keys with one hash prefix. They are ordered
 * by <i>slot</i>, the next bits of the hash, so one array index finds a key's rows, and creating a
 * segment needs no comparison.
 */
final class HashSegment {
  private static final int ROWS_PER_SLOT = 2;
  private static final int OVERHEAD_BYTES = 96;

  private final int rowCount;
  private final int keyColumn;
  private final int slotShift;
  private final int slotMask;
  private final int usedSlotCount;
  private final long stringBytes;

  /** Has a further element, the row count. */
  private final PackedLongs slotStarts;

  /**
   * A Bloom filter of 8 bits for each slot. A key is sought in every run of every partition, and
   * most lack it, so one cache miss must tell that.
   */
  private final byte[] slotFilters;

  private final PackedRows packedRows;

  /** The hashes of the keys of {@code rows} all have the same first {@code prefixBits}. */
  HashSegment(Batch rows, int keyColumn, int prefixBits) {
    this.keyColumn = keyColumn;
    rowCount = rows.getRowCount();
    stringBytes = WeightedRows.sumStringLengths(rows);
    int slotBits = KeySet.computePrefixBits(rowCount, ROWS_PER_SLOT);
    slotShift = KeySet.HASH_BITS - prefixBits - slotBits;
    slotMask = (1 << slotBits) - 1;
    long[] hashes = KeySet.computeHashes(rows.getColumn(keyColumn));
    long[] starts = new long[slotMask + 2];
    int slotCount = 0;
    slotFilters = new byte[slotMask + 1];
    for (long hash : hashes) {
      slotFilters[getSlot(hash)] |= getFilterBits(hash);
      slotCount += starts[getSlot(hash)]++ == 0 ? 1 : 0;
    }
    usedSlotCount = slotCount;
    for (int slot = 1; slot < starts.length; slot++) {
      starts[slot] += starts[slot - 1];
    }
    int[] order = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      order[(int) --starts[getSlot(hashes[row])]] = row;
    }
    slotStarts = PackedLongs.pack(starts, starts.length);
    packedRows = new PackedRows(rows, order);
  }

  /** Reads what {@link #writeTo} wrote for columns of {@code types}, including the weight. */
  HashSegment(ByteBuffer input, List<DataType> types, int keyColumn) {
    this.keyColumn = keyColumn;
    rowCount = input.getInt();
    slotShift = input.getInt();
    slotMask = input.getInt();
    usedSlotCount = input.getInt();
    stringBytes = input.getLong();
    slotFilters = new byte[slotMask + 1];
    input.get(slotFilters);
    slotStarts = PackedLongs.readFrom(input);
    packedRows = new PackedRows(input, types);
  }

  void writeTo(ByteArrayDataOutput output) {
    output.writeInt(rowCount);
    output.writeInt(slotShift);
    output.writeInt(slotMask);
    output.writeInt(usedSlotCount);
    output.writeLong(stringBytes);
    output.write(slotFilters);
    slotStarts.writeTo(output);
    packedRows.writeTo(output);
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the length of all strings without the dictionaries, which may be far more. */
  long getStringBytes() {
    return stringBytes;
  }

  /** Returns a lower bound on the number of keys, which is mostly within half of it. */
  int getUsedSlotCount() {
    return usedSlotCount;
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES
        + slotFilters.length
        + slotStarts.getRetainedBytes()
        + packedRows.getRetainedBytes();
  }

  /**
   * Returns the indexes of the rows with hashes from {@code low} to {@code high}, which have this
   * prefix.
   */
  IntArrayList findRange(long low, long high, ReadLimit limit) {
    int start = getStart(getSlot(low));
    int end = getStart(getSlot(high) + 1);
    limit.addRows(end - start);
    int[] rows = Batch.createRowRange(start, end);
    long slotWidth = 1L << slotShift;
    if (low % slotWidth == 0 && (high + 1) % slotWidth == 0) {
      return IntArrayList.wrap(rows);
    }
    long[] hashes = computeHashes(rows);
    int count = 0;
    for (int index = 0; index < rows.length; index++) {
      if (hashes[index] >= low && hashes[index] <= high) {
        rows[count++] = rows[index];
      }
    }
    return IntArrayList.wrap(rows, count);
  }

  /** Returns false if no row has {@code hash}, which has this prefix. */
  boolean mayContain(long hash) {
    return (getFilterBits(hash) & ~slotFilters[getSlot(hash)]) == 0;
  }

  /** Returns the first row of the slot of {@code hash}. */
  int getSlotStart(long hash) {
    return getStart(getSlot(hash));
  }

  int getSlotEnd(long hash) {
    return getStart(getSlot(hash) + 1);
  }

  PackedRows getPackedRows() {
    return packedRows;
  }

  /**
   * Returns the indexes of the rows in which {@code column}, an integer or a time, exceeds {@code
   * maxValue}.
   */
  IntArrayList findRowsAbove(int column, long maxValue, ReadLimit limit) {
    IntArrayList rows = new IntArrayList();
    if (packedRows.getMaxValue(column) > maxValue) {
      for (int row = 0; row < rowCount; row++) {
        if (packedRows.getLong(column, row) > maxValue && !packedRows.isNull(column, row)) {
          rows.add(row);
        }
      }
    }
    limit.addRows(rows.size());
    return rows;
  }

  Batch readRows(IntArrayList rows, int[] columns) {
    Vector[] vectors = new Vector[columns.length];
    for (int index = 0; index < columns.length; index++) {
      vectors[index] = packedRows.readColumn(columns[index], rows.elements(), rows.size());
    }
    return Batch.of(rows.size(), vectors);
  }

  Batch readAllRows(int[] columns) {
    return readRows(IntArrayList.wrap(Batch.createRowRange(0, rowCount)), columns);
  }

  private long[] computeHashes(int[] rows) {
    return KeySet.computeHashes(packedRows.readColumn(keyColumn, rows, rows.length));
  }

  /** Uses the lowest bits of {@code hash}, which no slot does. */
  private static byte getFilterBits(long hash) {
    return (byte) ((1 << (hash & 7)) | (1 << ((hash >>> 3) & 7)));
  }

  private int getSlot(long hash) {
    return (int) (hash >>> slotShift) & slotMask;
  }

  private int getStart(int slot) {
    return (int) slotStarts.get(slot);
  }
}
