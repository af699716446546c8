package io.yardmaster.resultcache.delta;

import io.yardmaster.protocol.Column;
import java.util.List;

/** What the earlier reads of one partition tell the next. Only the event loop sets columns. */
final class ReadHints {
  private volatile List<Column> columns = List.of();
  private volatile int minPrefixLength;

  /** Returns the columns of all readers so far, so that one read serves them all. */
  List<Column> getColumns() {
    return columns;
  }

  void setColumns(List<Column> newColumns) {
    columns = newColumns;
  }

  /** Returns a number of key columns below which seeks have found too many rows. */
  int getMinPrefixLength() {
    return minPrefixLength;
  }

  void setMinPrefixLength(int length) {
    minPrefixLength = length;
  }
}
