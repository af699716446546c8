package io.yardmaster.resultcache.delta;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Turns writes into deltas by reading the rows that they replace or delete. Thread-safe. */
final class NodeReader {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Replies, decoded images and deltas exist together. */
  private static final int COPIES_PER_READ = 3;

  /** A node runs a fragment on one thread, so the seeks of a large load are split into several. */
  private static final int KEYS_PER_SCAN = 256;

  private static final int MAX_CONCURRENT_SCANS = 48;

  /** A key in the hash table, in the sorted values of the seeks, and in the plan. */
  private static final long PLANNING_BYTES_PER_KEY = 128;

  /** Twice the usual time. It bounds the charge, since elapsed time includes waits for a core. */
  private static final long MAX_NANOS_PER_ROW = 400;

  private record ScannedRows(Batch rows, long scannedRowCount, long nodeNanos) {}

  private final DeltaContext context;
  private final TabletScanner scanner;
  private final Counter keyCounter;
  private final Timer readTimer;

  NodeReader(DeltaContext context, TabletScanner scanner) {
    this.context = context;
    this.scanner = scanner;
    keyCounter = context.cluster().meterRegistry().counter("yardmaster.deltas.read.keys");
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

  /** Returns the delta of each of {@code writes}, which are consecutive versions. */
  CompletableFuture<List<StoredDelta>> readUpserts(
      Table table, List<VisibleWrite.Rows> writes, ReadHints hints) {
    // An earlier reader's column may have lost its subscriber, and so its values.
    List<Column> columns =
        hints.getColumns().stream()
            .filter(column -> Iterables.all(writes, write -> write.hasColumns(List.of(column))))
            .toList();
    long keyBytes =
        writes.stream().mapToLong(write -> write.change().rowCount()).sum()
            * PLANNING_BYTES_PER_KEY;
    Reservation imageMemory = new Reservation(context.memory());
    return context
        .runWithMemory(
            keyBytes,
            () -> {
              KeyImages images = new KeyImages(table, columns, writes, imageMemory);
              Partition before = writes.getFirst().change().before();
              KeySeekPlan plan =
                  new KeySeekPlan(
                      table,
                      before.layout().getBucketCount(),
                      before.rowCount(),
                      images.getColumns(),
                      images.getKeys(),
                      hints.getMinPrefixLength());
              CompletableFuture<ScannedRows> beforeRows = readKeys(before, plan, hints);
              Executor executor = context.getRowExecutor(keyBytes);
              return RowFolder.canFold(table)
                  ? beforeRows.thenApplyAsync(
                      read -> divideCost(images.foldWrites(read.rows()), read.nodeNanos()),
                      executor)
                  : beforeRows.thenCombineAsync(
                      readKeys(writes.getLast().change().after(), plan, hints),
                      (first, last) ->
                          divideCost(
                              images.matchImages(first.rows(), last.rows()),
                              first.nodeNanos() + last.nodeNanos()),
                      executor);
            })
        .whenComplete((_, _) -> imageMemory.release());
  }

  private static long limitCharge(long nodeNanos, long costRows) {
    return Math.min(nodeNanos, MAX_NANOS_PER_ROW * costRows);
  }

  private static List<StoredDelta> divideCost(List<StoredDelta> deltas, long nodeNanos) {
    return deltas.stream().map(delta -> delta.withReadNanos(nodeNanos / deltas.size())).toList();
  }

  private CompletableFuture<ScannedRows> readKeys(
      Partition partition, KeySeekPlan plan, ReadHints hints) {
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
