package io.yardmaster.benchmark.workload;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The sizes of open-loop loads, and how their arrivals are correlated.
 *
 * @param minRowCount a load has up to five times as many rows
 * @param hasLargeLoads whether one load in 1,000 has {@link #LARGE_ROW_COUNT} rows
 * @param shrinks whether loads shrink at high rates, so that the rows per second stay the same
 */
public record LoadShape(
    int minRowCount,
    boolean hasLargeLoads,
    boolean shrinks,
    PartitionCounts partitions,
    Arrivals arrivals) {
  public static final int LARGE_ROW_COUNT = 10_000;
  public static final LoadShape CUSTOMER =
      new LoadShape(20, true, true, new PartitionCounts(3, 1), new Arrivals(20, 1, 1));

  private static final int ROW_COUNT_SPREAD = 5;
  private static final int LOADS_PER_LARGE_LOAD = 1000;
  private static final int MIN_SHRUNK_ROW_COUNT = 12;

  /** Three times the customer's rate. */
  private static final double MAX_FULL_SIZE_LOADS_PER_MINUTE = 12_000;

  /** The partitions that a load touches in a UNIQUE table, and in the others. */
  public record PartitionCounts(int upsert, int other) {}

  /**
   * The correlation of arrivals.
   *
   * @param jobLoadCount half the loads come in jobs of this size, which hit one table in one
   *     instant
   * @param dutyCycle the leading share of each period in which all of its loads arrive
   */
  public record Arrivals(int jobLoadCount, int periodSeconds, double dutyCycle) {
    /** An arrival is a single load or a job, so with jobs of 20, 40 loads make 21 arrivals. */
    public double computeArrivalsPerLoad() {
      return (jobLoadCount + 1) / (2.0 * jobLoadCount);
    }

    public int drawLoadCount(RandomGenerator random) {
      return random.nextInt(jobLoadCount + 1) == 0 ? jobLoadCount : 1;
    }

    /** Maps a time of an even schedule into the leading part of its period. */
    public long compressNanos(long nanos) {
      long phaseNanos = nanos % TimeUnit.SECONDS.toNanos(periodSeconds);
      return nanos - phaseNanos + (long) (phaseNanos * dutyCycle);
    }
  }

  public LoadShape withoutLargeLoads() {
    return new LoadShape(minRowCount, false, shrinks, partitions, arrivals);
  }

  public LoadShape withoutShrinking() {
    return new LoadShape(minRowCount, hasLargeLoads, false, partitions, arrivals);
  }

  public int drawRowCount(RandomGenerator random, double loadsPerMinute) {
    int rowCount =
        random.nextInt(LOADS_PER_LARGE_LOAD) == 0 && hasLargeLoads
            ? LARGE_ROW_COUNT
            : random.nextInt(minRowCount, ROW_COUNT_SPREAD * minRowCount + 1);
    double scale = shrinks ? Math.min(1, MAX_FULL_SIZE_LOADS_PER_MINUTE / loadsPerMinute) : 1;
    return (int) Math.max(Math.min(rowCount, MIN_SHRUNK_ROW_COUNT), Math.round(rowCount * scale));
  }

  double computeMeanRowCount() {
    return minRowCount * (1 + ROW_COUNT_SPREAD) / 2.0
        + (hasLargeLoads ? (double) LARGE_ROW_COUNT / LOADS_PER_LARGE_LOAD : 0);
  }
}
