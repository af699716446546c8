package io.yardmaster.resultcache.store;

import io.yardmaster.metadata.MetadataImage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Copies entries from other coordinators. Thread-safe, and never blocks. */
interface EntryCopier {
  /**
   * Returns the running copy for each of {@code claims} that a peer has or is building. The outer
   * future never fails, and completes quickly.
   */
  CompletableFuture<Map<CacheEntry.Claim, CompletableFuture<EntryState>>> startCopies(
      List<CacheEntry.Claim> claims, MetadataImage image);
}
