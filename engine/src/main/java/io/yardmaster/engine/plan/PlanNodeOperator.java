package io.yardmaster.engine.plan;

import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.OperatorStatistics;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the operator of one plan node: checks for cancellation, skips empty batches, keeps
 * statistics, and closes the operator as soon as it ends.
 */
public final class PlanNodeOperator implements Operator {
  private final Operator operator;
  private final List<DataType> types;
  private final List<PlanNodeOperator> inputs;
  private final MemoryReservation memory;
  private final Runnable cancellationCheck;
  private final LongSupplier nanoClock;
  private long outputRowCount;
  private long inclusiveNanos;
  private boolean closed;

  public PlanNodeOperator(
      Operator operator,
      List<PlanNodeOperator> inputs,
      MemoryReservation memory,
      Runnable cancellationCheck,
      LongSupplier nanoClock) {
    this.operator = operator;
    this.inputs = inputs;
    this.memory = memory;
    this.cancellationCheck = cancellationCheck;
    this.nanoClock = nanoClock;
    types = operator.getTypes();
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (closed) {
      return null;
    }
    long startNanos = nanoClock.getAsLong();
    Batch batch;
    do {
      cancellationCheck.run();
      batch = operator.readBatch();
    } while (batch != null && batch.getRowCount() == 0);
    if (batch == null) {
      close();
    } else {
      outputRowCount += batch.getRowCount();
    }
    inclusiveNanos += nanoClock.getAsLong() - startNanos;
    return batch;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      operator.close();
    }
  }

  public OperatorStatistics getStatistics() {
    long elapsedNanos = inclusiveNanos;
    for (PlanNodeOperator input : inputs) {
      elapsedNanos -= input.inclusiveNanos;
    }
    return OperatorStatistics.newBuilder()
        .setOutputRowCount(outputRowCount)
        .setElapsedNanos(elapsedNanos)
        .setPeakMemoryBytes(memory.getPeakBytes())
        .setScannedRowCount(operator.getScannedRowCount())
        .build();
  }
}
