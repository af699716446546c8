package io.yardmaster.benchmark.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.yardmaster.benchmark.driver.RequestLog;
import io.yardmaster.benchmark.driver.RequestLog.Timing;
import io.yardmaster.benchmark.driver.TrafficResult;
import io.yardmaster.testing.history.CheckResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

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
  private final Map<String, Object> fileSections = new LinkedHashMap<>();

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

  /** Adds a section that only {@link #formatFileJson} includes. */
  public void putFileSection(String name, Object value) {
    fileSections.put(name, value);
  }

  /**
   * Adds the figures of the requests, and of the nodes' {@code samples} during them.
   *
   * @param toleratedRowsetCount up to which replicas need not be compacted to count as level
   */
  public void putTraffic(
      TrafficResult traffic,
      List<NodeMonitor.Sample> samples,
      int toleratedRowsetCount,
      Set<String> failedCoordinators) {
    RequestSummary loads = RequestSummary.summarizeLog(traffic.loads(), traffic);
    RequestSummary queries = RequestSummary.summarizeLog(traffic.queries(), traffic);
    RowsetSummary rowsets = RowsetSummary.summarizeSamples(samples, toleratedRowsetCount);
    putSection("seconds", traffic.durationSeconds());
    putSection("load_p99_ms", loads.latencyMs().p99());
    putSection("query_p99_ms", queries.latencyMs().p99());
    putSection(
        "sustained",
        loads.latencyMs().p99() < 1000
            && queries.latencyMs().p99() < 1000
            && rowsets.levelledOff());
    putSection("loads", loads);
    putSection(
        "load_phase_ms",
        Maps.transformValues(traffic.loads().getMicrosByPhase(), PhaseSummary::ofMicros));
    putSection("queries", queries);
    putParts(traffic);
    putFailover(traffic, failedCoordinators);
    putSection("rowsets", rowsets);
    putSection("driver_lag_ms", Percentiles.ofMicros(traffic.lagMicros()));
  }

  /** Removes the section {@code oldName}, and adds one. */
  public void replaceSection(String oldName, String name, Object value) {
    sections.remove(oldName);
    putSection(name, value);
  }

  public void putCheck(CheckResult check) {
    putSection("answers_verified", check.verifiedCount());
    putSection("answers_undecided", check.undecidedCount());
    putSection("violations", check.violations().size());
    if (!check.violations().isEmpty()) {
      putFileSection("violation_details", check.violations());
    }
  }

  /** Adds the number of requests by latency, rounded up to 1 ms, which add up across drivers. */
  public void putLatencyCounts(TrafficResult traffic) {
    putFileSection(
        "latency_counts",
        Maps.transformValues(traffic.listLogs(), log -> countLatencies(log.getTimings())));
  }

  static Map<Double, Long> countLatencies(List<Timing> timings) {
    return timings.stream()
        .collect(
            Collectors.groupingBy(
                timing -> Math.ceil(timing.latencyMillis()), TreeMap::new, Collectors.counting()));
  }

  /** Prints the line, and appends it with its file sections to {@code outputFile}. */
  public void printJson(Optional<Path> outputFile) throws IOException {
    System.out.println(formatJson());
    if (outputFile.isPresent()) {
      Files.writeString(
          outputFile.get(),
          formatFileJson() + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
  }

  public void putFootprints(Map<String, List<CoordinatorMonitor.Sample>> samples) {
    putSection("footprints", Maps.transformValues(samples, FootprintSummary::summarizeSamples));
  }

  private void putParts(TrafficResult traffic) {
    for (RequestLog log : List.of(traffic.queries(), traffic.neighbors())) {
      log.getParts()
          .forEach((name, part) -> putSection(name, RequestSummary.summarizeLog(part, traffic)));
    }
    Map<String, Percentiles> latencyByShape = new TreeMap<>();
    for (RequestLog kind : traffic.queries().getParts().values()) {
      kind.getParts()
          .forEach(
              (shape, log) -> latencyByShape.put(shape, Percentiles.ofTimings(log.getTimings())));
    }
    putSection("query_shape_ms", latencyByShape);
    putSection(
        "worst_5s_panel_p99_ms",
        new LatencyWindows(traffic.getPanels().getTimings(), traffic.startNanos())
            .findWorstP99Millis(LatencyWindows.WINDOW));
  }

  private void putFailover(TrafficResult traffic, Set<String> failedCoordinators) {
    List<Timing> loads = selectSurvivorTimings(traffic.loads().getTimings(), failedCoordinators);
    putSection("longest_stall_ms", Stalls.findLongestStallMillis(loads, traffic.endNanos()));
    if (!failedCoordinators.isEmpty()) {
      putSection("failed_coordinators", new TreeSet<>(failedCoordinators));
      ImmutableMap.of(
              "load", traffic.loads(), "query", traffic.queries(), "panel", traffic.getPanels())
          .forEach(
              (kind, log) -> {
                List<Timing> timings = selectSurvivorTimings(log.getTimings(), failedCoordinators);
                putSection("survivor_" + kind + "_ms", Percentiles.ofTimings(timings));
                putSection(
                    "worst_minute_survivor_" + kind + "_p99_ms",
                    new LatencyWindows(timings, traffic.startNanos())
                        .findWorstP99Millis(Duration.ofMinutes(1)));
              });
    }
  }

  /** Returns all {@code timings} if no coordinator survived, so that an outage is not hidden. */
  static List<Timing> selectSurvivorTimings(List<Timing> timings, Set<String> failedCoordinators) {
    List<Timing> selected =
        timings.stream()
            .filter(timing -> !failedCoordinators.contains(timing.coordinator()))
            .toList();
    return selected.isEmpty() ? timings : selected;
  }

  public String formatJson() {
    return formatSections(sections);
  }

  public String formatFileJson() {
    Map<String, Object> allSections = new LinkedHashMap<>(sections);
    allSections.putAll(fileSections);
    return formatSections(allSections);
  }

  private static String formatSections(Map<String, Object> sections) {
    try {
      return JSON.writeValueAsString(sections);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
