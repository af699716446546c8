package io.yardmaster.query.execution;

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

  private final List<DataType> types;
  private final Supplier<Operator> stageOpener;
  private final RetryPolicy retryPolicy;
  private final LongConsumer byteCountListener;
  private @Nullable Operator stage;
  private long byteCount;

  GatherOperator(
      List<DataType> types,
      Supplier<Operator> stageOpener,
      RetryPolicy retryPolicy,
      LongConsumer byteCountListener) {
    this.types = types;
    this.stageOpener = stageOpener;
    this.retryPolicy = retryPolicy;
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
    while (true) {
      try {
        stage = stageOpener.get(); // A cached stage scans while it opens.
        return stage.readBatch();
      } catch (YardmasterException e) {
        retryPolicy.awaitStageRetry(e);
        close();
        stage = null;
      }
    }
  }
}
