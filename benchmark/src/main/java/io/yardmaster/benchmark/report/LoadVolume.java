package io.yardmaster.benchmark.report;

import com.google.common.collect.Maps;
import io.yardmaster.benchmark.driver.RequestLog;
import io.yardmaster.benchmark.production.data.LoadFormat;
import io.yardmaster.benchmark.production.traffic.LoadSample;
import io.yardmaster.benchmark.production.traffic.Schedule;
import io.yardmaster.benchmark.workload.KeyModel;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The loads of production traffic. Rates count those that became visible during the measured
 * window, and MB are uncompressed.
 *
 * @param offeredMegabytesPerSecond of the loads that were scheduled during the window
 * @param byteShares of those loads' bytes, by property
 * @param existingKeyShare of the rows that they wrote into UNIQUE tables
 */
public record LoadVolume(
    double loadsPerMinute,
    double rowsPerSecond,
    double megabytesPerSecond,
    double offeredMegabytesPerSecond,
    Map<String, Double> byteShares,
    double existingKeyShare) {
  private static final int SLOWEST_FRACTION = 100;

  /**
   * The loads of one category.
   *
   * @param medianMegabytesPerSecond of a load's size over its latency
   * @param slowestPhaseMs the mean of each phase among the slowest 1%
   */
  public record Category(
      int count,
      Percentiles latencyMs,
      double medianMegabytesPerSecond,
      Map<String, PhaseSummary> phaseMs,
      Map<String, Double> slowestPhaseMs) {}

  public static LoadVolume summarizeSamples(List<LoadSample> samples, Schedule schedule) {
    List<LoadSample> visible =
        samples.stream()
            .filter(sample -> schedule.isMeasured(sample.timing().completedNanos()))
            .toList();
    List<LoadSample> offered = selectScheduled(samples, schedule);
    Map<String, Predicate<LoadSample>> properties = new LinkedHashMap<>();
    properties.put("json", sample -> sample.spec().format() != LoadFormat.CSV);
    properties.put("gzip", sample -> sample.spec().isCompressed());
    properties.put("two_phase", LoadSample::isTwoPhase);
    properties.put("unique", sample -> sample.spec().table().kind().keyModel == KeyModel.UNIQUE);
    double offeredBytes = sumValues(offered, LoadSample::byteCount);
    Map<String, Double> byteShares = new LinkedHashMap<>();
    properties.forEach(
        (name, property) ->
            byteShares.put(
                name,
                sumValues(offered.stream().filter(property).toList(), LoadSample::byteCount)
                    / Math.max(1, offeredBytes)));
    List<LoadSample> upserts = offered.stream().filter(properties.get("unique")).toList();
    return new LoadVolume(
        visible.size() * 60 / schedule.getSeconds(),
        sumValues(visible, LoadSample::rowCount) / schedule.getSeconds(),
        sumValues(visible, LoadSample::byteCount) / 1e6 / schedule.getSeconds(),
        offeredBytes / 1e6 / schedule.getSeconds(),
        byteShares,
        sumValues(upserts, LoadSample::existingKeyCount)
            / Math.max(1, sumValues(upserts, LoadSample::rowCount)));
  }

  public static Map<String, Category> summarizeCategories(
      List<LoadSample> samples, Schedule schedule) {
    return selectScheduled(samples, schedule).stream()
        .collect(
            Collectors.groupingBy(
                LoadSample::getCategory,
                TreeMap::new,
                Collectors.collectingAndThen(Collectors.toList(), LoadVolume::summarizeCategory)));
  }

  private static Category summarizeCategory(List<LoadSample> samples) {
    List<LoadSample> slowest =
        samples.stream()
            .filter(sample -> sample.timing().succeeded())
            .sorted(Comparator.comparingDouble(sample -> -sample.timing().latencyMillis()))
            .limit(Math.ceilDiv(samples.size(), SLOWEST_FRACTION))
            .toList();
    double[] rates =
        samples.stream()
            .mapToDouble(sample -> sample.byteCount() / 1e3 / sample.timing().latencyMillis())
            .sorted()
            .toArray();
    return new Category(
        samples.size(),
        Percentiles.ofTimings(samples.stream().map(LoadSample::timing).toList()),
        rates[rates.length / 2],
        summarizePhases(samples),
        Maps.transformValues(summarizePhases(slowest), PhaseSummary::mean));
  }

  /**
   * Adds the phase {@code other}: refused attempts and their backoff, the network and the driver.
   */
  private static Map<String, PhaseSummary> summarizePhases(List<LoadSample> samples) {
    RequestLog log = new RequestLog();
    for (LoadSample sample : samples) {
      if (sample.timing().succeeded()) {
        log.recordPhases(sample.microsByPhase());
        long reportedMicros =
            sample.microsByPhase().values().stream().mapToLong(Long::longValue).sum();
        log.recordPhases(
            Map.of(
                "other",
                Math.max(0, (long) (sample.timing().latencyMillis() * 1000) - reportedMicros)));
      }
    }
    return Maps.transformValues(log.getMicrosByPhase(), PhaseSummary::ofMicros);
  }

  private static List<LoadSample> selectScheduled(List<LoadSample> samples, Schedule schedule) {
    return samples.stream()
        .filter(sample -> schedule.isMeasured(sample.timing().scheduledNanos()))
        .toList();
  }

  private static double sumValues(List<LoadSample> samples, ToDoubleFunction<LoadSample> value) {
    return samples.stream().mapToDouble(value).sum();
  }
}
