package io.yardmaster.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.yardmaster.common.EventLoop;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.dispatch.DispatchContext;
import io.yardmaster.query.dispatch.ReplicaFailures;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Reads whole tables through the production pruner and scan dispatcher. */
record QueryClient(Scheduler scheduler, Client client, ClientHistory history, ScanPruner pruner) {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  private record QueryRows(Set<Long> partitionIds, long[] values) {
    @Override
    public String toString() {
      return "partitionIds=" + partitionIds + ", values=" + Arrays.toString(values);
    }
  }

  /** Sends one query, and reports whether it was answered. */
  void sendQuery(String tableName, Consumer<Boolean> callback) {
    long startTime = history.startQuery();
    client.sendRequest(
        "query " + startTime,
        (services, image) ->
            scanTable(services, image, image.catalog().getTable(Tables.DATABASE, tableName)),
        rows -> {
          scheduler.incrementCounter("query: answered");
          history.checkQuery(startTime, rows.partitionIds(), rows.values());
          callback.accept(true);
        },
        failure -> {
          scheduler.incrementCounter("query: " + failure.getCode());
          callback.accept(false);
        });
  }

  private CompletableFuture<QueryRows> scanTable(
      CoordinatorHost.Services services, MetadataImage image, Table table) {
    Set<Long> partitionIds =
        table.partitions().getEntries().stream()
            .map(PartitionIndex.Entry::id)
            .collect(Collectors.toSet());
    return scanValues(services, image, table, pruner)
        .thenApply(values -> new QueryRows(partitionIds, values));
  }

  /** Returns the value column of all rows of {@code table}. */
  static CompletableFuture<long[]> scanValues(
      CoordinatorHost.Services services, MetadataImage image, Table table, ScanPruner pruner) {
    List<Column> columns = table.toStorageSchema().getColumnsList();
    PlanNode scanNode =
        PlanNode.newBuilder().setScan(PlanNode.Scan.newBuilder().addAllColumns(columns)).build();
    Stage stage =
        new Stage(
            pruner.selectPartitions(image, table, columns, List.of()),
            List.of(),
            Output.getDefaultInstance(),
            (scan, _) ->
                Plan.newBuilder()
                    .addNodes(scanNode)
                    .addScanReplicas(scan.toScanReplicas())
                    .build());
    long deadlineNanos = services.clientLoop().nanoTime() + QUERY_TIMEOUT.toNanos();
    StageOutput output =
        services
            .dispatcher()
            .startStage(
                stage,
                new DispatchContext(
                    image,
                    deadlineNanos,
                    /* memoryLimitBytes= */ 0,
                    /* extraFragmentsAllowed= */ true,
                    new ReplicaFailures()));
    return readValues(output, LongStream.builder(), services.clientLoop())
        .whenComplete((_, _) -> output.close());
  }

  private static CompletableFuture<long[]> readValues(
      StageOutput output, LongStream.Builder values, EventLoop loop) {
    return output
        .fetchBatches()
        .thenComposeAsync(
            batches -> {
              for (ColumnBatch encoded : batches) {
                Batch batch = BatchCodec.decode(encoded, Tables.TYPES);
                for (int row = 0; row < batch.getRowCount(); row++) {
                  values.add(
                      (Long) requireNonNull(batch.getColumn(Tables.VALUE_COLUMN).getObject(row)));
                }
              }
              return batches.isEmpty()
                  ? CompletableFuture.completedFuture(values.build().toArray())
                  : readValues(output, values, loop);
            },
            loop);
  }
}
