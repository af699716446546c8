package io.yardmaster.resultcache.view;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.protocol.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether evaluating a pulled-up filter on a view is cheaper than a scan. The unit is one
 * value or row that the coordinator visits for the filter alone. Counts, unlike times, do not
 * change in an overload. See journal/query-floods.md.
 */
public final class FilterCost {
  /** A query may visit this many values, whatever its scan would cost. */
  public static final long ALLOWED_VISIT_COUNT = 100_000;

  /** A visit costs about as much as scanning three rows, and coordinators are fewer than nodes. */
  private static final int MIN_SCANNED_ROWS_PER_VISIT = 8;

  /**
   * The keys of a view that decide how many of its values a reader evaluates one by one.
   *
   * @param equalityKeys select a part of the view
   * @param operandKeys are evaluated for each of their values in that part
   */
  record Keys(List<Integer> equalityKeys, List<Integer> operandKeys) {}

  /** Counts the visits for a view while it is built. Not thread-safe. */
  static final class Counter {
    private final List<Integer> equalityKeys;
    private final List<Integer> allKeys;
    private final KeyTable parts;

    /** Null once the parts are so many that the average one is cheap. */
    private @Nullable KeyTable values;

    Counter(Keys keys, List<DataType> types) {
      equalityKeys = keys.equalityKeys();
      allKeys = ImmutableList.copyOf(Iterables.concat(equalityKeys, keys.operandKeys()));
      parts = new KeyTable(Types.select(types, equalityKeys));
      values = new KeyTable(Types.select(types, allKeys));
    }

    void addBatch(Batch rows) {
      if (values == null) {
        return;
      }
      var _ = values.addKeys(rows.selectColumns(allKeys));
      if (!equalityKeys.isEmpty()) {
        var _ = parts.addKeys(rows.selectColumns(equalityKeys));
      }
      if (parts.size() >= MIN_SCANNED_ROWS_PER_VISIT) {
        values = null;
      }
    }

    /** Returns whether the rows so far make the view useless for {@code scannedRowCount} rows. */
    boolean isTooCostly(long scannedRowCount) {
      long visitCount = values == null ? 0 : values.size() / Math.max(1, parts.size());
      return visitCount > ALLOWED_VISIT_COUNT && exceedsScan(visitCount, scannedRowCount);
    }

    long getRetainedBytes() {
      return parts.getRetainedBytes() + (values == null ? 0 : values.getRetainedBytes());
    }
  }

  private FilterCost() {}

  public static boolean exceedsScan(long visitCount, long scannedRowCount) {
    return visitCount > scannedRowCount / MIN_SCANNED_ROWS_PER_VISIT;
  }
}
