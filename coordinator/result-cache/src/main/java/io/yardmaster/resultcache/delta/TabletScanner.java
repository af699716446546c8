package io.yardmaster.resultcache.delta;

import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  /**
   * Reads the ascending {@code buckets} at the visible version of {@code partition}, which may be
   * from an old image.
   *
   * @param sizeCheck gets the size of the output whenever it has grown, and throws to fail the scan
   */
  CompletableFuture<Result> scanTablets(
      Partition partition,
      IntList buckets,
      PlanFactory planFactory,
      LongConsumer sizeCheck,
      Duration timeout);
}
