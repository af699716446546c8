package io.yardmaster.testing.history;

import java.util.List;

/**
 * A query over the partitions {@code minAge} to {@code maxAge}, both included.
 *
 * @param filterValues the distinct accepted values of the shape's filter dimension
 * @param rangeStart the lowest accepted value of the shape's range dimension
 * @param rangeEnd the exclusive end of that range
 */
public record Query(
    String table,
    QueryShape shape,
    List<Integer> filterValues,
    int minAge,
    int maxAge,
    int rangeStart,
    int rangeEnd) {
  /** Creates a query of a shape without a range dimension. */
  public Query(String table, QueryShape shape, List<Integer> filterValues, int minAge, int maxAge) {
    this(table, shape, filterValues, minAge, maxAge, 0, 1);
  }

  public boolean selectsRow(Row row) {
    int rangeValue = shape.getRange().getValue(row);
    return row.age() >= minAge
        && row.age() <= maxAge
        && rangeValue >= rangeStart
        && rangeValue < rangeEnd
        && filterValues.contains(shape.getFilter().getValue(row));
  }
}
