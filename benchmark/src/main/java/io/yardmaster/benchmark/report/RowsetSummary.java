package io.yardmaster.benchmark.report;

import io.yardmaster.benchmark.report.NodeMonitor.Sample;
import java.util.List;

/**
 * The pressure on compaction.
 *
 * @param compactedShare rowsets compacted per rowset published, in the run's second half
 * @param highestCounts the highest {@code rowset_count} in each eighth of the run
 * @param levelledOff whether the highest count of the last quarter exceeds that of the third by at
 *     most a tenth plus 5, and either {@code compactedShare} is at least 0.95 or that count is
 *     tolerated
 */
public record RowsetSummary(
    double replicaVersionsPerSecond,
    double compactedShare,
    List<Integer> highestCounts,
    boolean levelledOff) {
  static RowsetSummary summarizeSamples(List<Sample> samples, int toleratedRowsetCount) {
    Sample middle = samples.get(samples.size() / 2);
    Sample last = samples.getLast();
    long publishedCount = last.publishedRowsetCount() - middle.publishedRowsetCount();
    double compactedShare =
        publishedCount == 0
            ? 1
            : (double) (last.compactedRowsetCount() - middle.compactedRowsetCount())
                / publishedCount;
    List<Integer> quarters = findHighestCounts(samples, 4);
    return new RowsetSummary(
        (double) last.publishedRowsetCount() / Math.max(1, samples.size() - 2),
        compactedShare,
        findHighestCounts(samples, Trends.PART_COUNT),
        (compactedShare >= 0.95 || quarters.get(3) <= toleratedRowsetCount)
            && quarters.get(3) <= 1.1 * quarters.get(2) + 5);
  }

  private static List<Integer> findHighestCounts(List<Sample> samples, int partCount) {
    return Trends.summarizeParts(
        samples,
        partCount,
        part -> part.stream().mapToInt(Sample::highestRowsetCount).max().orElse(0));
  }
}
