package io.yardmaster.planner.context;

/** What a query's conditions say about the rows of a virtual table, before they are computed. */
public interface RowFilter {
  RowFilter ALL_ROWS = (_, _) -> true;

  /** Returns false if the query needs no row that has {@code value} in that STRING column. */
  boolean mayMatch(String columnName, String value);
}
