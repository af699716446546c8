package io.yardmaster.resultcache.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Bounds the builds of views for which no query has run yet on this coordinator. Such a view only
 * seems to recur if its one query is hedged or is retried after a refusal, so without a bound an
 * overload by ad hoc queries makes each of them build a view. Thread-safe. See
 * journal/query-floods.md.
 */
final class SpeculationLimiter {
  /** For each plan shape, the speculative builds whose entries have not had a hit. */
  private static final int MAX_UNUSED_BUILD_COUNT = 2;

  private static final Duration UNUSED_BUILD_RETENTION = Duration.ofMinutes(10);
  private static final int MAX_VIEW_COUNT = 50_000;
  private static final int MAX_SHAPE_COUNT = 10_000;

  private record ShapeView(long shape, HashCode fingerprint) {}

  private record Build(EntryStatistics statistics, long startNanos) {}

  private final Cache<ShapeView, Boolean> scannedViews =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_VIEW_COUNT).build();
  private final Cache<Long, List<Build>> unusedBuildsByShape =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_SHAPE_COUNT).build();

  private final SavedStates savedStates;

  SpeculationLimiter(SavedStates savedStates) {
    this.savedStates = savedStates;
  }

  /** Records that a query which missed these views has been admitted to scan. */
  void recordScan(long shape, Collection<HashCode> fingerprints) {
    fingerprints.forEach(fingerprint -> scannedViews.put(new ShapeView(shape, fingerprint), true));
  }

  /** An entry on disk has recurred before the restart, and its restore needs no scan. */
  boolean isSpeculative(long shape, CacheEntry entry) {
    return !entry.getStatistics().hasHit()
        && !savedStates.canRestoreEntry(entry.getKey())
        && scannedViews.getIfPresent(new ShapeView(shape, entry.getKey().fingerprint())) == null;
  }

  /** Returns whether one query may start speculative builds, for which {@code entry} stands. */
  boolean tryAcquire(long shape, CacheEntry entry, long nowNanos) {
    List<Build> builds = unusedBuildsByShape.get(shape, _ -> new ArrayList<>());
    synchronized (builds) {
      builds.removeIf(
          build ->
              build.statistics().hasHit()
                  || nowNanos - build.startNanos() > UNUSED_BUILD_RETENTION.toNanos());
      return builds.size() < MAX_UNUSED_BUILD_COUNT
          && builds.add(new Build(entry.getStatistics(), nowNanos));
    }
  }
}
