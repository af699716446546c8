package io.yardmaster.resultcache.keyindex;

import com.google.common.collect.Lists;
import io.yardmaster.admission.Budget;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.Column;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Some columns of the rows that a partition has at one version, by key. A <i>complete</i> tablet
 * has all its rows, so a key that it lacks has no row. Any other has those of recently written
 * keys.
 *
 * <p>It has one user at a time, whose threads may work on different buckets at once.
 */
public final class KeyIndex {
  /**
   * The result of a lookup.
   *
   * @param foundKeys the ascending indexes of the keys that have a row in {@code values}
   * @param unknownKeys the indexes of the keys whose rows only the nodes know
   */
  public record Lookup(int[] foundKeys, Batch values, int[] unknownKeys) {}

  private static final class Tablet {
    final OffHeapHashTable table;
    boolean isComplete;
    long evictionCount;

    /** A lower bound of the memory for all rows, from the last eviction; 0 if there was none. */
    long minCompleteBytes;

    /** What the unknown keys have cost since the last fill started, in scanned rows. */
    long missCostRows;

    Tablet(Budget budget) {
      table = new OffHeapHashTable(budget);
    }
  }

  private final List<Column> storedColumns;
  private final RowCodec keyCodec;
  private final RowCodec valueCodec;
  private final Tablet[] tablets;
  private final boolean precedesDeletions;

  /** The stored columns whose values are still maintained. The others are written as NULL. */
  private List<Column> valueColumns;

  private long version;
  private long txnId;

  /**
   * Creates an index without rows, at the visible version of {@code partition}.
   *
   * @param txnId the transaction of that version, or 0 if it is unknown
   */
  KeyIndex(
      Partition partition,
      long txnId,
      List<Column> keyColumns,
      List<Column> valueColumns,
      Budget budget) {
    this.txnId = txnId;
    this.valueColumns = valueColumns;
    storedColumns = valueColumns;
    keyCodec = new RowCodec(Lists.transform(keyColumns, Column::getType));
    valueCodec = new RowCodec(Lists.transform(valueColumns, Column::getType));
    version = partition.visibleVersion();
    precedesDeletions = !partition.mayHaveDeletedKeys();
    tablets = new Tablet[partition.layout().getBucketCount()];
    for (int bucket = 0; bucket < tablets.length; bucket++) {
      tablets[bucket] = new Tablet(budget);
      tablets[bucket].isComplete = partition.isEmpty();
    }
  }

  public long getVersion() {
    return version;
  }

  /** Call it once all changes up to {@code newVersion} have been applied. */
  public void setVersion(long newVersion, long newTxnId) {
    version = newVersion;
    txnId = newTxnId;
  }

  /** Returns whether it has followed all deletions, and has evicted none of the rows put since. */
  public boolean hasAllDeletedRows() {
    return precedesDeletions && countEvictions() == 0;
  }

  /** {@code sizeCheck} gets the encoded size of the found rows, and may throw. */
  public Lookup findRows(int bucket, Batch keys, LongConsumer sizeCheck) {
    Tablet tablet = tablets[bucket];
    EncodedRows values = tablet.table.findValues(keyCodec.encodeRows(keys), sizeCheck);
    int[] foundKeys =
        IntStream.range(0, keys.getRowCount()).filter(row -> values.getLength(row) > 0).toArray();
    return new Lookup(
        foundKeys,
        valueCodec
            .decodeRows(values, foundKeys)
            .selectColumns(valueColumns.stream().map(storedColumns::indexOf).toList()),
        IntStream.range(0, tablet.isComplete ? 0 : keys.getRowCount())
            .filter(row -> values.getLength(row) == 0)
            .toArray());
  }

  /**
   * Stores written rows. If the memory is refused, it evicts other rows of the tablet, or these.
   */
  public void putRows(int bucket, Batch keys, Batch values) {
    if (keys.getRowCount() > 0) {
      putRows(
          tablets[bucket], keyCodec.encodeRows(keys), encodeValues(values), /* isWritten= */ true);
    }
  }

