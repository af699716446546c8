package io.yardmaster.simulator.node;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Published rows and delete predicates.
 *
 * @param txnId 0 for version 1 and for the result of a compaction
 */
record Rowset(long startVersion, long endVersion, long txnId, List<StoredItem> items) {
  static long countRows(List<StoredItem> items) {
    long rowCount = 0;
    for (StoredItem stored : items) {
      rowCount += stored.item().getBatch().getRowCount();
    }
    return rowCount;
  }

  static List<StoredItem> concatenateItems(Collection<Rowset> rowsets) {
    List<StoredItem> items = new ArrayList<>();
    rowsets.forEach(rowset -> items.addAll(rowset.items));
    return items;
  }
}
