package io.yardmaster.ingest.lookup;

import io.yardmaster.admission.Budget;
import io.yardmaster.admission.Reservation;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.metadata.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The values of a rule's read columns by key, as they will be after the loads merged so far. */
final class StoredRows implements AutoCloseable {
  /** The entries and lists of one key in both maps. */
  private static final long BYTES_PER_KEY = 256;

  /** A value's object and its reference, relative to its size in a batch. */
  private static final int BOXING_FACTOR = 4;

  private final Reservation reservation;
  private final int keyColumnCount;
  private final Map<List<@Nullable Object>, @Nullable List<@Nullable Object>> valuesByKey =
      new HashMap<>();
  private final Map<List<@Nullable Object>, @Nullable List<@Nullable Object>> pendingChanges =
      new HashMap<>();
  private long reservedBytes;
  private long omittedRowCount;
  private long pendingOmittedRowCount;

  StoredRows(Table table, Budget memory) {
    reservation = new Reservation(memory);
    keyColumnCount = table.definition().getKeyColumnCount();
  }

  /** Tracks the keys of {@code rows}, which count as absent until they are found. */
  void addKeys(Batch rows) {
    reservedBytes += BYTES_PER_KEY * rows.getRowCount() + BOXING_FACTOR * rows.getRetainedBytes();
    // The headroom keeps the lookups of large loads from rejecting small loads.
    reservation.growTo(reservedBytes, /* headroomBytes= */ reservedBytes / 2);
    for (int row = 0; row < rows.getRowCount(); row++) {
      valuesByKey.putIfAbsent(getKey(rows, row), null);
    }
  }

  /** Ignores the keys that are not tracked: a scan returns a superset of them. */
  void addScannedRows(Batch rows) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      valuesByKey.replace(
          getKey(rows, row), rows.getRow(row).subList(keyColumnCount, rows.getColumnCount()));
    }
  }

  List<@Nullable Object> getKey(Batch rows, int row) {
    List<@Nullable Object> key = new ArrayList<>(keyColumnCount);
    for (int index = 0; index < keyColumnCount; index++) {
      key.add(rows.getColumn(index).getObject(row));
    }
    return key;
  }

  /** Returns null if the key has no row. */
  @Nullable List<@Nullable Object> findValues(List<@Nullable Object> key) {
    return pendingChanges.containsKey(key) ? pendingChanges.get(key) : valuesByKey.get(key);
  }

  /** Returns the values of each tracked key, which are null if it has no row. */
  Collection<@Nullable List<@Nullable Object>> listValues() {
    return valuesByKey.values();
  }

  /** Null {@code values} delete the key. */
  void putValues(List<@Nullable Object> key, @Nullable List<@Nullable Object> values) {
    pendingChanges.put(key, values);
  }

  /** Counts a row that the rule leaves out because it has no effect. */
  void countOmittedRow() {
    pendingOmittedRowCount++;
  }

  long getOmittedRowCount() {
    return omittedRowCount;
  }

  /** Merges all rows of one load, or none if it throws. */
  static PartitionedRows mergeLoad(
      MergeRule rule, PartitionedRows rows, LongFunction<StoredRows> storedByPartitionId) {
    Set<StoredRows> targets = new HashSet<>();
    try {
      RowBuffer output = new RowBuffer(rule.getOutputSchema());
      rows.batches()
          .forEach(
              (partitionId, batch) -> {
                StoredRows stored = storedByPartitionId.apply(partitionId);
                targets.add(stored);
                output.appendRows(partitionId, rule.mergeRows(batch, stored));
              });
      for (StoredRows stored : targets) {
        stored.valuesByKey.putAll(stored.pendingChanges);
        stored.omittedRowCount += stored.pendingOmittedRowCount;
      }
      return output.takeRows();
    } finally {
      for (StoredRows stored : targets) {
        stored.pendingChanges.clear();
        stored.pendingOmittedRowCount = 0;
      }
    }
  }

  @Override
  public void close() {
    reservation.release();
  }
}
