package io.yardmaster.query.execution;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts a stage when its rows are first needed, and reports how many bytes it has returned. */
final class GatherOperator implements Operator {
  private static final int MAX_START_COUNT = 3;

  private final List<DataType> types;
  private final Supplier<Operator> stageOpener;
  private final LongConsumer byteCountListener;
  private @Nullable Operator stage;
  private long byteCount;

  GatherOperator(
      List<DataType> types, Supplier<Operator> stageOpener, LongConsumer byteCountListener) {
    this.types = types;
    this.stageOpener = stageOpener;
    this.byteCountListener = byteCountListener;
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = stage == null ? readFirstBatch() : stage.readBatch();
    if (batch != null) {
      byteCount += BatchCodec.getEncodedSize(batch);
      byteCountListener.accept(byteCount);
    }
    return batch;
  }

  @Override
  public void close() {
    if (stage != null) {
      stage.close();
    }
  }

  /** A stage that has returned nothing can start again, even if the query has returned rows. */
  private @Nullable Batch readFirstBatch() {
    for (int startCount = 1; ; startCount++) {
      try {
        stage = stageOpener.get(); // A cached stage scans while it opens.
        return stage.readBatch();
      } catch (YardmasterException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE || startCount == MAX_START_COUNT) {
          throw e;
        }
        close();
        stage = null;
      }
    }
  }
}
