package io.yardmaster.query.execution;

import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Counts the bytes that one stage brings to the coordinator. */
final class GatheredBytes {
  /** Cached rows need no scan and no transfer, so a shuffle pays off only for more of them. */
  private static final int CACHED_BYTES_PER_SCANNED_BYTE = 8;

  private final LongConsumer totalListener;
  private long totalBytes;

  GatheredBytes(LongConsumer totalListener) {
    this.totalListener = totalListener;
  }

  void addCachedBytes(long byteCount) {
    addBytes(byteCount / CACHED_BYTES_PER_SCANNED_BYTE);
  }

  /** Returns the rows of {@code scan}, and counts one of the {@code copyCount} copies of each. */
  Operator countBatches(Operator scan, IntSupplier copyCount) {
    return new Operator() {
      @Override
      public List<DataType> getTypes() {
        return scan.getTypes();
      }

      @Override
      public @Nullable Batch readBatch() {
        Batch batch = scan.readBatch();
        if (batch != null) {
          addBytes(BatchCodec.getEncodedSize(batch) / copyCount.getAsInt());
        }
        return batch;
      }

      @Override
      public void close() {
        scan.close();
      }
    };
  }

  private void addBytes(long byteCount) {
    totalBytes += byteCount;
    totalListener.accept(totalBytes);
  }
}
