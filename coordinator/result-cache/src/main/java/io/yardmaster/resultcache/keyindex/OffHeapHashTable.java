package io.yardmaster.resultcache.keyindex;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.yardmaster.admission.Budget;
import java.lang.foreign.MemorySegment;
import java.util.function.LongConsumer;

/**
 * A map from encoded keys to encoded values, outside the heap and within a budget. Used by one
 * thread at a time.
 *
 * <p>Entries follow each other in one buffer, as a header, the key's hash, the key, the value and
 * padding to four bytes. A {@link RowCodec} needs no lengths to compare or decode them. A value
 * that fits is replaced in place. The slots use linear probing, and each is 0 or a hash (high half)
 * and the position of its entry (low half).
 */
public final class OffHeapHashTable implements AutoCloseable {
  private static final HashFunction HASH_FUNCTION = Hashing.murmur3_32_fixed();

  /** A header is the entry's size, whose two lowest bits are these flags. */
  private static final int GARBAGE = 1;

  private static final int REFERENCED = 2;
  private static final int ALIGNMENT = 4;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final long MAX_ENTRY_BUFFER_BYTES = (long) ALIGNMENT * Integer.MAX_VALUE;
  private static final long MAX_SLOT_COUNT = 1 << 30;
  private static final int MAX_LOAD_PERCENT = 75;

  /** An eviction visits every entry, so it must make room for many more. */
  private static final int RETAINED_PERCENT = 75;

  private final Budget budget;
  private NativeBuffer slots = NativeBuffer.EMPTY;
  private NativeBuffer entries = NativeBuffer.EMPTY;
  private int slotMask = -1;
  private long entryCount;
  private long usedBytes;
  private long garbageBytes;

  public OffHeapHashTable(Budget budget) {
    this.budget = budget;
  }

  public long getEntryCount() {
    return entryCount;
  }

  public long getAllocatedBytes() {
    return slots.getSize() + entries.getSize();
  }

  /**
   * Returns the padded value of each of {@code keys}, which is empty for an absent key.
   *
   * @param sizeCheck gets the bytes of the result before they are allocated, and may throw
   */
  public EncodedRows findValues(EncodedRows keys, LongConsumer sizeCheck) {
    int[] offsets = new int[keys.getRowCount() + 1];
    if (entryCount == 0) {
      return new EncodedRows(new byte[0], offsets);
    }
    int[] hashes = hashKeys(keys);
    MemorySegment keyBytes = MemorySegment.ofArray(keys.bytes);
    long[] valueOffsets = new long[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      long slot = getSlot(findSlotIndex(hashes[row], keys, keyBytes, row));
      int length = 0;
      if (slot != 0) {
        valueOffsets[row] = getOffset(slot) + HEADER_BYTES + keys.getLength(row);
        length = getEntrySize(getOffset(slot)) - HEADER_BYTES - keys.getLength(row);
      }
      offsets[row + 1] = Math.addExact(offsets[row], length);
    }
    sizeCheck.accept(offsets[hashes.length]);
    byte[] bytes = new byte[offsets[hashes.length]];
    for (int row = 0; row < hashes.length; row++) {
      int length = offsets[row + 1] - offsets[row];
      MemorySegment.copy(
          entries.segment, JAVA_BYTE, valueOffsets[row], bytes, offsets[row], length);
    }
    return new EncodedRows(bytes, offsets);
  }

