package io.yardmaster.benchmark.workload;

import java.util.OptionalInt;

/**
 * The traffic's current time.
 *
 * @param age the age of today's partition
 * @param second the second of that day; empty with small data, whose rows have random times
 */
record EventTime(int age, OptionalInt second) {
  static final EventTime SMALL_DATA = new EventTime(0, OptionalInt.empty());

  /** Returns the age of the partition {@code dayCount} days before today, or of the oldest one. */
  int getAgeBefore(int dayCount, Table table) {
    return Math.min(age + dayCount, table.partitionCount() - 1);
  }
}
