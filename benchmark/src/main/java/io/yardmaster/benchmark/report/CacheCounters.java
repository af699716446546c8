package io.yardmaster.benchmark.report;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.MetricsPage;
import java.time.Duration;
import java.util.List;

/** The result cache's counters, summed over the coordinators that answer. */
public record CacheCounters(double hitCount, double missCount) {
  private static final String METRIC_NAME = "yardmaster_query_result_cache_requests_total";
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  public static CacheCounters fetch(List<CoordinatorClient> coordinators) {
    List<MetricsPage> pages =
        coordinators.stream()
            .flatMap(coordinator -> MetricsPage.fetch(coordinator, TIMEOUT).stream())
            .toList();
    return new CacheCounters(countRequests(pages, "hit"), countRequests(pages, "miss"));
  }

  /** Returns 0 if the cache was not used since {@code earlier}. */
  public double computeHitRateSince(CacheCounters earlier) {
    double hits = hitCount - earlier.hitCount;
    double requests = hits + missCount - earlier.missCount;
    return requests > 0 ? hits / requests : 0;
  }

  private static double countRequests(List<MetricsPage> pages, String result) {
    String label = "result=\"%s\"".formatted(result);
    return pages.stream().mapToDouble(page -> page.sumValues(METRIC_NAME, label)).sum();
  }
}
