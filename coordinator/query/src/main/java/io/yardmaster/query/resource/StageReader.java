package io.yardmaster.query.resource;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.dispatch.StageOutput;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Waits for the pages of a running stage and decodes them, off the I/O threads. */
final class StageReader implements Operator {
  private final StageOutput output;
  private final List<DataType> types;
  private final RequestControl control;
  private final MemoryReservation memory;
  private Iterator<ColumnBatch> batches = Collections.emptyIterator();

  StageReader(
      StageOutput output, List<DataType> types, RequestControl control, MemoryReservation memory) {
    this.output = output;
    this.types = types;
    this.control = control;
    this.memory = memory;
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!batches.hasNext()) {
      List<ColumnBatch> fetched = control.awaitResult(output.fetchBatches());
      long byteCount = 0;
      for (ColumnBatch batch : fetched) {
        byteCount += batch.getSerializedSize();
      }
      // The first fetch returns only the fastest streams' pages, and later ones a page of each.
      long incomingBytes = output.estimateIncomingBytes();
      memory.resize(Math.max(byteCount, incomingBytes) + incomingBytes);
      batches = fetched.iterator();
    }
    return batches.hasNext() ? BatchCodec.decode(batches.next(), types) : null;
  }

  @Override
  public void close() {
    batches = Collections.emptyIterator();
    memory.release();
    output.close();
  }
}
