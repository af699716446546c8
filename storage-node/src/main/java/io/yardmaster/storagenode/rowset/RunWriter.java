package io.yardmaster.storagenode.rowset;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns rows that arrive in key order into the blocks of one run. Not thread-safe. */
public final class RunWriter {
  /** Larger blocks need fewer system calls in a scan, but a look-up reads a whole one. */
  private static final int MAX_BLOCK_BYTES = 192 << 10;

  private static final int MAX_BLOCK_ROW_COUNT = 3072;
  private static final int MAX_PENDING_BYTES = 1 << 20;

  /** Stores encoded blocks. */
  public interface BlockSink {
    Block writeBlock(byte[] bytes, int rowCount);
  }

  private final Layout layout;
  private final int keyColumnCount;
  private final BlockSink sink;
  private final List<Block> blocks = new ArrayList<>();
  private final List<RowRange> pendingBatches = new ArrayList<>();
  private int pendingRowCount;
  private long pendingBytes;
  private boolean hasDistinctKeys = true;
  private Vector @Nullable [] previousKeys;
  private int previousRow;

  public RunWriter(Layout layout, int keyColumnCount, BlockSink sink) {
    this.layout = layout;
    this.keyColumnCount = keyColumnCount;
    this.sink = sink;
  }

  public void writeBatch(Batch batch) {
    if (batch.getRowCount() == 0) {
      return;
    }
    pendingBatches.add(RowRange.of(batch));
    pendingRowCount += batch.getRowCount();
    pendingBytes += batch.getRetainedBytes();
    if (pendingRowCount >= MAX_BLOCK_ROW_COUNT / 2 || pendingBytes >= MAX_PENDING_BYTES) {
      flushBatches();
    }
  }

  /** Returns the run, or nothing if no row was written. */
  public List<Run> finishRun() {
    flushBatches();
    return blocks.isEmpty() ? List.of() : List.of(new Run(layout, blocks, hasDistinctKeys));
  }

  private void flushBatches() {
    if (!pendingBatches.isEmpty()) {
      writeBlocks(Batches.concatenate(pendingBatches));
      pendingBatches.clear();
      pendingRowCount = 0;
      pendingBytes = 0;
    }
  }

  private void writeBlocks(Batch batch) {
    int rowCount = batch.getRowCount();
    int sliceCount =
        Math.clamp(
            Math.ceilDiv(BatchCodec.getEncodedSize(batch), MAX_BLOCK_BYTES),
            Math.ceilDiv(rowCount, MAX_BLOCK_ROW_COUNT),
            rowCount);
    if (sliceCount == 1) {
      trackDistinctKeys(batch);
      blocks.add(sink.writeBlock(BlockCodec.encodeBlock(batch), rowCount));
      return;
    }
    // A slice of large values is split again.
    int sliceRowCount = Math.ceilDiv(rowCount, sliceCount);
    for (int row = 0; row < rowCount; row += sliceRowCount) {
      writeBlocks(batch.slice(row, Math.min(rowCount, row + sliceRowCount)));
    }
  }

  private void trackDistinctKeys(Batch batch) {
    Vector[] keys = Keys.getLeadingColumns(batch, keyColumnCount);
    for (int row = 0; hasDistinctKeys && row < batch.getRowCount(); row++) {
      hasDistinctKeys =
          previousKeys == null
              || Keys.compareKeys(previousKeys, previousRow, keys, row, keyColumnCount) != 0;
      previousKeys = keys;
      previousRow = row;
    }
  }
}
