package io.yardmaster.engine.operator;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The right input of a join, in memory. Rows with equal keys form a linked list. The rows with NULL
 * in a key that is compared by {@code =}, which match nothing, form one more.
 */
final class JoinTable {
  /** The end of a list. */
  static final int NO_ROW = -1;

  /** A row's link, and the key id that exists while the lists are built. */
  private static final long LINK_BYTES_PER_ROW = 2L * Integer.BYTES;

  private final List<Integer> leftColumns;
  private final KeyTable keys;
  private final Batch rows;
  private final int[] firstRowsByKeyId;
  private final int[] nextRows;
  private int firstNullKeyRow = NO_ROW;

  /** Reads all of {@code right}. */
  JoinTable(Operator right, JoinCondition condition, MemoryReservation memory) {
    leftColumns = condition.getLeftColumns();
    List<Integer> rightColumns = condition.getRightColumns();
    keys = new KeyTable(Types.select(right.getTypes(), rightColumns));
    BatchBuilder builder = new BatchBuilder(right.getTypes());
    IntArrayList keyIds = new IntArrayList();
    for (Batch batch = right.readBatch(); batch != null; batch = right.readBatch()) {
      memory.reserveStrings(batch);
      builder.appendAll(batch);
      keyIds.addElements(keyIds.size(), keys.addKeys(batch.selectColumns(rightColumns)));
      memory.resize(
          builder.getRetainedBytes()
              + keys.getRetainedBytes()
              + LINK_BYTES_PER_ROW * keyIds.size()
              + (long) Integer.BYTES * keys.size());
    }
    rows = builder.build();
    firstRowsByKeyId = new int[keys.size()];
    nextRows = new int[keyIds.size()];
    linkRows(keyIds.elements(), rows.selectColumns(condition.getStrictRightColumns()));
  }

  Batch getRows() {
    return rows;
  }

  /** Returns, for each row of {@code left}, the first right row whose keys all compare TRUE. */
  int[] findFirstRows(Batch left) {
    int[] matches = keys.findKeys(left.selectColumns(leftColumns));
    for (int row = 0; row < matches.length; row++) {
      matches[row] = matches[row] == KeyTable.ABSENT ? NO_ROW : firstRowsByKeyId[matches[row]];
    }
    return matches;
  }

  int getFirstNullKeyRow() {
    return firstNullKeyRow;
  }

  int getNextRow(int row) {
    return nextRows[row];
  }

  private void linkRows(int[] keyIds, Batch strictKeys) {
    Arrays.fill(firstRowsByKeyId, NO_ROW);
    for (int row = nextRows.length - 1; row >= 0; row--) {
      if (strictKeys.hasNull(row)) {
        nextRows[row] = firstNullKeyRow;
        firstNullKeyRow = row;
      } else {
        nextRows[row] = firstRowsByKeyId[keyIds[row]];
        firstRowsByKeyId[keyIds[row]] = row;
      }
    }
  }
}
