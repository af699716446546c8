package io.yardmaster.storagenode.rowset;

/** Where the log holds up to a few thousand adjacent rows of a run. See {@link BlockCodec}. */
public final class Block {
  private final int length;
  private final int rowCount;
  private volatile long address;

  public Block(long address, int length, int rowCount) {
    this.address = address;
    this.length = length;
    this.rowCount = rowCount;
  }

  public long getAddress() {
    return address;
  }

  /**
   * Points to a copy of the same bytes. It is the only mutable part of a rowset, so that reclaiming
   * space disturbs no running merge. The caller holds the store's lock.
   */
  public void setAddress(long address) {
    this.address = address;
  }

  public int getLength() {
    return length;
  }

  public int getRowCount() {
    return rowCount;
  }
}
