package io.yardmaster.ingest.lookup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.Reservation;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keys of one load, for as long as they fit in memory that other loads can spare. */
final class KeySet implements AutoCloseable {
  /** The set leaves this multiple of its own size free. */
  static final int HEADROOM_FACTOR = 2;

  private final List<Integer> keyIndexes;
  private final Reservation reservation;
  private @Nullable KeyTable keys;

  KeySet(Table table, Budget memory) {
    List<Column> keyColumns = table.getKeyColumns();
    keyIndexes = IntStream.range(0, keyColumns.size()).boxed().toList();
    reservation = new Reservation(memory);
    keys = new KeyTable(Lists.transform(keyColumns, Column::getType));
  }

  /** {@code rows} start with the key columns. The set closes if their keys do not fit. */
  void addKeys(Batch rows) {
    if (keys != null && rows.getRowCount() > 0) {
      var _ = keys.addKeys(rows.selectColumns(keyIndexes));
      long byteCount = keys.getRetainedBytes();
      if (!reservation.tryGrowTo(byteCount, HEADROOM_FACTOR * byteCount)) {
        close();
      }
    }
  }

  /**
   * Returns the id of each row's key, or {@link KeyTable#ABSENT}. Ids count from 0 in the order in
   * which the keys were added. Requires {@link #isOpen}.
   */
  int[] findIds(Batch rows) {
    return requireNonNull(keys).findKeys(rows.selectColumns(keyIndexes));
  }

  boolean isOpen() {
    return keys != null;
  }

  @Override
  public void close() {
    keys = null;
    reservation.release();
  }
}
