package io.yardmaster.cluster;

import com.google.common.base.Suppliers;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Concatenates written rows, most columns of which nobody reads. */
public final class LazyBatches {
  private LazyBatches() {}

  /**
   * Returns a batch that threads may share. It copies a column when that is first read, and then
   * releases the column's parts.
   *
   * @param pages one or more batches without lazy columns
   */
  public static Batch concatenate(List<Batch> pages) {
    if (pages.size() == 1) {
      return pages.getFirst();
    }
    int rowCount = pages.stream().mapToInt(Batch::getRowCount).sum();
    List<Supplier<Vector>> columns = new ArrayList<>();
    for (int index = 0; index < pages.getFirst().getColumnCount(); index++) {
      Vector[] parts = new Vector[pages.size()];
      for (int page = 0; page < parts.length; page++) {
        parts[page] = pages.get(page).getColumn(index);
      }
      columns.add(Suppliers.memoize(() -> concatenateColumn(parts, rowCount)));
    }
    return Batch.createLazy(rowCount, columns.size(), index -> columns.get(index).get());
  }

  private static Vector concatenateColumn(Vector[] parts, int rowCount) {
    VectorBuilder values = new VectorBuilder(parts[0].getType(), rowCount);
    for (Vector part : parts) {
      values.appendAll(part);
    }
    Vector column = values.build();
    // Batch caches the column with a plain store, which must not overtake those of its content.
    VarHandle.releaseFence();
    return column;
  }
}
