package io.yardmaster.benchmark.workload;

import java.time.LocalTime;
import java.util.Arrays;
import java.util.OptionalInt;

/**
 * Rows that make the recent partitions as large as they are during a day. The counts are totals
 * over all tables.
 *
 * @param recentDayRowCount the rows of each of the six days before today
 * @param startTime the event time at which today's rows end and the traffic starts
 * @param startAge the age of today's partition until midnight; at 0 the event time stops there
 */
public record LargeData(
    long todayRowCount, long recentDayRowCount, LocalTime startTime, int startAge) {
  private static final LocalTime MORNING = LocalTime.of(5, 0);

  /** Leaves an hour in which the traffic's event times advance. */
  private static final LocalTime END_OF_DAY = LocalTime.of(23, 0);

  private static final double RECENT_DAY_SHARE = 0.05;

  public LargeData(long todayRowCount, long recentDayRowCount, LocalTime startTime) {
    this(todayRowCount, recentDayRowCount, startTime, /* startAge= */ 0);
  }

  /** Returns five hours of the customer's traffic at {@code loadsPerMinute}. */
  public static LargeData createForRate(double loadsPerMinute) {
    double newKeyShare =
        Arrays.stream(KeyModel.values())
            .mapToDouble(model -> model.loadShare * (1 - model.updateShare))
            .sum();
    double rowCount =
        loadsPerMinute
            / 60
            * MORNING.toSecondOfDay()
            * LoadShape.CUSTOMER.computeMeanRowCount()
            * newKeyShare;
    return new LargeData((long) rowCount, (long) (RECENT_DAY_SHARE * rowCount), MORNING);
  }

  /** Returns a whole day of the hottest table, which gains 3 million events an hour. */
  public static LargeData createForEndOfDay(KeyModel keyModel) {
    long rowCount = keyModel == KeyModel.DUPLICATE ? 72_000_000 : 24_000_000;
    return new LargeData(
        rowCount, (long) (RECENT_DAY_SHARE * rowCount * MORNING.getHour() / 24), END_OF_DAY);
  }

  /** Scales all partitions so that today's hold {@code rowCount} rows. */
  public LargeData scaleTo(long rowCount) {
    return new LargeData(
        rowCount, recentDayRowCount * rowCount / todayRowCount, startTime, startAge);
  }

  /** Makes the traffic move to the next day's partitions {@code seconds} after the preload. */
  public LargeData withMidnightAfter(int seconds) {
    return new LargeData(
        todayRowCount,
        recentDayRowCount,
        LocalTime.MIDNIGHT.minusSeconds(seconds),
        /* startAge= */ 1);
  }

  EventTime getEventTime(int elapsedSeconds) {
    int second =
        Math.min(
            startTime.toSecondOfDay() + elapsedSeconds,
            (startAge + 1) * Freight.SECONDS_PER_DAY - 1);
    return new EventTime(
        startAge - second / Freight.SECONDS_PER_DAY,
        OptionalInt.of(second % Freight.SECONDS_PER_DAY));
  }
}
