package io.yardmaster.benchmark.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.yardmaster.benchmark.driver.TrafficResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The JSON line of a run: sections in the order in which they were added. Not thread-safe. */
public final class Report {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .registerModule(
              new SimpleModule()
                  .addSerializer(double.class, new RoundingSerializer())
                  .addSerializer(Double.class, new RoundingSerializer()));

  private final Map<String, Object> sections = new LinkedHashMap<>();

  /** Writes three decimals, and infinity as the string {@code "Infinity"}. */
  private static final class RoundingSerializer extends JsonSerializer<Double> {
    @Override
    public void serialize(Double value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeNumber(Math.rint(value * 1000) / 1000);
    }
  }

  public void putSection(String name, Object value) {
    sections.put(name, value);
  }

  /** Loads that went first to one of {@code failedCoordinators} do not count for the stall. */
  public void putTraffic(
      TrafficResult traffic, List<NodeMonitor.Sample> samples, Set<String> failedCoordinators) {
    RequestSummary loads = RequestSummary.summarizeLog(traffic.loads(), traffic);
    RequestSummary queries = RequestSummary.summarizeLog(traffic.queries(), traffic);
    RowsetSummary rowsets = RowsetSummary.summarizeSamples(samples);
    putSection("seconds", traffic.durationSeconds());
    putSection("load_p99_ms", loads.latencyMs().p99());
    putSection("query_p99_ms", queries.latencyMs().p99());
    putSection(
        "sustained",
        loads.latencyMs().p99() < 1000
            && queries.latencyMs().p99() < 1000
            && rowsets.levelledOff());
    putSection("loads", loads);
    putSection("queries", queries);
    putSection(
        "longest_stall_ms",
        Stalls.findLongestStallMillis(
            traffic.loads().getTimings().stream()
                .filter(load -> !failedCoordinators.contains(load.coordinator()))
                .toList(),
            traffic.endNanos()));
    putSection("rowsets", rowsets);
    putSection("driver_lag_ms", Percentiles.ofMicros(traffic.lagMicros()));
  }

  public String formatJson() {
    try {
      return JSON.writeValueAsString(sections);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
