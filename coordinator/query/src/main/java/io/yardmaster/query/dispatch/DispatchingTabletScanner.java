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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Reads before images with the replica choice, retries and hedging of queries. */
public record DispatchingTabletScanner(
    StageDispatcher dispatcher, MetadataView metadata, EventLoop clock) implements TabletScanner {
  @Override
  public CompletableFuture<TabletScanner.Result> scanTablets(
      Partition partition,
      IntList buckets,
      TabletScanner.PlanFactory planFactory,
      LongConsumer sizeCheck,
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
    return collectOutput(output, new ArrayList<>(), 0, sizeCheck)
        .whenComplete((_, _) -> output.close());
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

  private static CompletableFuture<TabletScanner.Result> collectOutput(
      StageOutput output, List<ColumnBatch> batches, long outputBytes, LongConsumer sizeCheck) {
    return output
        .fetchBatches()
        .thenCompose(
            fetched -> {
              if (fetched.isEmpty()) {
                ScanStatistics cost = output.sumStatistics();
                return CompletableFuture.completedFuture(
                    new TabletScanner.Result(
                        batches, outputBytes, cost.scannedRowCount(), cost.nodeNanos()));
              }

              long totalBytes =
                  outputBytes + fetched.stream().mapToLong(ColumnBatch::getSerializedSize).sum();
              sizeCheck.accept(totalBytes);
              batches.addAll(fetched);
              return collectOutput(output, batches, totalBytes, sizeCheck);
            });
  }
}
