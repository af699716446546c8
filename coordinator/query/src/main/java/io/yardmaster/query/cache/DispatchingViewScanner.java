package io.yardmaster.query.cache;

import com.google.common.collect.Iterators;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.AdmissionQueue;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.Output;
import io.yardmaster.query.dispatch.DispatchContext;
import io.yardmaster.query.dispatch.ReplicaFailures;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.dispatch.StageDispatcher;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.resultcache.store.PartitionTablets;
import io.yardmaster.resultcache.store.ViewScanner;
import io.yardmaster.resultcache.view.BuildPlan;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Runs the build plan of a view as a stage, with one call to each node for all its partitions. */
public final class DispatchingViewScanner implements ViewScanner {
  private static final Duration MIN_DETACHED_SCAN_TIMEOUT = Duration.ofMinutes(1);

  /** About 100 times what a row takes on an idle node. */
  private static final long TIMEOUT_NANOS_PER_ROW = 10_000;

  private final StageDispatcher dispatcher;
  private final LongFunction<DispatchContext> contexts;

  /** {@code contexts} is called for each scan, with the number of rows that it reads. */
  public DispatchingViewScanner(
      StageDispatcher dispatcher, LongFunction<DispatchContext> contexts) {
    this.dispatcher = dispatcher;
    this.contexts = contexts;
  }

  /** Returns a scanner of the partitions of {@code image}, with a deadline of its own. */
  public static DispatchingViewScanner createDetached(
      StageDispatcher dispatcher, EventLoop clock, MetadataImage image) {
    return new DispatchingViewScanner(
        dispatcher,
        rowCount ->
            new DispatchContext(
                image,
                clock.nanoTime()
                    + MIN_DETACHED_SCAN_TIMEOUT.toNanos()
                    + rowCount * TIMEOUT_NANOS_PER_ROW,
                /* memoryLimitBytes= */ 0,
                /* extraFragmentsAllowed= */ false,
                new ReplicaFailures()));
  }

  /** Returns a scanner whose fragments take permits, as one user for the whole cache. */
  public DispatchingViewScanner withPacing(Admission admission) {
    AdmissionQueue queue = admission.getQueue(ResourceGroup.PACED_FRAGMENTS);
    return new DispatchingViewScanner(
        dispatcher,
        rowCount ->
            contexts.apply(rowCount).withPacing(() -> queue.requestPermit("result_cache", 1)));
  }

  @Override
  public ViewScanner.Scan startScan(BuildPlan plan, List<PartitionTablets> partitions) {
    List<PartitionScan> scans =
        partitions.stream()
            .map(tablets -> new PartitionScan(tablets.partition(), tablets.buckets(), List.of()))
            .toList();
    PartitionTagging tagging = new PartitionTagging(plan, scans);
    StageOutput output =
        dispatcher.startStage(
            new Stage(scans, List.of(), Output.getDefaultInstance(), tagging),
            contexts.apply(PartitionScan.estimateRowCount(scans)));
    return new ViewScanner.Scan() {
      @Override
      public CompletableFuture<Optional<Iterator<ViewScanner.PartitionRows>>> fetchRows() {
        return output
            .fetchBatches()
            .thenApply(
                batches ->
                    batches.isEmpty()
                        ? Optional.empty()
                        : Optional.of(
                            Iterators.concat(
                                Iterators.transform(batches.iterator(), tagging::splitBatch))));
      }

      @Override
      public long getNodeNanos() {
        return output.sumStatistics().nodeNanos();
      }

      @Override
      public void close() {
        output.close();
      }
    };
  }
}
