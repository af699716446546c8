package io.yardmaster.ingest.transaction;

/** Counts the bytes of a transaction's items that at least one replica still needs. */
final class RetainedItems {
  /** The reference count of one item, whose rows all replicas of its tablet share. */
  final class Reference {
    private final int itemBytes;
    private int replicaCount;

    Reference(int itemBytes) {
      this.itemBytes = itemBytes;
    }

    void retain() {
      if (replicaCount++ == 0) {
        byteCount += itemBytes;
      }
    }

    void release() {
      if (--replicaCount == 0) {
        byteCount -= itemBytes;
      }
    }
  }

  private long byteCount;

  long getByteCount() {
    return byteCount;
  }
}
