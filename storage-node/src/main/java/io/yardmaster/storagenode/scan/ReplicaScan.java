package io.yardmaster.storagenode.scan;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.storagenode.log.DamagedDataException;
import io.yardmaster.storagenode.log.SegmentSet;
import io.yardmaster.storagenode.read.BatchReader;
import io.yardmaster.storagenode.rowset.Batches;
import io.yardmaster.storagenode.rowset.RowRange;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.store.ReplicaIds;
import io.yardmaster.storagenode.store.Store;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a Scan operator, before its predicate is applied. The small batches of tiny rowsets
 * are combined, so that operators pay their cost per batch once. One thread at a time may use it.
 */
public final class ReplicaScan implements AutoCloseable {
  /** A batch of at least this many rows is not worth copying into a combined one. */
  private static final int MIN_ROW_COUNT = Batch.TARGET_ROW_COUNT / 4;

  private static final long MAX_COMBINED_BYTES = 1 << 20;

  /** Bounds the time of one call when few rows qualify. */
  private static final int MAX_READS_PER_BATCH = 64;

  private final Store store;
  private final PlanNode.Scan scan;
  private final List<DataType> outputTypes = new ArrayList<>();
  private final List<ScanTarget> targets;
  private final long estimatedRowCount;
  private final SegmentSet.Lease lease;
  private int targetIndex;
  private int rangeIndex;
  private @Nullable BatchReader reader;
  private long scannedRowCount;

  ReplicaScan(
      Store store,
      PlanNode.Scan scan,
      List<ScanTarget> targets,
      long estimatedRowCount,
      SegmentSet.Lease lease) {
    this.store = store;
    this.scan = scan;
    this.targets = targets;
    this.estimatedRowCount = estimatedRowCount;
    this.lease = lease;
    scan.getColumnsList().forEach(column -> outputTypes.add(column.getType()));
    if (scan.getIncludePartitionId()) {
      outputTypes.add(Types.BIGINT);
    }
    if (scan.getIncludeTabletId()) {
      outputTypes.add(Types.BIGINT);
    }
  }

  /** Returns the work of the whole scan, as a number of stored rows. */
  public long estimateRowCount() {
    return estimatedRowCount;
  }

  /** Returns the stored rows read so far, before folding. */
  public long getScannedRowCount() {
    return scannedRowCount;
  }

  /** Returns the memory that the scan holds between calls. */
  public long getRetainedBytes() {
    return reader == null ? 0 : reader.getRetainedBytes();
  }

  /**
   * Returns the next batch, which may be empty, or null at the end.
   *
   * @throws RequestException with CORRUPT_REPLICA if it meets damaged data
   */
  public @Nullable Batch readBatch() {
    List<RowRange> batches = new ArrayList<>();
    int rowCount = 0;
    long byteCount = 0;
    for (int readCount = 0;
        targetIndex < targets.size() && readCount < MAX_READS_PER_BATCH;
        readCount++) {
      Batch batch = readTarget(targets.get(targetIndex));
      if (batch != null) {
        batches.add(RowRange.of(batch));
        rowCount += batch.getRowCount();
        byteCount += rowCount < MIN_ROW_COUNT ? batch.getRetainedBytes() : 0;
        if (rowCount >= MIN_ROW_COUNT || byteCount >= MAX_COMBINED_BYTES) {
          break;
        }
      }
    }
    if (rowCount == 0 && targetIndex == targets.size()) {
      return null;
    }
    return batches.isEmpty() ? new BatchBuilder(outputTypes).build() : Batches.concatenate(batches);
  }

  @Override
  public void close() {
    lease.close();
  }

  /** Returns null at the end of a key range, after moving on to the next range or target. */
  private @Nullable Batch readTarget(ScanTarget target) {
    if (reader == null) {
      reader = target.reader().readContents(target.parts(), target.ranges().get(rangeIndex));
    }
    long previousRowCount = target.reader().getDecodedRowCount();
    Batch batch;
    try {
      batch = reader.readBatch();
    } catch (DamagedDataException damage) {
      ReplicaIds ids = target.ids();
      RequestException refusal = store.markCorrupt(ids, damage);
      throw new RequestException(
          refusal.getStatus(),
          refusal.getMessage(),
          List.of(ScanSource.createFault(ids.tabletId(), ids.replicaId(), refusal).build()));
    }
    scannedRowCount += target.reader().getDecodedRowCount() - previousRowCount;
    if (batch != null) {
      Batch withPartition =
          scan.getIncludePartitionId() ? appendId(batch, target.ids().partitionId()) : batch;
      return scan.getIncludeTabletId()
          ? appendId(withPartition, target.ids().tabletId())
          : withPartition;
    }
    reader = null;
    if (++rangeIndex == target.ranges().size()) {
      rangeIndex = 0;
      targetIndex++;
    }
    return null;
  }

  private static Batch appendId(Batch batch, long id) {
    return batch.appendColumns(
        Batch.of(
            batch.getRowCount(),
            Vector.wrap(Types.BIGINT, new long[] {id}).repeat(0, batch.getRowCount())));
  }
}
