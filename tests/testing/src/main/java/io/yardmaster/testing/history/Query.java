package io.yardmaster.testing.history;

import java.util.List;
import java.util.Objects;

/**
 * A query over the partitions {@code minAge} to {@code maxAge}, both included.
 *
 * @param filterValues the distinct accepted values of the shape's filter dimension
 */
public record Query(
    String table, QueryShape shape, List<Integer> filterValues, int minAge, int maxAge) {
  public Query {
    Objects.checkIndex(maxAge, shape.getDayLimit());
  }

  public boolean selectsRow(Row row) {
    return row.age() >= minAge
        && row.age() <= maxAge
        && filterValues.contains(shape.getFilter().getValue(row));
  }
}
