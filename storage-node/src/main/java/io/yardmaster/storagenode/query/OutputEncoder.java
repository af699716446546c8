package io.yardmaster.storagenode.query;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Output;
import io.yardmaster.storagenode.rpc.RequestException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides the rows of a plan among the output streams (Q4), in batches that fit a page. */
final class OutputEncoder {
  private static final int MAX_STREAM_COUNT = 4096;
  private static final long MAX_BATCH_BYTES = 256 << 10;

  /**
   * One batch, possibly without rows, for each stream.
   *
   * @param sharerCount how many streams share the memory of each batch
   */
  record EncodedOutput(List<ColumnBatch> batches, int sharerCount) {}

  private final Output output;
  private final int streamCount;

  /** The rest of a batch whose rows were too large to encode at once. */
  private final Deque<Batch> pendingBatches = new ArrayDeque<>();

  OutputEncoder(Output output) {
    this.output = output;
    streamCount =
        output.getDistribution() == Output.Distribution.SINGLE ? 1 : output.getStreamCount();
    if (output.getDistribution() == Output.Distribution.UNRECOGNIZED) {
      throw EngineException.invalidArgument(
          "Unknown distribution=" + output.getDistributionValue());
    }
    if (streamCount < 1 || streamCount > MAX_STREAM_COUNT) {
      throw EngineException.invalidArgument(
          "stream_count=%d, expected 1 to %d".formatted(streamCount, MAX_STREAM_COUNT));
    }
  }

  int getStreamCount() {
    return streamCount;
  }

  void checkTypes(List<DataType> types) {
    if (output.getDistribution() == Output.Distribution.HASH) {
      RequestException.checkAtLeast("The number of hash_columns", output.getHashColumnsCount(), 1);
      output.getHashColumnsList().forEach(column -> Types.checkColumnIndex(types, column));
    }
  }

  /** Returns null at the end of {@code plan}. */
  @Nullable EncodedOutput encodeNext(Operator plan) {
    Batch batch = pendingBatches.isEmpty() ? plan.readBatch() : pendingBatches.pop();
    if (batch == null) {
      return null;
    }
    while (batch.getRowCount() > 1 && isTooLarge(batch)) {
      int middleRow = batch.getRowCount() / 2;
      pendingBatches.push(batch.slice(middleRow, batch.getRowCount()));
      batch = batch.slice(0, middleRow);
    }
    return output.getDistribution() == Output.Distribution.HASH
        ? new EncodedOutput(encodeByHash(batch), 1)
        : new EncodedOutput(
            Collections.nCopies(streamCount, BatchCodec.encode(batch)), streamCount);
  }

  /** The first test spares computing all the columns of a very wide batch. */
  private static boolean isTooLarge(Batch batch) {
    return (long) batch.getRowCount() * batch.getColumnCount() > MAX_BATCH_BYTES
        || BatchCodec.getEncodedSize(batch) > MAX_BATCH_BYTES;
  }

  private List<ColumnBatch> encodeByHash(Batch batch) {
    int[] streams =
        BucketHash.getStreams(batch.selectColumns(output.getHashColumnsList()), streamCount);
    List<ColumnBatch> batches = new ArrayList<>(streamCount);
    for (int[] rows : BucketHash.groupRows(streams, streamCount)) {
      batches.add(
          rows.length == 0
              ? ColumnBatch.getDefaultInstance()
              : BatchCodec.encode(batch.retainRows(rows, rows.length)));
    }
    return batches;
  }
}