  private static void putRows(
      Tablet tablet, EncodedRows encodedKeys, EncodedRows encodedValues, boolean isWritten) {
    if (tablet.table.tryPutValues(encodedKeys, encodedValues, isWritten)) {
      return;
    }
    tablet.isComplete = false;
    tablet.evictionCount++;
    tablet.minCompleteBytes = 2 * (tablet.table.getAllocatedBytes() + encodedKeys.getByteCount());
    tablet.table.evictEntries();
    if (!tablet.table.tryPutValues(encodedKeys, encodedValues, isWritten)) {
      tablet.table.removeKeys(encodedKeys);
    }
  }

  public void removeRows(int bucket, Batch keys) {
    tablets[bucket].table.removeKeys(keyCodec.encodeRows(keys));
  }

  /** Adds to what the tablet's unknown keys have cost since its last fill, and returns the sum. */
  public long addMissCost(int bucket, long costRows) {
    tablets[bucket].missCostRows += costRows;
    return tablets[bucket].missCostRows;
  }

  /**
   * Starts to put all rows of the tablet at the current version, of which there are about so many.
   */
  public Fill beginFill(int bucket, long expectedRowCount) {
    return new Fill(tablets[bucket], expectedRowCount);
  }

  /** The scan of a tablet into the index. If it is abandoned, the rows so far remain valid. */
  public final class Fill {
    private final Tablet tablet;
    private final long evictionCount;
    private long expectedRowCount;

    private Fill(Tablet tablet, long expectedRowCount) {
      this.tablet = tablet;
      this.expectedRowCount = expectedRowCount;
      evictionCount = tablet.evictionCount;
      tablet.missCostRows = 0;
    }

    /** Throws if the tablet does not fit, which should end the scan. */
    public void putRows(Batch keys, Batch values) {
      if (keys.getRowCount() == 0) {
        return;
      }
      EncodedRows encodedKeys = keyCodec.encodeRows(keys);
      EncodedRows encodedValues = encodeValues(values);
      tablet.table.presize(encodedKeys, encodedValues, expectedRowCount);
      expectedRowCount = 0;
      KeyIndex.putRows(tablet, encodedKeys, encodedValues, /* isWritten= */ false);
      if (tablet.evictionCount != evictionCount) {
        throw new YardmasterException(
            ErrorCode.MEMORY_LIMIT,
            "The tablet exceeds allocatedBytes=%d".formatted(tablet.table.getAllocatedBytes()));
      }
    }

    /** Call it once all rows were put without a failure. */
    public void finish() {
      tablet.isComplete = true;
    }
  }

  /**
   * Returns about how much more memory it would take with all tablets complete.
   *
   * @param defaultTabletBytes the size of a tablet, unless some are complete
   */
  public long estimateMissingBytes(long defaultTabletBytes) {
    long tabletBytes =
        (long)
            Arrays.stream(tablets)
                .filter(tablet -> tablet.isComplete)
                .mapToLong(tablet -> tablet.table.getAllocatedBytes())
                .average()
                .orElse((double) defaultTabletBytes);
    return Arrays.stream(tablets)
        .filter(tablet -> !tablet.isComplete)
        .mapToLong(
            tablet ->
                Math.max(tabletBytes, tablet.minCompleteBytes) - tablet.table.getAllocatedBytes())
        .map(byteCount -> Math.max(0, byteCount))
        .sum();
  }

  long getTxnId() {
    return txnId;
  }

  long getAllocatedBytes() {
    return Arrays.stream(tablets).mapToLong(tablet -> tablet.table.getAllocatedBytes()).sum();
  }

  long countEvictions() {
    return Arrays.stream(tablets).mapToLong(tablet -> tablet.evictionCount).sum();
  }

  /** Continues with only {@code columns}, in that order. Returns false if it lacks one. */
  boolean tryRetainColumns(List<Column> columns) {
    if (!valueColumns.containsAll(columns)) {
      return false;
    }
    valueColumns = columns;
    return true;
  }

  void freeMemory() {
    for (Tablet tablet : tablets) {
      tablet.table.close();
    }
  }

  private EncodedRows encodeValues(Batch values) {
    return valueCodec.encodeRows(expandColumns(values));
  }

  private Batch expandColumns(Batch values) {
    int rowCount = values.getRowCount();
    return Batch.createLazy(
        rowCount,
        storedColumns.size(),
        storedIndex -> {
          Column column = storedColumns.get(storedIndex);
          int index = valueColumns.indexOf(column);
          return index >= 0
              ? values.getColumn(index)
              : Vector.of(column.getType(), (Object) null).repeat(0, rowCount);
        });
  }
}
