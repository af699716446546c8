package io.yardmaster.query.cache;

import com.google.common.collect.Iterators;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.Output;
import io.yardmaster.query.dispatch.DispatchContext;
import io.yardmaster.query.dispatch.ReplicaFailures;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.dispatch.StageDispatcher;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.resultcache.store.EntryDefinition;
import io.yardmaster.resultcache.store.PartitionTablets;
import io.yardmaster.resultcache.store.ViewScanner;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the build plan of a view as a stage, with one call to each node for all its partitions. */
public final class DispatchingViewScanner implements ViewScanner {
  /** For one step of a build, in which a node scans about one tablet. */
  private static final Duration DETACHED_SCAN_TIMEOUT = Duration.ofMinutes(1);

  private final StageDispatcher dispatcher;
  private final Supplier<DispatchContext> contexts;

  /** {@code contexts} is called for each scan. */
  public DispatchingViewScanner(StageDispatcher dispatcher, Supplier<DispatchContext> contexts) {
    this.dispatcher = dispatcher;
    this.contexts = contexts;
  }

  /** Returns a scanner of the partitions of {@code image}, with a deadline of its own. */
  public static ViewScanner createDetached(
      StageDispatcher dispatcher, EventLoop clock, MetadataImage image) {
    return new DispatchingViewScanner(
        dispatcher,
        () ->
            new DispatchContext(
                image,
                clock.nanoTime() + DETACHED_SCAN_TIMEOUT.toNanos(),
                /* memoryLimitBytes= */ 0,
                /* hedgingAllowed= */ false,
                new ReplicaFailures()));
  }

  @Override
  public ViewScanner.Scan startScan(EntryDefinition definition, List<PartitionTablets> partitions) {
    List<PartitionScan> scans =
        partitions.stream()
            .map(tablets -> new PartitionScan(tablets.partition(), tablets.buckets(), List.of()))
            .toList();
    PartitionTagging tagging = new PartitionTagging(definition, scans);
    StageOutput output =
        dispatcher.startStage(
            new Stage(scans, List.of(), Output.getDefaultInstance(), tagging), contexts.get());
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
      public void close() {
        output.close();
      }
    };
  }
}
