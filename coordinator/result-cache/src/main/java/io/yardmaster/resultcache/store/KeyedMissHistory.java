package io.yardmaster.resultcache.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import io.yardmaster.resultcache.keyed.KeyedView;
import io.yardmaster.resultcache.view.ViewDefinition;
import java.util.List;

/**
 * Counts the consecutive misses of keyed subplans, for EXPLAIN. Only the data can tell that a view
 * has too many groups, or a key too many rows. Thread-safe.
 */
final class KeyedMissHistory {
  private static final int MAX_SUBPLAN_COUNT = 500;

  /** It has the most general outer views, which the runs with all literals share. */
  private record Subplan(KeyedView view, List<HashCode> outerFingerprints) {
    Subplan(KeyedReader.Request request) {
      this(
          request.view(),
          request.candidates().getFirst().getViews().stream()
              .map(ViewDefinition::getFingerprint)
              .toList());
    }
  }

  private final Cache<Subplan, Long> missCounts =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_SUBPLAN_COUNT).build();

  void recordRun(KeyedReader.Request request, boolean isMiss) {
    if (isMiss) {
      missCounts.asMap().merge(new Subplan(request), 1L, Long::sum);
    } else {
      missCounts.invalidate(new Subplan(request));
    }
  }

  long countMisses(KeyedReader.Request request) {
    return missCounts.asMap().getOrDefault(new Subplan(request), 0L);
  }
}
