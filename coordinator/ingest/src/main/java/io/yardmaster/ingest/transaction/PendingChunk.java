package io.yardmaster.ingest.transaction;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A chunk that has been sent, until a majority of each of its tablets has acknowledged it. */
final class PendingChunk {
  private final List<TabletWrite> tablets;

  /** For each of {@link #tablets}, the number of its items up to and including this chunk's. */
  private final int[] itemCounts;

  private final long byteCount;
  private final long sentNanos;
  private final CompletableFuture<Void> written = new CompletableFuture<>();

  /** The tablets before this index have their majority, so each is counted about once. */
  private int writtenTabletCount;

  PendingChunk(List<TabletWrite> tablets, long byteCount, long sentNanos) {
    this.tablets = tablets;
    this.byteCount = byteCount;
    this.sentNanos = sentNanos;
    itemCounts = tablets.stream().mapToInt(TabletWrite::getItemCount).toArray();
  }

  long getByteCount() {
    return byteCount;
  }

  long getSentNanos() {
    return sentNanos;
  }

  CompletableFuture<Void> getWritten() {
    return written;
  }

  boolean hasMajorities() {
    for (; writtenTabletCount < itemCounts.length; writtenTabletCount++) {
      int itemCount = itemCounts[writtenTabletCount];
      if (!tablets.get(writtenTabletCount).hasMajority(replica -> replica.hasItems(itemCount))) {
        return false;
      }
    }
    return true;
  }

  /** Call it when a replica has failed or a layout has changed. */
  void restartCount() {
    writtenTabletCount = 0;
  }
}
