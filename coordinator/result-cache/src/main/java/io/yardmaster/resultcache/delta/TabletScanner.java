package io.yardmaster.resultcache.delta;

import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Runs a plan on one replica of each of some tablets. Thread-safe, and never blocks. */
public interface TabletScanner {
  /** Builds the plan of one node. It may be called on any thread, and again for a retry. */
  interface PlanFactory {
    /** A Scan reads the tablet of {@code buckets.getInt(replicas_index)}. */
    List<PlanNode> createPlan(IntList buckets);
  }

  /**
   * The output of all nodes.
   *
   * @param scannedRowCount the stored rows that they read, before folding and before predicates
   * @param nodeNanos the elapsed time of their fragments
   */
  record Result(
      List<ColumnBatch> batches, long outputBytes, long scannedRowCount, long nodeNanos) {}

  /** See {@link Result}. */
  record Cost(long scannedRowCount, long nodeNanos) {}

  /**
   * Reads the ascending {@code buckets} at the visible version of {@code partition}, which may be
   * from an old image.
   *
   * @param consumer gets the next batches once its last future has completed; a failure ends the
   *     scan
   */
  CompletableFuture<Cost> streamTablets(
      Partition partition,
      IntList buckets,
      PlanFactory planFactory,
      Function<List<ColumnBatch>, CompletableFuture<?>> consumer,
      Duration timeout);

  /**
   * Like {@link #streamTablets}, but collects the output.
   *
   * @param sizeCheck gets the size of the output whenever it has grown, and throws to fail the scan
   */
  default CompletableFuture<Result> scanTablets(
      Partition partition,
      IntList buckets,
      PlanFactory planFactory,
      LongConsumer sizeCheck,
      Duration timeout) {
    List<ColumnBatch> batches = new ArrayList<>();
    AtomicLong outputBytes = new AtomicLong();
    return streamTablets(
            partition,
            buckets,
            planFactory,
            page -> {
              sizeCheck.accept(
                  outputBytes.addAndGet(
                      page.stream().mapToLong(ColumnBatch::getSerializedSize).sum()));
              batches.addAll(page);
              return CompletableFuture.allOf();
            },
            timeout)
        .thenApply(
            cost ->
                new Result(batches, outputBytes.get(), cost.scannedRowCount(), cost.nodeNanos()));
  }
}
