package io.yardmaster.resultcache.store;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.hash.HashCode;
import io.yardmaster.metadata.MetadataImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Restores the entries that the previous process has saved, and leaves the rest to {@code peers}.
 */
record RestoringEntryCopier(SavedStates savedStates, EntryCopier peers) implements EntryCopier {
  @Override
  public CompletableFuture<Boolean> announceViews(
      List<HashCode> fingerprints, long tableId, MetadataImage image) {
    return fingerprints.stream().allMatch(savedStates::wasViewSaved)
        ? completedFuture(true)
        : peers.announceViews(fingerprints, tableId, image);
  }

  @Override
  public CompletableFuture<Map<CacheEntry.Claim, CompletableFuture<EntryState>>> startCopies(
      List<CacheEntry.Claim> claims, MetadataImage image) {
    Map<CacheEntry.Claim, CompletableFuture<EntryState>> copies = new HashMap<>();
    List<CacheEntry.Claim> unsaved = new ArrayList<>();
    for (CacheEntry.Claim claim : claims) {
      if (savedStates.canRestoreEntry(claim.getEntry().getKey())) {
        copies.put(claim, restoreOrCopy(claim, image));
      } else {
        unsaved.add(claim);
      }
    }
    if (unsaved.isEmpty()) {
      return completedFuture(copies);
    }
    return peers
        .startCopies(unsaved, image)
        .thenApply(
            peerCopies -> {
              copies.putAll(peerCopies);
              return copies;
            });
  }

  private CompletableFuture<EntryState> restoreOrCopy(CacheEntry.Claim claim, MetadataImage image) {
    return savedStates
        .restoreEntry(claim)
        .exceptionallyCompose(
            failure ->
                peers
                    .startCopies(List.of(claim), image)
                    .thenCompose(copies -> copies.getOrDefault(claim, failedFuture(failure))));
  }
}
