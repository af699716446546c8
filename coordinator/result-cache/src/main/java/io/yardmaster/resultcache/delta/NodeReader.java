package io.yardmaster.resultcache.delta;

import com.google.common.collect.Lists;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads the stored rows that writes replace or delete. Thread-safe. */
final class NodeReader {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Replies, decoded images and deltas exist together. */
  private static final int COPIES_PER_READ = 3;

  /** A node runs a fragment on one thread, so the seeks of a large load are split into several. */
  private static final int KEYS_PER_SCAN = 256;

  private static final int MAX_CONCURRENT_SCANS = 48;

  /** Twice the usual time. It bounds the charge, since elapsed time includes waits for a core. */
  private static final long MAX_NANOS_PER_ROW = 400;

  record ScannedRows(Batch rows, long scannedRowCount, long nodeNanos) {}

  private final DeltaContext context;
  private final TabletScanner scanner;
  private final Counter keyCounter;
  private final Counter indexedKeyCounter;
  private final Counter filledRowCounter;
  private final Timer readTimer;

  NodeReader(DeltaContext context, TabletScanner scanner) {
    this.context = context;
    this.scanner = scanner;
    keyCounter = context.cluster().meterRegistry().counter("yardmaster.deltas.read.keys");
    indexedKeyCounter = context.cluster().meterRegistry().counter("yardmaster.deltas.indexed.keys");
    filledRowCounter = context.cluster().meterRegistry().counter("yardmaster.deltas.filled.rows");
    readTimer = context.cluster().meterRegistry().timer("yardmaster.deltas.read.duration");
  }

  /** The removed rows are the predicate's matches at the previous version. */
  CompletableFuture<StoredDelta> readDeletion(
      VisibleWrite.Deletion deletion, List<Column> readerColumns) {
    DeletionPlan plan = new DeletionPlan(deletion.predicate(), readerColumns);
    Partition before = deletion.change().before();
    IntList buckets = IntArrayList.wrap(Batch.createRowRange(0, before.layout().getBucketCount()));
    return scanTablets(
        before,
        buckets,
        plan,
        result ->
            StoredDelta.ofImages(
                    deletion.change(),
                    ColumnRows.decode(plan.getColumns(), result.batches()),
                    ColumnRows.createEmpty(plan.getColumns()))
                .withReadNanos(limitCharge(result.nodeNanos(), result.scannedRowCount())));
  }

  /** Counts keys that needed no read. */
  void countIndexedKeys(int keyCount) {
    indexedKeyCounter.increment(keyCount);
  }

  /**
   * Passes all rows of a tablet to {@code consumer}, one batch at a time, and returns the node's
   * time. No call of {@code consumer} follows the result.
   */
  CompletableFuture<Long> readTablet(
      Partition partition, int bucket, List<Column> columns, Consumer<Batch> consumer) {
    List<DataType> types = ColumnRows.getTypes(columns);
    List<PlanNode.Scan> scans = List.of(ScanPlans.createScan(columns, List.of()));
    return scanner
        .streamTablets(
            partition,
            IntList.of(bucket),
            buckets -> ScanPlans.createUnion(buckets, _ -> scans),
            page ->
                context.runWithMemory(
                    page.stream().mapToLong(ColumnBatch::getSerializedSize).sum(),
                    () -> {
                      for (ColumnBatch batch : page) {
                        Batch rows = BatchCodec.decode(batch, types);
                        consumer.accept(rows);
                        filledRowCounter.increment(rows.getRowCount());
                      }
                      return CompletableFuture.allOf();
                    }),
            TIMEOUT)
        .thenApply(cost -> limitCharge(cost.nodeNanos(), cost.scannedRowCount()));
  }

  private static long limitCharge(long nodeNanos, long costRows) {
    return Math.min(nodeNanos, MAX_NANOS_PER_ROW * costRows);
  }

  /**
   * Reads the rows of the distinct {@code keys} at the visible version of {@code partition}.
   *
   * @param columns start with the key columns
   */
  CompletableFuture<ScannedRows> readKeys(
      Table table, Partition partition, List<Column> columns, Batch keys, ReadHints hints) {
    KeySeekPlan plan =
        new KeySeekPlan(
            table,
            partition.layout().getBucketCount(),
            partition.rowCount(),
            columns,
            keys,
            hints.getMinPrefixLength());
    keyCounter.increment(plan.getKeyCount());
    IntList buckets = plan.getBuckets();
    int scanCount = Math.clamp(plan.getKeyCount() / KEYS_PER_SCAN, 1, MAX_CONCURRENT_SCANS);
    List<CompletableFuture<ScannedRows>> scans =
        Lists.partition(buckets, Math.max(1, Math.ceilDiv(buckets.size(), scanCount))).stream()
            .map(
                part ->
                    scanTablets(
                        partition,
                        new IntArrayList(part),
                        plan,
                        result ->
                            new ScannedRows(
                                ColumnRows.decode(plan.getColumns(), result.batches()).batch(),
                                result.scannedRowCount(),
                                result.nodeNanos())))
            .toList();

    return CompletableFuture.allOf(scans.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              List<ScannedRows> parts = Lists.transform(scans, CompletableFuture::join);
              long scannedRowCount = parts.stream().mapToLong(ScannedRows::scannedRowCount).sum();
              hints.setMinPrefixLength(plan.chooseNextPrefixLength(scannedRowCount));
              long nodeNanos = parts.stream().mapToLong(ScannedRows::nodeNanos).sum();
              return new ScannedRows(
                  ColumnRows.concatenate(
                          plan.getColumns(), Lists.transform(parts, ScannedRows::rows))
                      .batch(),
                  scannedRowCount,
                  limitCharge(
                      nodeNanos,
                      scannedRowCount
                          + Math.min(
                              partition.rowCount(),
                              KeySeekPlan.SEEK_COST_ROWS * plan.getKeyCount())));
            });
  }

  private <T> CompletableFuture<T> scanTablets(
      Partition partition,
      IntList buckets,
      TabletScanner.PlanFactory plan,
      Function<TabletScanner.Result, T> decoder) {
    long startNanos = context.loop().nanoTime();
    Reservation reservation = new Reservation(context.memory());
    return scanner
        .scanTablets(
            partition,
            buckets,
            plan,
            outputBytes -> reserveOutput(reservation, outputBytes),
            TIMEOUT)
        .thenCompose(
            result ->
                CompletableFuture.supplyAsync(
                    () -> decoder.apply(result), context.getRowExecutor(result.outputBytes())))
        .whenComplete(
            (_, _) -> {
              reservation.release();
              readTimer.record(context.loop().nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            });
  }

  private void reserveOutput(Reservation reservation, long outputBytes) {
    if (outputBytes > context.getMaxDeltaBytes()) {
      throw new YardmasterException(
          ErrorCode.MEMORY_LIMIT,
          "outputBytes=%d exceeds maxDeltaBytes=%d"
              .formatted(outputBytes, context.getMaxDeltaBytes()));
    }
    reservation.growTo(COPIES_PER_READ * outputBytes);
  }
}
