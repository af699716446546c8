package io.yardmaster.engine.operator;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/** The order that a list of sort keys defines. */
public final class RowOrder {
  private final PlanNode.Sort.Key[] keys;

  public RowOrder(List<PlanNode.Sort.Key> keys) {
    this.keys = keys.toArray(PlanNode.Sort.Key[]::new);
  }

  public int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
    for (PlanNode.Sort.Key key : keys) {
      Vector leftColumn = left.getColumn(key.getColumn());
      Vector rightColumn = right.getColumn(key.getColumn());
      boolean leftIsNull = leftColumn.isNull(leftRow);
      if (leftIsNull != rightColumn.isNull(rightRow)) {
        return leftIsNull == key.getNullsFirst() ? -1 : 1;
      }
      int comparison = leftIsNull ? 0 : leftColumn.compareValues(leftRow, rightColumn, rightRow);
      if (comparison != 0) {
        return key.getDescending() ? -comparison : comparison;
      }
    }
    return 0;
  }

  /** Returns the indexes of the rows of {@code batch} in this order. Ties keep their order. */
  public int[] sortRows(Batch batch) {
    int[] rows = Batch.createRowRange(0, batch.getRowCount());
    IntArrays.mergeSort(rows, (left, right) -> compareRows(batch, left, batch, right));
    return rows;
  }
}
