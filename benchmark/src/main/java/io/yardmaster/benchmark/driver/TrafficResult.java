package io.yardmaster.benchmark.driver;

import java.util.LinkedHashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * The requests that were scheduled between two readings of the {@link DriverClock}.
 *
 * @param neighbors the requests that a scenario adds, with one part for each kind
 */
public record TrafficResult(
    long startNanos,
    long endNanos,
    RequestLog loads,
    RequestLog queries,
    RequestLog neighbors,
    Histogram lagMicros) {
  public static final String PANELS = "panels";

  public RequestLog getPanels() {
    return queries.getPart(PANELS);
  }

  /** Returns the logs of the loads, of the queries and of each kind of request, by field name. */
  public Map<String, RequestLog> listLogs() {
    Map<String, RequestLog> logs = new LinkedHashMap<>();
    logs.put("loads", loads);
    logs.put("queries", queries);
    logs.putAll(queries.getParts());
    logs.putAll(neighbors.getParts());
    return logs;
  }

  public double durationSeconds() {
    return (endNanos - startNanos) / 1e9;
  }
}
