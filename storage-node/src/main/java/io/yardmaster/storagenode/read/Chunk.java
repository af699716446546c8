package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.storagenode.rowset.RowRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of all runs in one interval of keys, concatenated in the order in which they apply.
 *
 * @param slices where the rows came from, in order
 * @param openRow a row with the highest key, which may continue in the next chunk; -1 in the last
 */
record Chunk(Batch rows, List<Slice> slices, int openRow) {
  /** Adjacent rows from {@code reader}, or without one the row carried over from the last chunk. */
  record Slice(RowRange rows, @Nullable RunReader reader) {
    boolean keepsColumn(int index) {
      return reader != null && reader.keepsColumn(index);
    }
  }
}
