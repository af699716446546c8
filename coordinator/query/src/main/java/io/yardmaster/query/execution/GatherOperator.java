package io.yardmaster.query.execution;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts a stage when its rows are first needed. */
final class GatherOperator implements Operator {

  private final List<DataType> types;
  private final Supplier<Operator> stageOpener;
  private final RetryPolicy retryPolicy;
  private @Nullable Operator stage;

  GatherOperator(List<DataType> types, Supplier<Operator> stageOpener, RetryPolicy retryPolicy) {
    this.types = types;
    this.stageOpener = stageOpener;
    this.retryPolicy = retryPolicy;
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    return stage == null ? readFirstBatch() : stage.readBatch();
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
