package io.yardmaster.storagenode.read;

import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.storagenode.rowset.BinarySearch;
import io.yardmaster.storagenode.rowset.Block;
import io.yardmaster.storagenode.rowset.BlockCodec;
import io.yardmaster.storagenode.rowset.Run;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one run that lie in a key range and that no later predicate deletes. Columns
 * that the run lacks read their defaults.
 *
 * <p>It seeks by a binary search over the last keys of the blocks, which it reads on first use. So
 * no index is stored, and only runs that are sought in have one in memory.
 */
final class RunReader implements BatchReader {
  /** Bounds a batch's copies of long default values, which the size of a block does not reflect. */
  private static final int MAX_DEFAULT_BYTES = 256 << 10;

  private final ContentsReader owner;
  private final Run run;
  private final Projection projection;
  private final int[] storedIndexes;
  private final KeyRange range;
  private final List<Evaluator> deletePredicates;
  private final int batchesPerBlock;

  /** Negative until the first read has sought the start of the range. */
  private int blockIndex = -1;

  private int nextRow;

  /** With {@code batchesPerBlock} above 1, each block is read repeatedly and in less memory. */
  RunReader(
      ContentsReader owner,
      Run run,
      Projection projection,
      KeyRange range,
      List<Evaluator> deletePredicates,
      int batchesPerBlock) {
    this.owner = owner;
    this.run = run;
    this.projection = projection;
    this.range = range;
    this.deletePredicates = deletePredicates;
    this.batchesPerBlock = batchesPerBlock;
    storedIndexes = projection.getStoredIndexes(run.layout());
  }

  Run getRun() {
    return run;
  }

  /** Returns true if it is already known that no batch follows. */
  boolean isFinished() {
    return blockIndex >= run.blocks().size();
  }

  /** Returns true if the run's rows leave the column at {@code index} as it was (R6). */
  boolean keepsColumn(int index) {
    return storedIndexes[index] < 0 && run.layout().partial();
  }

  @Override
  public @Nullable Batch readBatch() {
    int blockCount = run.blocks().size();
    if (blockIndex < 0) {
      blockIndex =
          range.lowerBound().length == 0
              ? 0
              : BinarySearch.countLeadingMatches(blockCount - 1, this::isBeforeRange);
    }
    if (blockIndex >= blockCount) {
      return null;
    }
    Block block = run.blocks().get(blockIndex);
    BlockCodec codec = owner.openBlock(block, run.layout());
    int rowCount = block.getRowCount();
    int fromRow = nextRow;
    int endRow = rowCount;
    if (range.getColumnCount() > 0) {
      Vector[] keys = decodeKeys(codec, range.getColumnCount(), 0, rowCount);
      fromRow =
          Math.max(
              fromRow,
              BinarySearch.countLeadingMatches(rowCount, row -> range.startsAfter(keys, row)));
      endRow = BinarySearch.countLeadingMatches(rowCount, row -> !range.endsBefore(keys, row));
    }
    int toRow = Math.min(endRow, fromRow + getMaxBatchRowCount(rowCount));
    nextRow = toRow < endRow ? toRow : 0;
    if (toRow == endRow) {
      blockIndex = endRow < rowCount ? blockCount : blockIndex + 1;
    }
    return fromRow < toRow ? removeDeletedRows(decodeRows(codec, fromRow, toRow)) : null;
  }

  private int getMaxBatchRowCount(int blockRowCount) {
    long defaultBytes = 1;
    for (int index = 0; index < storedIndexes.length; index++) {
      if (storedIndexes[index] < 0) {
        defaultBytes += projection.getColumn(index).getDefaultValue().getSerializedSize();
      }
    }
    return Math.clamp(
        MAX_DEFAULT_BYTES / defaultBytes, 1, Math.ceilDiv(blockRowCount, batchesPerBlock));
  }

  private boolean isBeforeRange(int index) {
    Block block = run.blocks().get(index);
    Vector[] lastKey = block.getCachedLastKey();
    if (lastKey == null) {
      int rowCount = block.getRowCount();
      lastKey =
          decodeKeys(
              owner.openBlock(block, run.layout()),
              projection.getSchema().keyColumnCount(),
              rowCount - 1,
              rowCount);
      block.cacheLastKey(lastKey);
    }
    return range.startsAfter(lastKey, 0);
  }

  private static Vector[] decodeKeys(BlockCodec codec, int columnCount, int fromRow, int toRow) {
    Vector[] keys = new Vector[columnCount];
    for (int index = 0; index < columnCount; index++) {
      keys[index] = codec.decodeColumn(index, fromRow, toRow);
    }
    return keys;
  }

  private Batch decodeRows(BlockCodec codec, int fromRow, int toRow) {
    Vector[] columns = new Vector[storedIndexes.length];
    for (int index = 0; index < columns.length; index++) {
      columns[index] =
          storedIndexes[index] < 0
              ? projection.getDefault(index).repeat(0, toRow - fromRow)
              : codec.decodeColumn(storedIndexes[index], fromRow, toRow);
    }
    owner.countDecodedRows(toRow - fromRow);
    return Batch.of(toRow - fromRow, columns);
  }

  private Batch removeDeletedRows(Batch batch) {
    if (deletePredicates.isEmpty()) {
      return batch;
    }
    boolean[] isDeleted = new boolean[batch.getRowCount()];
    for (Evaluator predicate : deletePredicates) {
      Vector matches = predicate.evaluate(batch);
      for (int row = 0; row < isDeleted.length; row++) {
        isDeleted[row] |= matches.getBoolean(row);
      }
    }
    return batch.retainRows(row -> !isDeleted[row]);
  }
}
