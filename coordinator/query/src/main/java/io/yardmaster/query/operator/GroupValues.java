package io.yardmaster.query.operator;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.spill.ExternalSorter;
import io.yardmaster.query.spill.Workspace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the values of an aggregate in an external sort, and then is a cursor over them in the
 * order of their groups. Its rows have the group, the value, and any further sort keys.
 */
final class GroupValues {
  static final int VALUE_COLUMN = 1;

  private final ExternalSorter sorter;
  private @Nullable Iterator<Batch> sortedBatches;
  private Batch batch = Batch.of(0);
  private int nextRow;

  /** {@code keys} order the values of a group, and count the group as column 0. */
  GroupValues(
      List<DataType> types, List<PlanNode.Sort.Key> keys, Workspace workspace, long bufferBytes) {
    List<PlanNode.Sort.Key> allKeys = new ArrayList<>(ExternalSorter.createKeys(List.of(0)));
    allKeys.addAll(keys);
    sorter =
        new ExternalSorter(
            workspace, Types.concat(List.of(Types.INT), types), allKeys, bufferBytes);
  }

  static Batch prependGroups(int[] groups, Batch rows) {
    long[] slots = new long[groups.length];
    Arrays.setAll(slots, row -> groups[row]);
    return Batch.of(groups.length, Vector.wrap(Types.INT, slots)).appendColumns(rows);
  }

  /** Skips the rows whose value is NULL. */
  void addRows(int[] groups, Batch rows) {
    Vector values = rows.getColumn(0);
    sorter.addBatch(prependGroups(groups, rows).retainRows(row -> !values.isNull(row)));
  }

  /** Moves to the next value, unless that belongs to a later group than {@code group}. */
  boolean advanceInGroup(int group) {
    if (sortedBatches == null) {
      sortedBatches = sorter.sortRows();
    }
    if (nextRow == batch.getRowCount() && sortedBatches.hasNext()) {
      batch = sortedBatches.next();
      nextRow = 0;
    }
    if (nextRow == batch.getRowCount() || batch.getColumn(0).getLong(nextRow) != group) {
      return false;
    }
    nextRow++;
    return true;
  }

  long getLong(int column) {
    return batch.getColumn(column).getLong(nextRow - 1);
  }

  double getDouble() {
    return batch.getColumn(VALUE_COLUMN).getDouble(nextRow - 1);
  }

  /** Requires that the column after the value is a row count. */
  long getRowCount() {
    return batch.getColumn(VALUE_COLUMN + 1).getLong(nextRow - 1);
  }

  String getString() {
    return batch.getColumn(VALUE_COLUMN).getString(nextRow - 1);
  }
}
