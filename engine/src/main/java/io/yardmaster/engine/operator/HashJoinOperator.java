package io.yardmaster.engine.operator;

import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The INNER, LEFT, RIGHT and FULL joins, which return pairs of rows. */
public final class HashJoinOperator implements Operator {
  private final Operator left;
  private final Operator right;
  private final JoinCondition condition;
  private final MemoryReservation memory;
  private final List<DataType> types;
  private final boolean keepsUnmatchedLeftRows;
  private final boolean keepsUnmatchedRightRows;
  private final BitSet matchedLeftRows = new BitSet();
  private final BitSet matchedRightRows = new BitSet();

  private @Nullable JoinTable table;
  private @Nullable Batch leftBatch;
  private boolean leftEnded;

  /** For each row of {@link #leftBatch}, the next right row to pair it with. */
  private int[] nextRightRows = {};

  private int nextLeftRow;
  private int nextUnmatchedRightRow;

  public HashJoinOperator(
      Kind kind, Operator left, Operator right, JoinCondition condition, MemoryReservation memory) {
    this.left = left;
    this.right = right;
    this.condition = condition;
    this.memory = memory;
    types = Types.concat(left.getTypes(), right.getTypes());
    keepsUnmatchedLeftRows = kind == Kind.LEFT || kind == Kind.FULL;
    keepsUnmatchedRightRows = kind == Kind.RIGHT || kind == Kind.FULL;
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (table == null) {
      table = new JoinTable(right, condition, memory);
    }
    while (!leftEnded) {
      if (leftBatch == null) {
        startLeftBatch(table);
      } else if (nextLeftRow < leftBatch.getRowCount()) {
        return joinNextPairs(table, leftBatch);
      } else {
        Batch finished = leftBatch;
        leftBatch = null;
        if (keepsUnmatchedLeftRows) {
          Batch unmatched = finished.retainRows(row -> !matchedLeftRows.get(row));
          return unmatched.appendColumns(createNulls(right.getTypes(), unmatched.getRowCount()));
        }
      }
    }
    return keepsUnmatchedRightRows ? readUnmatchedRightRows(table.getRows()) : null;
  }

  @Override
  public void close() {
    table = null;
    memory.release();
    left.close();
    right.close();
  }

  private void startLeftBatch(JoinTable rightTable) {
    leftBatch = left.readBatch();
    if (leftBatch == null) {
      leftEnded = true;
      return;
    }
    nextRightRows = rightTable.findFirstRows(leftBatch);
    nextLeftRow = 0;
    matchedLeftRows.clear();
  }

  private Batch joinNextPairs(JoinTable rightTable, Batch batch) {
    int capacity =
        (int)
            Math.min(
                Batch.TARGET_ROW_COUNT,
                (long) batch.getRowCount() * rightTable.getRows().getRowCount());
    int[] leftRows = new int[capacity];
    int[] rightRows = new int[capacity];
    int count = 0;
    while (nextLeftRow < nextRightRows.length) {
      int rightRow = nextRightRows[nextLeftRow];
      if (rightRow == JoinTable.NO_ROW) {
        nextLeftRow++;
      } else if (count < capacity) {
        leftRows[count] = nextLeftRow;
        rightRows[count++] = rightRow;
        nextRightRows[nextLeftRow] = rightTable.getNextRow(rightRow);
      } else {
        break;
      }
    }
    Batch pairs =
        batch
            .selectRows(leftRows, count)
            .appendColumns(rightTable.getRows().selectRows(rightRows, count));
    return retainMatches(pairs, leftRows, rightRows);
  }

  private Batch retainMatches(Batch pairs, int[] leftRows, int[] rightRows) {
    Evaluator residual = condition.residual();
    Vector matches = residual == null ? null : residual.evaluate(pairs);
    if (keepsUnmatchedLeftRows || keepsUnmatchedRightRows) {
      for (int pair = 0; pair < pairs.getRowCount(); pair++) {
        if (matches == null || matches.getBoolean(pair)) {
          matchedLeftRows.set(leftRows[pair]);
          matchedRightRows.set(rightRows[pair]);
        }
      }
    }
    return matches == null ? pairs : pairs.retainRows(matches::getBoolean);
  }

  private @Nullable Batch readUnmatchedRightRows(Batch rightRows) {
    int fromRow = nextUnmatchedRightRow;
    if (fromRow == rightRows.getRowCount()) {
      return null;
    }
    nextUnmatchedRightRow += Math.min(Batch.TARGET_ROW_COUNT, rightRows.getRowCount() - fromRow);
    Batch unmatched =
        rightRows
            .slice(fromRow, nextUnmatchedRightRow)
            .retainRows(row -> !matchedRightRows.get(fromRow + row));
    return createNulls(left.getTypes(), unmatched.getRowCount()).appendColumns(unmatched);
  }

  private static Batch createNulls(List<DataType> columnTypes, int rowCount) {
    return Batch.createLazy(
        rowCount,
        columnTypes.size(),
        index -> Vector.of(columnTypes.get(index), (Object) null).repeat(0, rowCount));
  }
}
