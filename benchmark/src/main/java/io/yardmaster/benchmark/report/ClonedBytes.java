package io.yardmaster.benchmark.report;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.MetricsPage;
import java.time.Duration;
import java.util.List;

/** What the clones of the running coordinators have copied since their start, by kind (C2). */
public record ClonedBytes(long missingVersions, long wholeReplica) {
  private static final String METRIC_NAME = "yardmaster_master_cloned_bytes_total";
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  public static ClonedBytes fetch(List<CoordinatorClient> coordinators) {
    List<MetricsPage> pages =
        coordinators.stream()
            .flatMap(coordinator -> MetricsPage.fetch(coordinator, TIMEOUT).stream())
            .toList();
    return new ClonedBytes(sumBytes(pages, "missing_versions"), sumBytes(pages, "whole_replica"));
  }

  private static long sumBytes(List<MetricsPage> pages, String kind) {
    String label = "kind=\"%s\"".formatted(kind);
    return (long) pages.stream().mapToDouble(page -> page.sumValues(METRIC_NAME, label)).sum();
  }
}
