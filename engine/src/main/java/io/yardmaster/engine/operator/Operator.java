package io.yardmaster.engine.operator;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A source of batches. It belongs to one thread at a time, and owns its inputs. */
public interface Operator extends AutoCloseable {
  List<DataType> getTypes();

  /**
   * Returns the next batch, or null at the end, after which it is not called again. It may block.
   * An operator that works long without a result returns empty batches, so that its caller can stop
   * it.
   */
  @Nullable Batch readBatch();

  /** Returns how many stored rows a scan has read. */
  default long getScannedRowCount() {
    return 0;
  }

  /** Frees memory and closes the inputs. It may be called before the end, and more than once. */
  @Override
  void close();
}
