package io.yardmaster.query.dispatch;

import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.resultcache.delta.TabletScanner;
import io.yardmaster.resultcache.store.ScanStatistics;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads before images with the replica choice, retries and hedging of queries. */
public record DispatchingTabletScanner(
    StageDispatcher dispatcher, MetadataView metadata, EventLoop clock) implements TabletScanner {
  @Override
  public CompletableFuture<TabletScanner.Cost> streamTablets(
      Partition partition,
      IntList buckets,
      TabletScanner.PlanFactory planFactory,
      Function<List<ColumnBatch>, CompletableFuture<?>> consumer,
      Duration timeout) {
    MetadataImage image = metadata.getImage();
    // Replicas may have moved since that version.
    Partition placed =
        partition.withLayout(image.partitions().getOrDefault(partition.id(), partition).layout());
    Stage stage =
        new Stage(
            List.of(new PartitionScan(placed, buckets, List.of())),
            List.of(),
            Output.getDefaultInstance(),
            (scan, _) -> createPlan(scan, planFactory));
    DispatchContext context =
        new DispatchContext(
            image,
            clock.nanoTime() + timeout.toNanos(),
            /* memoryLimitBytes= */ 0,
            /* extraFragmentsAllowed= */ true,
            new ReplicaFailures());

    StageOutput output = dispatcher.startStage(stage, context);
    return consumeOutput(output, consumer).whenComplete((_, _) -> output.close());
  }

  private static Plan createPlan(NodeScan scan, TabletScanner.PlanFactory planFactory) {
    Plan.Builder plan = Plan.newBuilder();
    IntList buckets = new IntArrayList();
    for (TabletScan tablet : scan.tablets()) {
      buckets.add(tablet.bucket());
      plan.addScanReplicas(new NodeScan(scan.nodeId(), List.of(tablet)).toScanReplicas());
    }
    return plan.addAllNodes(planFactory.createPlan(buckets)).build();
  }

  private static CompletableFuture<TabletScanner.Cost> consumeOutput(
      StageOutput output, Function<List<ColumnBatch>, CompletableFuture<?>> consumer) {
    return output
        .fetchBatches()
        .thenCompose(
            fetched -> {
              if (fetched.isEmpty()) {
                ScanStatistics cost = output.sumStatistics();
                return CompletableFuture.completedFuture(
                    new TabletScanner.Cost(cost.scannedRowCount(), cost.nodeNanos()));
              }
              return consumer.apply(fetched).thenCompose(_ -> consumeOutput(output, consumer));
            });
  }
}