  /**
   * Adds or replaces all entries, or returns false and changes none if the memory is refused.
   *
   * @param isReferenced whether {@link #evictEntries} prefers to keep them
   */
  public boolean tryPutValues(EncodedRows keys, EncodedRows values, boolean isReferenced) {
    long maxAddedBytes =
        (long) keys.getByteCount()
            + values.getByteCount()
            + (long) (HEADER_BYTES + ALIGNMENT - 1) * keys.getRowCount();
    if (!tryGrowSlots(entryCount + keys.getRowCount()) || !tryMakeRoom(maxAddedBytes)) {
      return false;
    }
    int[] hashes = hashKeys(keys);
    MemorySegment keyBytes = MemorySegment.ofArray(keys.bytes);
    MemorySegment segment = entries.segment;
    for (int row = 0; row < hashes.length; row++) {
      int slotIndex = findSlotIndex(hashes[row], keys, keyBytes, row);
      long slot = getSlot(slotIndex);
      int keyLength = keys.getLength(row);
      int size = (HEADER_BYTES + keyLength + values.getLength(row) + ALIGNMENT - 1) & -ALIGNMENT;
      long offset = getOffset(slot);
      int oldSize = slot == 0 ? 0 : getEntrySize(offset);
      if (size <= oldSize && oldSize <= 2 * size) {
        size = oldSize;
      } else {
        if (slot != 0) {
          discardEntry(offset);
        }
        offset = usedBytes;
        usedBytes += size;
        entryCount++;
        setSlot(slotIndex, createSlot(hashes[row], offset));
        segment.set(JAVA_INT, offset + Integer.BYTES, hashes[row]);
        copyRow(keys, row, offset + HEADER_BYTES);
      }
      segment.set(JAVA_INT, offset, size | (isReferenced ? REFERENCED : 0));
      copyRow(values, row, offset + HEADER_BYTES + keyLength);
    }
    return true;
  }

  /** Makes room for {@code totalCount} entries like these at once, if the memory is granted. */
  public void presize(EncodedRows keys, EncodedRows values, long totalCount) {
    long entryBytes =
        HEADER_BYTES
            + ALIGNMENT / 2
            + (keys.getByteCount() + (long) values.getByteCount()) / keys.getRowCount();
    var _ =
        totalCount <= entryCount
            || (tryGrowSlots(totalCount) && tryMakeRoom((totalCount - entryCount) * entryBytes));
  }

  public void removeKeys(EncodedRows keys) {
    MemorySegment keyBytes = MemorySegment.ofArray(keys.bytes);
    for (int row = 0; row < keys.getRowCount() && entryCount > 0; row++) {
      int slotIndex = findSlotIndex(hashKey(keys, row), keys, keyBytes, row);
      if (getSlot(slotIndex) != 0) {
        discardEntry(getOffset(getSlot(slotIndex)));
        clearSlot(slotIndex);
      }
    }
  }

  /**
   * Removes a quarter of the entries: the oldest of those that were not referenced since the last
   * eviction, and then the oldest of the others. The table keeps its memory.
   */
  public void evictEntries() {
    long retainedCount = entryCount * RETAINED_PERCENT / 100;
    for (int keptFlags : new int[] {GARBAGE | REFERENCED, GARBAGE}) {
      for (long offset = 0;
          offset < usedBytes && entryCount > retainedCount;
          offset += getEntrySize(offset)) {
        if ((entries.segment.get(JAVA_INT, offset) & keptFlags) == 0) {
          discardEntry(offset);
        }
      }
    }
    compactEntries(/* clearedFlags= */ REFERENCED);
  }

  /** Removes all entries and frees the memory. The table remains usable. */
  @Override
  public void close() {
    slots.close();
    entries.close();
    slots = NativeBuffer.EMPTY;
    entries = NativeBuffer.EMPTY;
    slotMask = -1;
    entryCount = 0;
    usedBytes = 0;
    garbageBytes = 0;
  }

  private static int hashKey(EncodedRows keys, int row) {
    return HASH_FUNCTION.hashBytes(keys.bytes, keys.getOffset(row), keys.getLength(row)).asInt();
  }

