package io.yardmaster.resultcache.delta;

import io.yardmaster.metadata.replay.VersionChange;
import io.yardmaster.protocol.Column;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A {@link Delta} with the columns of all its readers.
 *
 * @param hasAllColumns whether every other column that is not omitted, even one that is added
 *     later, has its default
 * @param readNanos this version's share of the time that nodes took to read the removed rows
 */
record StoredDelta(
    long version,
    long txnId,
    boolean hasAllColumns,
    ColumnRows removed,
    ColumnRows added,
    long readNanos) {

  /** Returns the delta of rows that a DUPLICATE table appends. */
  static StoredDelta ofAppend(VersionChange change, ColumnRows rows) {
    return new StoredDelta(
        change.version(),
        change.txnId(),
        /* hasAllColumns= */ true,
        ColumnRows.createEmpty(rows.columns()),
        rows,
        /* readNanos= */ 0);
  }

  static StoredDelta ofImages(VersionChange change, ColumnRows removed, ColumnRows added) {
    return new StoredDelta(
        change.version(),
        change.txnId(),
        /* hasAllColumns= */ false,
        removed,
        added,
        /* readNanos= */ 0);
  }

  StoredDelta withReadNanos(long nanos) {
    return new StoredDelta(version, txnId, hasAllColumns, removed, added, nanos);
  }

  boolean hasColumns(List<Column> columns) {
    return hasAllColumns
        ? added.canSelectColumns(columns)
        : columns.stream().allMatch(added::hasColumn);
  }

  /** Only appended rows can have columns that no reader has asked for. */
  StoredDelta retainColumns(IntPredicate isKept) {
    if (!hasAllColumns) {
      return this;
    }
    ColumnRows kept = added.retainColumns(isKept);
    return new StoredDelta(
        version, txnId, hasAllColumns, ColumnRows.createEmpty(kept.columns()), kept, readNanos);
  }

  Delta selectColumns(List<Column> columns) {
    return new Delta(version, txnId, removed.selectColumns(columns), added.selectColumns(columns));
  }

  long getRetainedBytes() {
    return removed.getRetainedBytes() + added.getRetainedBytes();
  }
}
