package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.BlockingOperator;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.protocol.DataType;
import java.util.List;

/** Appends the results of window functions to all rows of an input. */
final class WindowCollector implements BlockingOperator.RowCollector {
  /** The sort's row indexes, and the partition and peer group of each row. */
  private static final long INDEX_BYTES_PER_ROW = 6L * Integer.BYTES;

  private static final long BYTES_PER_ROW_AND_CALL = 2L * Long.BYTES;

  private final LogicalPlan.Window window;
  private final List<DataType> inputTypes;
  private final MemoryReservation memory;
  private final Runnable cancellationCheck;
  private final BatchBuilder input;
  private long resultBytes;

  WindowCollector(LogicalPlan.Window window, MemoryReservation memory, Runnable cancellationCheck) {
    this.window = window;
    this.inputTypes = window.input().types();
    this.memory = memory;
    this.cancellationCheck = cancellationCheck;
    this.input = new BatchBuilder(inputTypes);
  }

  @Override
  public List<DataType> getTypes() {
    return window.types();
  }

  @Override
  public void addBatch(Batch batch) {
    input.appendAll(batch);
  }

  @Override
  public long getRetainedBytes() {
    long bytesPerRow = INDEX_BYTES_PER_ROW + BYTES_PER_ROW_AND_CALL * window.calls().size();
    return 2 * input.getRetainedBytes() + bytesPerRow * input.getRowCount() + resultBytes;
  }

  @Override
  public Batch finish() {
    WindowRows rows = new WindowRows(input.build(), window.partitionColumns(), window.orderKeys());
    Vector[] results =
        window.calls().stream().map(call -> computeCall(call, rows)).toArray(Vector[]::new);
    return rows.getBatch().appendColumns(Batch.of(input.getRowCount(), results));
  }

  private Vector computeCall(WindowCall call, WindowRows rows) {
    cancellationCheck.run();
    return switch (call) {
      case WindowCall.Analytic analytic -> AnalyticFunctions.computeCall(analytic, rows);
      case WindowCall.Aggregation aggregation ->
          new FrameAggregator(aggregation.call(), inputTypes, this::addResultBytes)
              .aggregateFrames(rows, aggregation.frame());
    };
  }

  /** The results of GROUP_CONCAT can be far larger than the input. */
  private void addResultBytes(long byteCount) {
    cancellationCheck.run();
    resultBytes += byteCount;
    memory.resize(getRetainedBytes());
  }
}
