package io.yardmaster.benchmark.report;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import io.yardmaster.benchmark.report.CoordinatorMonitor.Sample;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * What one coordinator used in each eighth of a run. The values are medians, except that the heap
 * is the minimum, because a young collection leaves the old generation's garbage behind.
 */
public record FootprintSummary(
    long restarts,
    List<Long> heapMib,
    List<Long> residentMib,
    List<Long> threads,
    List<Long> openFiles,
    List<Long> journalLogMib,
    List<Long> snapshotMib) {
  private static final int MINIMUM = 0;
  private static final int MEDIAN = 50;

  static FootprintSummary summarizeSamples(List<Sample> samples) {
    return new FootprintSummary(
        IntStream.range(1, samples.size())
            .filter(
                index ->
                    samples.get(index).uptimeSeconds() < samples.get(index - 1).uptimeSeconds())
            .count(),
        computeTrend(samples, Sample::heapMib, MINIMUM),
        computeTrend(samples, Sample::residentMib, MEDIAN),
        computeTrend(samples, Sample::threads, MEDIAN),
        computeTrend(samples, Sample::openFiles, MEDIAN),
        computeTrend(samples, Sample::journalLogMib, MEDIAN),
        computeTrend(samples, Sample::snapshotMib, MEDIAN));
  }

  private static List<Long> computeTrend(
      List<Sample> samples, ToDoubleFunction<Sample> field, int percentile) {
    return Trends.summarizeParts(
        Lists.transform(samples, field::applyAsDouble),
        Math.min(Trends.PART_COUNT, samples.size()),
        part -> Math.round(Quantiles.percentiles().index(percentile).compute(part)));
  }
}
