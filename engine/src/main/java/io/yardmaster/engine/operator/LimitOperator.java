package io.yardmaster.engine.operator;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Skips {@code offset} rows, returns at most {@code limit}, and then closes its input (Q1). */
public final class LimitOperator implements Operator {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  private final Operator input;
  private long remainingOffset;
  private long remainingLimit;

  public LimitOperator(Operator input, long offset, long limit) {
    this.input = input;
    remainingOffset = offset;
    remainingLimit = limit;
  }

  @Override
  public List<DataType> getTypes() {
    return input.getTypes();
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = remainingLimit == 0 ? null : input.readBatch();
    if (batch == null) {
      return null;
    }
    int skippedCount = (int) Math.min(remainingOffset, batch.getRowCount());
    int rowCount = (int) Math.min(remainingLimit, batch.getRowCount() - skippedCount);
    remainingOffset -= skippedCount;
    remainingLimit -= rowCount;
    if (remainingLimit == 0) {
      input.close();
    }
    return batch.slice(skippedCount, skippedCount + rowCount);
  }

  @Override
  public void close() {
    input.close();
  }
}
