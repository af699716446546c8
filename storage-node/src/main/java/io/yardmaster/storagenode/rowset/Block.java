package io.yardmaster.storagenode.rowset;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Where the log holds up to a few thousand adjacent rows of a run. See {@link BlockCodec}. */
public final class Block {
  private static final int MAX_CACHED_KEY_BYTES = 512;

  private final int length;
  private final int rowCount;
  private volatile long address;
  private volatile Vector @Nullable [] lastKey;

  public Block(long address, int length, int rowCount) {
    this.address = address;
    this.length = length;
    this.rowCount = rowCount;
  }

  public long getAddress() {
    return address;
  }

  /**
   * Points to a copy of the same bytes. The rowset stays the same object, so that reclaiming space
   * disturbs no running merge.
   */
  public void setAddress(long address) {
    this.address = address;
  }

  /** Returns the key of the last row, one single-row vector per column, if a seek has cached it. */
  public Vector @Nullable [] getCachedLastKey() {
    return lastKey;
  }

  public void cacheLastKey(Vector[] key) {
    if (Batch.of(1, key).getRetainedBytes() <= MAX_CACHED_KEY_BYTES) {
      lastKey = key;
    }
  }

  public int getLength() {
    return length;
  }

  public int getRowCount() {
    return rowCount;
  }
}
