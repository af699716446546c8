package io.yardmaster.storagenode.store;

import io.yardmaster.storagenode.rowset.RowsetPart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A rowset that is still being written (W3). It is not durable. Guarded by the store's lock. */
public final class OpenRowset {
  /** Identifies an open rowset on a node. */
  public record Key(long txnId, long tabletId) {}

  private final List<RowsetPart> parts = new ArrayList<>();
  private int sequenceCount;
  private long rowCount;
  private long lastWriteNanos;

  /** Adds the contents of the next write item. */
  public void appendItem(List<RowsetPart> itemParts, long itemRowCount) {
    parts.addAll(itemParts);
    sequenceCount++;
    rowCount += itemRowCount;
    lastWriteNanos = System.nanoTime();
  }

  public List<RowsetPart> getParts() {
    return parts;
  }

  public int getSequenceCount() {
    return sequenceCount;
  }

  public long getRowCount() {
    return rowCount;
  }

  boolean isIdleFor(Duration timeout) {
    return System.nanoTime() - lastWriteNanos >= timeout.toNanos();
  }
}
