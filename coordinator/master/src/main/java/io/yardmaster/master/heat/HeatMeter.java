package io.yardmaster.master.heat;

import io.yardmaster.master.compaction.NodeCapacities;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Table;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Turns {@link TrafficSample}s into moving averages. Its time and memory follow the partitions that
 * have traffic. Used by one thread at a time.
 */
public final class HeatMeter {
  private static final double TIME_CONSTANT_SECONDS = 20;

  /** A table that is hot only by day keeps most of its peak through the night. */
  private static final double PEAK_TIME_CONSTANT_SECONDS = (double) Duration.ofDays(2).toSeconds();

  /** A peak counts once its partition has had about 20 s of traffic, so a burst leaves none. */
  private static final double MIN_PEAK_SECONDS = 0.6 * TIME_CONSTANT_SECONDS;

  /** Traffic counts from the third recent sample that has any, so one large load moves nothing. */
  private static final double MIN_ACTIVE_SAMPLE_COUNT = 2.2;

  /** An average is removed about a minute after its partition's last traffic. */
  private static final double IDLE_SAMPLE_COUNT = 0.05;

  /** A table whose replicas stay below this load is placed as one without traffic. */
  private static final double MIN_PEAK_LOAD = 0.005;

  /** Exponentially decayed sums. {@code seconds} counts from the partition's first traffic. */
  private static final class MovingAverage {
    Traffic total = Traffic.NONE;
    double seconds;
    double activeSampleCount;
    double undecayedSeconds;
  }

  private final Long2ObjectMap<MovingAverage> averagesByPartitionId =
      new Long2ObjectOpenHashMap<>();
  private final RetainedHistories histories;
  private Map<Long, Traffic> peaksByTableId = Map.of();
  private long writtenRowCount;
  private long nanoTime;

  public HeatMeter(long nanoTime) {
    this.nanoTime = nanoTime;
    histories = new RetainedHistories(nanoTime);
  }

  /** Adds the traffic since the previous call. {@code image} shows the writes of {@code sample}. */
  public HeatMap addSample(
      TrafficSample sample, MetadataImage image, NodeCapacities capacities, long newNanoTime) {
    double elapsedSeconds = (newNanoTime - nanoTime) / 1e9;
    nanoTime = newNanoTime;
    double decay = Math.exp(-elapsedSeconds / TIME_CONSTANT_SECONDS);
    for (MovingAverage average : averagesByPartitionId.values()) {
      average.total = average.total.times(decay);
      average.seconds *= decay;
      average.activeSampleCount *= decay;
    }
    sample.listPartitionIds().forEach((long id) -> addTraffic(sample, image, id));
    averagesByPartitionId
        .long2ObjectEntrySet()
        .removeIf(
            entry ->
                entry.getValue().activeSampleCount < IDLE_SAMPLE_COUNT
                    || !image.partitions().containsKey(entry.getLongKey()));
    Map<Long, Traffic> rates = new Long2ObjectOpenHashMap<>();
    Map<Long, Double> activeSeconds = new Long2DoubleOpenHashMap();
    Map<Long, Traffic> peaks = decayPeaks(elapsedSeconds);
    averagesByPartitionId.forEach(
        (Long id, MovingAverage average) -> {
          average.seconds += elapsedSeconds;
          average.undecayedSeconds += elapsedSeconds;
          if (average.activeSampleCount >= MIN_ACTIVE_SAMPLE_COUNT) {
            Traffic rate = average.total.times(1 / average.seconds);
            rates.put(id, rate);
            activeSeconds.put(id, average.undecayedSeconds);
            if (average.seconds >= MIN_PEAK_SECONDS && rate.versions() > 0) {
              peaks.merge(image.getPartition(id).tableId(), rate, Traffic::max);
            }
          }
        });
    peaks.entrySet().removeIf(peak -> !isSignificant(image, peak.getKey(), peak.getValue()));
    peaksByTableId = peaks;
    return new HeatMap(
        rates,
        activeSeconds,
        peaks,
        listUpcomingPartitionIds(image, rates),
        histories.listLongHistoryPartitionIds(nanoTime),
        capacities,
        writtenRowCount);
  }

  private void addTraffic(TrafficSample sample, MetadataImage image, long partitionId) {
    Partition partition = image.partitions().get(partitionId);
    if (partition == null) {
      return;
    }
    long rowCount = sample.writtenRowCounts.get(partitionId);
    writtenRowCount += rowCount * partition.layout().getReplicationFactor();
    if (PrecommitRedoLogs.isRedoLog(partition) || CommitLogs.isCommitLog(partition)) {
      return;
    }
    double versionCount =
        (double) sample.rowsetCounts.get(partitionId) / partition.layout().getBucketCount();
    if (versionCount > 0) {
      histories.recordVersions(image, partition, versionCount, nanoTime);
    }
    MovingAverage average =
        averagesByPartitionId.computeIfAbsent(partitionId, (long _) -> new MovingAverage());
    average.activeSampleCount++;
    average.total =
        average.total.plus(
            new Traffic(
                versionCount,
                RowSizes.estimateBytes(image, partition, (double) rowCount),
                (double) sample.scannedRowCounts.get(partitionId)));
  }

  private Map<Long, Traffic> decayPeaks(double elapsedSeconds) {
    double decay = Math.exp(-elapsedSeconds / PEAK_TIME_CONSTANT_SECONDS);
    Map<Long, Traffic> peaks = new Long2ObjectOpenHashMap<>();
    peaksByTableId.forEach((tableId, peak) -> peaks.put(tableId, peak.times(decay)));
    return peaks;
  }

  private static boolean isSignificant(MetadataImage image, long tableId, Traffic peak) {
    return image
        .catalog()
        .findTable(tableId)
        .map(Table::definition)
        .filter(
            table ->
                peak.getReplicaLoad(
                        Math.max(1, table.getDistribution().getBucketCount()),
                        table.getReplicationFactor(),
                        HeatMap.DEFAULT_ROWSET_CAPACITY)
                    >= MIN_PEAK_LOAD)
        .isPresent();
  }

  /** Lists the empty range partitions that directly follow one with recent writes. */
  private LongSet listUpcomingPartitionIds(MetadataImage image, Map<Long, Traffic> rates) {
    LongSet upcomingIds = new LongOpenHashSet();
    for (long tableId : peaksByTableId.keySet()) {
      List<PartitionIndex.Entry> entries =
          image.catalog().getTable(tableId).partitions().getEntries();
      int index = entries.size() - 1;
      while (index >= 0 && image.getPartition(entries.get(index).id()).isEmpty()) {
        index--;
      }
      if (index >= 0
          && index < entries.size() - 1
          && entries.get(index).definition().hasUpperBound()
          && rates.getOrDefault(entries.get(index).id(), Traffic.NONE).versions() > 0) {
        upcomingIds.add(entries.get(index + 1).id());
      }
    }
    return upcomingIds;
  }
}
