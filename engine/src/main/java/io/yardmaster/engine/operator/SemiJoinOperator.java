package io.yardmaster.engine.operator;

import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The SEMI, ANTI and MARK joins, which only ask whether a left row has a match. Each round pairs
 * the undecided left rows with their next few candidates, so the residual is evaluated on full
 * batches and a row stops soon after its first match.
 */
public final class SemiJoinOperator implements Operator {
  // In this order, three-valued AND is the minimum and OR the maximum.
  private static final int FALSE = 0;
  private static final int UNKNOWN = 1;
  private static final int TRUE = 2;

  private static final Vector TRUTH_VALUES = Vector.of(Types.BOOLEAN, false, null, true);

  private final Kind kind;
  private final Operator left;
  private final Operator right;
  private final JoinCondition condition;
  private final MemoryReservation memory;
  private final Runnable cancellationCheck;
  private final List<DataType> types;
  private @Nullable JoinTable table;

  /** {@code cancellationCheck} runs once a round, and throws to stop the join. */
  public SemiJoinOperator(
      Kind kind,
      Operator left,
      Operator right,
      JoinCondition condition,
      MemoryReservation memory,
      Runnable cancellationCheck) {
    this.kind = kind;
    this.left = left;
    this.right = right;
    this.condition = condition;
    this.memory = memory;
    this.cancellationCheck = cancellationCheck;
    types =
        kind == Kind.MARK ? Types.concat(left.getTypes(), List.of(Types.BOOLEAN)) : left.getTypes();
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
    Batch batch = left.readBatch();
    if (batch == null) {
      return null;
    }
    int[] marks = new MatchSearch(table, batch).computeMarks();
    if (kind == Kind.MARK) {
      return batch.appendColumns(Batch.of(marks.length, TRUTH_VALUES.select(marks, marks.length)));
    }
    return batch.retainRows(row -> (marks[row] == TRUE) == (kind == Kind.SEMI));
  }

  @Override
  public void close() {
    table = null;
    memory.release();
    left.close();
    right.close();
  }

  /** The search for the matches of one left batch. */
  private final class MatchSearch {
    private final JoinTable rightTable;
    private final Batch batch;
    private final int[] marks;

    MatchSearch(JoinTable rightTable, Batch batch) {
      this.rightTable = rightTable;
      this.batch = batch;
      marks = new int[batch.getRowCount()];
    }

    int[] computeMarks() {
      raiseMarks(
          TRUE, rightTable.findFirstRows(batch), (_, rightRow) -> rightTable.getNextRow(rightRow));
      if (kind == Kind.MARK) {
        // The keys can compare NULL with any right row if the left row has a NULL key, and
        // otherwise only with the right rows that have one.
        Batch keys = batch.selectColumns(condition.getStrictLeftColumns());
        int[] candidates = new int[marks.length];
        Arrays.setAll(
            candidates,
            row -> keys.hasNull(row) ? getRowIfPresent(0) : rightTable.getFirstNullKeyRow());
        raiseMarks(
            UNKNOWN,
            candidates,
            (row, rightRow) ->
                keys.hasNull(row)
                    ? getRowIfPresent(rightRow + 1)
                    : rightTable.getNextRow(rightRow));
      }
      return marks;
    }

    private int getRowIfPresent(int rightRow) {
      return rightRow < rightTable.getRows().getRowCount() ? rightRow : JoinTable.NO_ROW;
    }

    /**
     * Visits each left row's candidates until its mark has reached {@code keyTruth}, the best that
     * the comparison of their keys can give.
     *
     * @param candidates each left row's first candidate
     * @param successor gives the candidate that follows a pair of left and right row
     */
    private void raiseMarks(int keyTruth, int[] candidates, IntBinaryOperator successor) {
      int[] undecidedRows = Batch.createRowRange(0, marks.length);
      int undecidedCount = retainUndecidedRows(undecidedRows, marks.length, keyTruth, candidates);
      int pairsPerRow = 0;
      while (undecidedCount > 0) {
        cancellationCheck.run();
        pairsPerRow =
            Math.clamp(2L * pairsPerRow, 1, Math.max(1, Batch.TARGET_ROW_COUNT / undecidedCount));
        int[] leftRows = new int[undecidedCount * pairsPerRow];
        int[] rightRows = new int[leftRows.length];
        int pairCount = 0;
        for (int index = 0; index < undecidedCount; index++) {
          int row = undecidedRows[index];
          for (int step = 0; step < pairsPerRow && candidates[row] != JoinTable.NO_ROW; step++) {
            leftRows[pairCount] = row;
            rightRows[pairCount++] = candidates[row];
            candidates[row] = successor.applyAsInt(row, candidates[row]);
          }
        }
        testPairs(keyTruth, leftRows, rightRows, pairCount);
        undecidedCount = retainUndecidedRows(undecidedRows, undecidedCount, keyTruth, candidates);
      }
    }

    private int retainUndecidedRows(int[] rows, int count, int keyTruth, int[] candidates) {
      int keptCount = 0;
      for (int index = 0; index < count; index++) {
        int row = rows[index];
        if (marks[row] < keyTruth && candidates[row] != JoinTable.NO_ROW) {
          rows[keptCount++] = row;
        }
      }
      return keptCount;
    }

    private void testPairs(int keyTruth, int[] leftRows, int[] rightRows, int candidateCount) {
      Batch rightBatch = rightTable.getRows();
      int count = 0;
      for (int pair = 0; pair < candidateCount; pair++) {
        if (keyTruth == TRUE
            || !condition.hasUnequalKey(batch, leftRows[pair], rightBatch, rightRows[pair])) {
          leftRows[count] = leftRows[pair];
          rightRows[count++] = rightRows[pair];
        }
      }
      Evaluator residual = condition.residual();
      Vector results =
          residual == null
              ? TRUTH_VALUES.repeat(TRUE, count)
              : residual.evaluate(
                  batch
                      .selectRows(leftRows, count)
                      .appendColumns(rightBatch.selectRows(rightRows, count)));
      for (int pair = 0; pair < count; pair++) {
        int residualTruth =
            results.isNull(pair) ? UNKNOWN : results.getBoolean(pair) ? TRUE : FALSE;
        marks[leftRows[pair]] = Math.max(marks[leftRows[pair]], Math.min(keyTruth, residualTruth));
      }
    }
  }
}
