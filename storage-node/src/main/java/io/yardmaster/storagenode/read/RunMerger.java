package io.yardmaster.storagenode.read;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rowset.Keys;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges runs by key with a tournament tree, and passes the rows to a {@link RowFolder}. */
final class RunMerger implements BatchReader {
  /** An output batch ends after this much input, which bounds its size and the time of a call. */
  private static final long MAX_INPUT_BYTES_PER_BATCH = 1 << 20;

  /** Reached only by many runs of very large rows, since a cursor holds at least one row. */
  private static final long MAX_RETAINED_BYTES = Runtime.getRuntime().maxMemory() / 3;

  private final Projection projection;
  private final RowFolder folder;
  private final RunCursor[] cursors;

  /** Node {@code i} has the children {@code 2i} and {@code 2i + 1}; the cursors are the leaves. */
  private final RunCursor[] losers;

  private final int keyColumnCount;
  private final int batchCapacity;
  private @Nullable RunCursor winner;
  private long inputBytes;

  /** {@code readers} is not empty, and is in the order of application. */
  RunMerger(
      List<RunReader> readers, Projection projection, RowFolder folder, long expectedRowCount) {
    this.projection = projection;
    this.folder = folder;
    keyColumnCount = projection.getSchema().keyColumnCount();
    batchCapacity = Math.clamp(expectedRowCount, 1, Batch.TARGET_ROW_COUNT);
    cursors = new RunCursor[readers.size()];
    losers = new RunCursor[readers.size()];
    Arrays.setAll(
        cursors,
        index ->
            new RunCursor(readers.get(index), index, projection.getSchema(), this::addInputBytes));
  }

  @Override
  public @Nullable Batch readBatch() {
    RunCursor cursor = winner == null ? buildTree(1) : winner;
    winner = cursor;
    if (cursor.exhausted) {
      return null;
    }
    checkMemory(getRetainedBytes());
    inputBytes = 0;
    BatchBuilder output = new BatchBuilder(projection.getOutputColumns().getTypes(), batchCapacity);
    boolean foldsKeys = folder.foldsKeys();
    while (!cursor.exhausted
        && output.getRowCount() < Batch.TARGET_ROW_COUNT
        && inputBytes < MAX_INPUT_BYTES_PER_BATCH) {
      Vector[] keys = cursor.columns;
      int keyRow = cursor.row;
      long firstKeyWord = cursor.firstKeyWord;
      long secondKeyWord = cursor.secondKeyWord;
      folder.startRow(cursor);
      cursor = advanceWinner(cursor);
      while (foldsKeys
          && cursor.firstKeyWord == firstKeyWord
          && cursor.secondKeyWord == secondKeyWord
          && !cursor.exhausted
          && Keys.compareKeys(keys, keyRow, cursor.columns, cursor.row, keyColumnCount) == 0) {
        folder.foldRow(cursor);
        cursor = advanceWinner(cursor);
      }
      folder.finishRow(output);
    }
    winner = cursor;
    return output.build();
  }

  @Override
  public long getRetainedBytes() {
    long retainedBytes = 0;
    for (RunCursor cursor : cursors) {
      retainedBytes += cursor.getRetainedBytes();
    }
    return retainedBytes;
  }

  /** Returns the winner of the subtree at {@code node}. */
  private RunCursor buildTree(int node) {
    if (node >= cursors.length) {
      RunCursor cursor = cursors[node - cursors.length];
      cursor.advance();
      return cursor;
    }
    RunCursor left = buildTree(2 * node);
    RunCursor right = buildTree(2 * node + 1);
    boolean leftWins = left.precedes(right);
    losers[node] = leftWins ? right : left;
    return leftWins ? left : right;
  }

  private RunCursor advanceWinner(RunCursor previousWinner) {
    RunCursor candidate = previousWinner;
    candidate.advance();
    for (int node = (candidate.runIndex + losers.length) >> 1; node > 0; node >>= 1) {
      RunCursor opponent = losers[node];
      if (opponent.precedes(candidate)) {
        losers[node] = candidate;
        candidate = opponent;
      }
    }
    return candidate;
  }

  private void addInputBytes(long byteCount) {
    inputBytes += byteCount;
    checkMemory(inputBytes);
  }

  private void checkMemory(long byteCount) {
    if (byteCount > MAX_RETAINED_BYTES) {
      throw new EngineException(
          Status.MEMORY_LIMIT,
          "Merging %d sorted runs needs more than %d bytes"
              .formatted(cursors.length, MAX_RETAINED_BYTES));
    }
  }
}
