package io.yardmaster.query.pruning;

import io.yardmaster.engine.type.Values;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.protocol.DataType;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An interval that contains every value of one column in a partition. NULL is the lowest value.
 *
 * @param low inclusive
 * @param high unused if {@code upperEnd} is UNBOUNDED
 */
record ColumnBounds(@Nullable Object low, @Nullable Object high, UpperEnd upperEnd) {
  enum UpperEnd {
    INCLUSIVE,
    EXCLUSIVE,
    UNBOUNDED
  }

  static final ColumnBounds ALL = new ColumnBounds(null, null, UpperEnd.UNBOUNDED);

  /**
   * Returns alternatives, each with the bounds of every partition column. Every row of the
   * partition is within one of them.
   */
  static List<List<ColumnBounds>> fromDefinition(
      PartitionDefinition partition, List<DataType> types) {
    if (partition.getListKeysCount() == 0) {
      return List.of(fromRange(partition.getLowerBound(), partition.getUpperBound(), types));
    }
    return partition.getListKeysList().stream().map(key -> fromRange(key, key, types)).toList();
  }

  /**
   * Keys are ordered lexicographically, so a range fixes the columns in which both keys agree,
   * bounds the next one, and says nothing about the rest.
   */
  private static List<ColumnBounds> fromRange(
      PartitionKey lowerKey, PartitionKey upperKey, List<DataType> types) {
    List<ColumnBounds> bounds = new ArrayList<>(Collections.nCopies(types.size(), ALL));
    for (int index = 0; index < types.size(); index++) {
      DataType type = types.get(index);
      Object low =
          index < lowerKey.getValuesCount()
              ? Values.fromLiteral(lowerKey.getValues(index), type)
              : null;
      if (index >= upperKey.getValuesCount()) {
        bounds.set(index, new ColumnBounds(low, null, UpperEnd.UNBOUNDED));
        break;
      }
      Object high = Values.fromLiteral(upperKey.getValues(index), type);
      boolean isFixed = Values.compare(low, high) == 0;
      boolean includesHigh = isFixed || index < upperKey.getValuesCount() - 1;
      bounds.set(
          index,
          includesHigh
              ? new ColumnBounds(low, high, UpperEnd.INCLUSIVE)
              : createHalfOpen(low, high));
      if (!isFixed) {
        break;
      }
    }
    return bounds;
  }

  /** Closes the interval of a discrete type, so that a one-day partition implies an equality. */
  private static ColumnBounds createHalfOpen(@Nullable Object low, @Nullable Object high) {
    return switch (high) {
      case Long number when number > Long.MIN_VALUE ->
          new ColumnBounds(low, number - 1, UpperEnd.INCLUSIVE);
      case LocalDate date -> new ColumnBounds(low, date.minusDays(1), UpperEnd.INCLUSIVE);
      case LocalDateTime time ->
          new ColumnBounds(low, time.minus(1, ChronoUnit.MICROS), UpperEnd.INCLUSIVE);
      case null, default -> new ColumnBounds(low, high, UpperEnd.EXCLUSIVE);
    };
  }

  boolean mayBeNull() {
    return low == null;
  }

  boolean isAlwaysNull() {
    return upperEnd != UpperEnd.UNBOUNDED && high == null;
  }

  boolean mayBeLess(Object value) {
    return Values.compare(low, value) < 0;
  }

  boolean mayBeGreater(Object value) {
    return upperEnd == UpperEnd.UNBOUNDED || Values.compare(high, value) > 0;
  }

  boolean mayBeEqual(Object value) {
    return Values.compare(low, value) <= 0
        && (mayBeGreater(value)
            || (upperEnd == UpperEnd.INCLUSIVE && Values.compare(high, value) == 0));
  }
}