  private static int[] hashKeys(EncodedRows keys) {
    int[] hashes = new int[keys.getRowCount()];
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = hashKey(keys, row);
    }
    return hashes;
  }

  /** Returns the index of the key's slot, or of the empty slot that it would take. */
  private int findSlotIndex(int hash, EncodedRows keys, MemorySegment keyBytes, int row) {
    int keyOffset = keys.getOffset(row);
    int keyLength = keys.getLength(row);
    for (int index = hash & slotMask; ; index = (index + 1) & slotMask) {
      long slot = getSlot(index);
      if (slot == 0) {
        return index;
      }
      long offset = getOffset(slot);
      if (getHash(slot) == hash
          && getEntrySize(offset) > HEADER_BYTES + keyLength
          && MemorySegment.mismatch(
                  entries.segment,
                  offset + HEADER_BYTES,
                  offset + HEADER_BYTES + keyLength,
                  keyBytes,
                  keyOffset,
                  keyOffset + (long) keyLength)
              < 0) {
        return index;
      }
    }
  }

  /** Moves later slots back, so that no probe sequence has a hole. */
  private void clearSlot(int slotIndex) {
    int hole = slotIndex;
    for (int index = (hole + 1) & slotMask; getSlot(index) != 0; index = (index + 1) & slotMask) {
      if (((index - getHash(getSlot(index))) & slotMask) >= ((index - hole) & slotMask)) {
        setSlot(hole, getSlot(index));
        hole = index;
      }
    }
    setSlot(hole, 0);
  }

  private void discardEntry(long offset) {
    int size = getEntrySize(offset);
    entries.segment.set(JAVA_INT, offset, size | GARBAGE);
    garbageBytes += size;
    entryCount--;
  }

  private boolean tryGrowSlots(long maxEntryCount) {
    long minSlotCount = maxEntryCount * 100 / MAX_LOAD_PERCENT + 1;
    if (minSlotCount <= slotMask + 1L) {
      return true;
    }
    long slotCount = Long.highestOneBit(2 * minSlotCount - 1);
    NativeBuffer grown =
        slotCount > MAX_SLOT_COUNT
            ? null
            : NativeBuffer.tryAllocate(budget, slotCount * Long.BYTES);
    if (grown == null) {
      return false;
    }
    try (NativeBuffer previous = slots) {
      slots = grown;
      slotMask = (int) slotCount - 1;
      for (long offset = 0; offset < previous.getSize(); offset += Long.BYTES) {
        long slot = previous.segment.get(JAVA_LONG, offset);
        if (slot != 0) {
          insertSlot(slot);
        }
      }
    }
    return true;
  }

  private boolean tryMakeRoom(long addedBytes) {
    if (usedBytes + addedBytes > entries.getSize() && garbageBytes > usedBytes / 4) {
      compactEntries(/* clearedFlags= */ 0);
    }
    long minBytes = usedBytes + addedBytes;
    if (minBytes <= entries.getSize()) {
      return true;
    }
    long byteCount = minBytes + usedBytes / 2;
    NativeBuffer grown =
        byteCount > MAX_ENTRY_BUFFER_BYTES ? null : NativeBuffer.tryAllocate(budget, byteCount);
    if (grown == null) {
      return false;
    }
    try (NativeBuffer previous = entries) {
      MemorySegment.copy(previous.segment, 0, grown.segment, 0, usedBytes);
      entries = grown;
    }
    return true;
  }

  /** Moves the entries over the garbage, in place, and rebuilds the slots. */
  private void compactEntries(int clearedFlags) {
    MemorySegment segment = entries.segment;
    slots.segment.fill((byte) 0);
    long targetOffset = 0;
    for (long offset = 0; offset < usedBytes; ) {
      int header = segment.get(JAVA_INT, offset);
      int size = header & -ALIGNMENT;
      if ((header & GARBAGE) == 0) {
        MemorySegment.copy(segment, offset, segment, targetOffset, size);
        segment.set(JAVA_INT, targetOffset, header & ~clearedFlags);
        insertSlot(createSlot(segment.get(JAVA_INT, targetOffset + Integer.BYTES), targetOffset));
        targetOffset += size;
      }
      offset += size;
    }
    usedBytes = targetOffset;
    garbageBytes = 0;
  }

  private void insertSlot(long slot) {
    int index = getHash(slot) & slotMask;
    while (getSlot(index) != 0) {
      index = (index + 1) & slotMask;
    }
    setSlot(index, slot);
  }

  private void copyRow(EncodedRows rows, int row, long offset) {
    MemorySegment.copy(
        rows.bytes, rows.getOffset(row), entries.segment, JAVA_BYTE, offset, rows.getLength(row));
  }

  private int getEntrySize(long offset) {
    return entries.segment.get(JAVA_INT, offset) & -ALIGNMENT;
  }

  private long getSlot(int index) {
    return slots.segment.getAtIndex(JAVA_LONG, index);
  }

  private void setSlot(int index, long slot) {
    slots.segment.setAtIndex(JAVA_LONG, index, slot);
  }

  private static long createSlot(int hash, long offset) {
    return ((long) hash << Integer.SIZE) | (offset / ALIGNMENT + 1);
  }

  private static int getHash(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static long getOffset(long slot) {
    return ((int) slot - 1L) * ALIGNMENT;
  }
}
