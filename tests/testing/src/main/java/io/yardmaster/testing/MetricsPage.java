package io.yardmaster.testing;

import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.time.Duration;
import java.util.Optional;

/** A coordinator's metrics at one instant, in the text format of Prometheus. */
public record MetricsPage(String text) {
  /** Returns nothing if the coordinator does not answer within {@code timeout}. */
  public static Optional<MetricsPage> fetch(CoordinatorClient coordinator, Duration timeout) {
    try {
      return Optional.of(new MetricsPage(coordinator.fetchText("/metrics", timeout)));
    } catch (ClusterException e) {
      return Optional.empty();
    }
  }

  /** Sums all series of the metric {@code name}. */
  public double sumValues(String name) {
    return sumValues(name, "");
  }

  /** Sums the series of the metric {@code name} that have {@code label}, such as {@code a="b"}. */
  public double sumValues(String name, String label) {
    return text.lines()
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .filter(line -> line.contains(label))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }
}
