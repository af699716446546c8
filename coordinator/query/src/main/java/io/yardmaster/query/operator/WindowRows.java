package io.yardmaster.query.operator;

import com.google.common.math.LongMath;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The input of a window, sorted by partition and order keys. <i>Peers</i> are the rows of a
 * partition with equal order keys. Every start is inclusive, and every end exclusive.
 */
final class WindowRows {
  /** The maximal runs of consecutive rows that are equal in some order. */
  private static final class Runs {
    final int[] runIndexes;
    final IntList starts = new IntArrayList();

    Runs(Batch rows, RowOrder order) {
      runIndexes = new int[rows.getRowCount()];
      for (int row = 0; row < runIndexes.length; row++) {
        if (row == 0 || order.compareRows(rows, row - 1, rows, row) != 0) {
          starts.add(row);
        }
        runIndexes[row] = starts.size() - 1;
      }
      starts.add(runIndexes.length);
    }

    int getStart(int row) {
      return starts.getInt(runIndexes[row]);
    }

    int getEnd(int row) {
      return starts.getInt(runIndexes[row] + 1);
    }
  }

  private final Batch batch;
  private final List<PlanNode.Sort.Key> orderKeys;
  private final Runs partitions;
  private final Runs peers;

  WindowRows(Batch input, List<Integer> partitionColumns, List<PlanNode.Sort.Key> orderKeys) {
    this.orderKeys = orderKeys;
    List<PlanNode.Sort.Key> partitionKeys =
        partitionColumns.stream()
            .map(column -> PlanNode.Sort.Key.newBuilder().setColumn(column).build())
            .toList();
    RowOrder order =
        new RowOrder(Stream.concat(partitionKeys.stream(), orderKeys.stream()).toList());
    batch = input.selectRows(order.sortRows(input), input.getRowCount());
    partitions = new Runs(batch, new RowOrder(partitionKeys));
    peers = new Runs(batch, order);
  }

  Batch getBatch() {
    return batch;
  }

  int getPartitionStart(int row) {
    return partitions.getStart(row);
  }

  int getPartitionEnd(int row) {
    return partitions.getEnd(row);
  }

  int getPeerStart(int row) {
    return peers.getStart(row);
  }

  int getPeerEnd(int row) {
    return peers.getEnd(row);
  }

  int getDenseRank(int row) {
    return peers.runIndexes[row] - peers.runIndexes[getPartitionStart(row)] + 1;
  }

  int getFrameStart(int row, Frame frame) {
    return findFrameBound(row, frame.rows(), frame.lowerOffset(), /* isEnd= */ false);
  }

  /** The frame is empty if this is not above its start. */
  int getFrameEnd(int row, Frame frame) {
    return findFrameBound(row, frame.rows(), frame.upperOffset(), /* isEnd= */ true);
  }

  private int findFrameBound(int row, boolean countsRows, long offset, boolean isEnd) {
    if (countsRows || offset == Frame.UNBOUNDED_PRECEDING || offset == Frame.UNBOUNDED_FOLLOWING) {
      return Math.clamp(
          LongMath.saturatedAdd(isEnd ? row + 1L : row, offset),
          getPartitionStart(row),
          getPartitionEnd(row));
    }
    if (offset == 0 || batch.getColumn(orderKeys.getFirst().getColumn()).isNull(row)) {
      return isEnd ? getPeerEnd(row) : getPeerStart(row);
    }
    int low = getPartitionStart(row);
    int high = getPartitionEnd(row);
    while (low < high) {
      int middle = (low + high) >>> 1;
      long distance = getKeyDistance(row, middle);
      if (distance < offset || (isEnd && distance == offset)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns how far the key of {@code otherRow} follows that of {@code row}; NULL is infinitely
   * far.
   */
  private long getKeyDistance(int row, int otherRow) {
    PlanNode.Sort.Key key = orderKeys.getFirst();
    Vector values = batch.getColumn(key.getColumn());
    if (values.isNull(otherRow)) {
      return key.getNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return key.getDescending()
        ? LongMath.saturatedSubtract(values.getLong(row), values.getLong(otherRow))
        : LongMath.saturatedSubtract(values.getLong(otherRow), values.getLong(row));
  }
}
