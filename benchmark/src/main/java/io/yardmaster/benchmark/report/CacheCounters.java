package io.yardmaster.benchmark.report;

import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The result cache's counters, summed over the coordinators that answer. */
public record CacheCounters(double hitCount, double missCount) {
  private static final Pattern METRIC =
      Pattern.compile(
          "^yardmaster_query_result_cache_requests_total\\{.*result=\"(hit|miss)\".*} (\\S+)$",
          Pattern.MULTILINE);

  public static CacheCounters fetch(List<CoordinatorClient> coordinators) {
    Map<String, Double> counts =
        coordinators.stream()
            .flatMap(coordinator -> METRIC.matcher(fetchMetrics(coordinator)).results())
            .collect(
                Collectors.toMap(
                    match -> match.group(1),
                    match -> Double.parseDouble(match.group(2)),
                    Double::sum));
    return new CacheCounters(counts.getOrDefault("hit", 0.0), counts.getOrDefault("miss", 0.0));
  }

  /** Returns 0 if the cache was not used since {@code earlier}. */
  public double computeHitRateSince(CacheCounters earlier) {
    double hits = hitCount - earlier.hitCount;
    double requests = hits + missCount - earlier.missCount;
    return requests > 0 ? hits / requests : 0;
  }

  private static String fetchMetrics(CoordinatorClient coordinator) {
    try {
      return coordinator.fetchText("/metrics", Duration.ofSeconds(3));
    } catch (ClusterException e) {
      return "";
    }
  }
}
