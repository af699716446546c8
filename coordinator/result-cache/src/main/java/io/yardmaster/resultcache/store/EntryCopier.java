package io.yardmaster.resultcache.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.HashCode;
import io.yardmaster.metadata.MetadataImage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Copies entries from other coordinators. Thread-safe, and never blocks. */
interface EntryCopier {
  /** The copier of a cache without peers. */
  EntryCopier NONE =
      new EntryCopier() {
        @Override
        public CompletableFuture<Boolean> announceViews(
            List<HashCode> fingerprints, long tableId, MetadataImage image) {
          return completedFuture(false);
        }

        @Override
        public CompletableFuture<Map<CacheEntry.Claim, CompletableFuture<EntryState>>> startCopies(
            List<CacheEntry.Claim> claims, MetadataImage image) {
          return completedFuture(Map.of());
        }
      };

  /**
   * Tells the peers that a query has these views, and returns whether one of them knew them before.
   * The future never fails, and completes quickly.
   */
  CompletableFuture<Boolean> announceViews(
      List<HashCode> fingerprints, long tableId, MetadataImage image);

  /**
   * Returns the running copy for each of {@code claims} that a peer has or is building. The outer
   * future never fails, and completes quickly.
   */
  CompletableFuture<Map<CacheEntry.Claim, CompletableFuture<EntryState>>> startCopies(
      List<CacheEntry.Claim> claims, MetadataImage image);
}
