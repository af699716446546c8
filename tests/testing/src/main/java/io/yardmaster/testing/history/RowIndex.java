package io.yardmaster.testing.history;

/** A summary of a table's rows, from which queries are evaluated without reading the rows. */
interface RowIndex {
  /** Adds ({@code sign} 1) or removes (-1) {@code row}. */
  void applyChange(Row row, int sign);
}
