package io.yardmaster.engine.operator;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator that reads its whole input before it returns a row, such as a sort. */
public final class BlockingOperator implements Operator {
  /** Computes a result from all the rows of an input. */
  public interface RowCollector {
    List<DataType> getTypes();

    /** Returns the columns of {@code batch} whose values {@link #addBatch} may copy. */
    default Batch selectStoredColumns(Batch batch) {
      return batch;
    }

    void addBatch(Batch batch);

    /** Returns the memory in use, including what {@link #finish} is going to allocate. */
    long getRetainedBytes();

    /** Returns the whole result. */
    Batch finish();
  }

  private final Operator input;
  private final List<DataType> types;
  private final MemoryReservation memory;
  private @Nullable RowCollector collector;
  private Batch result = Batch.of(0);
  private int nextRow;

  public BlockingOperator(Operator input, RowCollector collector, MemoryReservation memory) {
    this.input = input;
    this.collector = collector;
    this.memory = memory;
    types = collector.getTypes();
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (collector != null) {
      for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
        memory.reserveStrings(collector.selectStoredColumns(batch));
        collector.addBatch(batch);
        memory.resize(collector.getRetainedBytes());
      }
      result = collector.finish();
      collector = null;
    }
    if (nextRow >= result.getRowCount()) {
      return null;
    }
    int fromRow = nextRow;
    nextRow += Math.min(Batch.TARGET_ROW_COUNT, result.getRowCount() - fromRow);
    return result.slice(fromRow, nextRow);
  }

  @Override
  public void close() {
    collector = null;
    result = Batch.of(0);
    memory.release();
    input.close();
  }
}
