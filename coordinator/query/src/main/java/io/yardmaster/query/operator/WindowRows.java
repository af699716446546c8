package io.yardmaster.query.operator;

import com.google.common.math.LongMath;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.spill.RowStore;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Whole partitions of a window, sorted by partition and order keys, and a cursor over their
 * <i>blocks</i> of consecutive rows. Rows are identified by their index in the store, and the
 * getters take only rows of the current block. <i>Peers</i> are the rows of a partition with equal
 * order keys. Every start is inclusive, and every end exclusive.
 */
final class WindowRows {
  /** A maximal range of consecutive rows that are equal in some order, counted from 1. */
  private record Run(int start, int end, int number) {}

  private final RowStore store;
  private final List<PlanNode.Sort.Key> orderKeys;
  private final RowOrder partitionOrder;
  private final RowOrder peerOrder;
  private final List<Run> partitions = new ArrayList<>();
  private final List<Run> peers = new ArrayList<>();
  private Batch block = Batch.of(0);
  private int blockStart;

  WindowRows(
      RowStore store, List<PlanNode.Sort.Key> partitionKeys, List<PlanNode.Sort.Key> orderKeys) {
    this.store = store;
    this.orderKeys = orderKeys;
    this.partitionOrder = new RowOrder(partitionKeys);
    this.peerOrder = new RowOrder(orderKeys);
  }

  /** Moves to the next block, or returns false after the last. */
  boolean advanceBlock() {
    int start = blockStart + block.getRowCount();
    if (start == store.getRowCount()) {
      return false;
    }
    RowStore.Page page = store.getPage(start);
    int end = Math.min(page.getEnd(), start + Batch.TARGET_ROW_COUNT);
    blockStart = start;
    block = page.rows().slice(start - page.start(), end - page.start());
    findRuns(start, end);
    return true;
  }

  RowStore getStore() {
    return store;
  }

  Batch getBlock() {
    return block;
  }

  int getBlockStart() {
    return blockStart;
  }

  /** Returns the result of {@code function} for each row of the block, computed in order. */
  int[] mapBlockRows(IntUnaryOperator function) {
    int[] results = new int[block.getRowCount()];
    for (int index = 0; index < results.length; index++) {
      results[index] = function.applyAsInt(blockStart + index);
    }
    return results;
  }

  int getPartitionStart(int row) {
    return partitions.get(row - blockStart).start();
  }

  int getPartitionEnd(int row) {
    return partitions.get(row - blockStart).end();
  }

  int getPeerStart(int row) {
    return peers.get(row - blockStart).start();
  }

  int getPeerEnd(int row) {
    return peers.get(row - blockStart).end();
  }

  int getDenseRank(int row) {
    return peers.get(row - blockStart).number();
  }

  int getFrameStart(int row, Frame frame) {
    return findFrameBound(row, frame.rows(), frame.lowerOffset(), /* isEnd= */ false);
  }

  /** The frame is empty if this is not above its start. */
  int getFrameEnd(int row, Frame frame) {
    return findFrameBound(row, frame.rows(), frame.upperOffset(), /* isEnd= */ true);
  }

  private void findRuns(int start, int end) {
    Run partition = start == 0 ? new Run(0, 0, 0) : partitions.getLast();
    Run peer = start == 0 ? partition : peers.getLast();
    partitions.clear();
    peers.clear();
    for (int row = start; row < end; row++) {
      if (row == partition.end()) {
        partition =
            new Run(
                row, findRunEnd(row, store.getRowCount(), partitionOrder), partition.number() + 1);
      }
      if (row == peer.end()) {
        peer =
            new Run(
                row,
                findRunEnd(row, partition.end(), peerOrder),
                row == partition.start() ? 1 : peer.number() + 1);
      }
      partitions.add(partition);
      peers.add(peer);
    }
  }

  private int findRunEnd(int start, int limit, RowOrder order) {
    for (int row = start + 1; row < limit; row++) {
      RowStore.Page page = store.getPage(row);
      if (order.compareRows(block, start - blockStart, page.rows(), row - page.start()) != 0) {
        return row;
      }
    }
    return limit;
  }

  private int findFrameBound(int row, boolean countsRows, long offset, boolean isEnd) {
    if (countsRows || offset == Frame.UNBOUNDED_PRECEDING || offset == Frame.UNBOUNDED_FOLLOWING) {
      return Math.clamp(
          LongMath.saturatedAdd(isEnd ? row + 1L : row, offset),
          getPartitionStart(row),
          getPartitionEnd(row));
    }
    if (offset == 0 || block.getColumn(orderKeys.getFirst().getColumn()).isNull(row - blockStart)) {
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
    RowStore.Page page = store.getPage(otherRow);
    Vector otherValues = page.rows().getColumn(key.getColumn());
    if (otherValues.isNull(otherRow - page.start())) {
      return key.getNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    long value = block.getColumn(key.getColumn()).getLong(row - blockStart);
    long otherValue = otherValues.getLong(otherRow - page.start());
    return key.getDescending()
        ? LongMath.saturatedSubtract(value, otherValue)
        : LongMath.saturatedSubtract(otherValue, value);
  }
}
