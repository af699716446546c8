package io.yardmaster.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.StreamingTransaction;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Sends one row per chunk, with pauses, the way {@code Load} streams a large body. {@code Load}
 * itself would need megabytes of rows for that, and would block the simulation's only thread.
 */
final class StreamingLoad {
  private static final double BROKEN_BODY_PROBABILITY = 0.05;

  private final Scheduler scheduler;
  private final EventLoop clientLoop;
  private final LoadRequest request;
  private final StreamingTransaction transaction;
  private final RowBuffer buffer;
  private final LongSupplier deadline;

  StreamingLoad(Scheduler scheduler, CoordinatorHost.Services services, LoadRequest request) {
    this.scheduler = scheduler;
    this.request = request;
    clientLoop = services.clientLoop();
    TransactionContext context = services.loads().getTransactionContext();
    WriteSchema schema = WriteSchema.ofAllColumns(request.table());
    transaction = new StreamingTransaction(context, schema, request.commitOptions());
    buffer = new RowBuffer(schema);
    deadline = () -> context.createDeadline(request.timeout());
  }

  /** Streams {@code rows} and commits them, or aborts on a failure before the commit. */
  CompletableFuture<LoadResult> loadRows(Batch rows) {
    LoadLabel label =
        LoadLabel.newBuilder()
            .setLabel(request.label())
            .setAttemptId(scheduler.getRandom().nextLong())
            .build();
    CompletableFuture<?> ready = awaitWindow();
    for (int row = 0; row < rows.getRowCount() - 1; row++) {
      PartitionedRows chunk = createChunk(rows, row);
      ready =
          ready
              .thenRun(() -> transaction.writeRows(chunk, deadline))
              .thenCompose(_ -> awaitInput())
              .thenCompose(_ -> awaitWindow());
    }
    PartitionedRows lastChunk = createChunk(rows, rows.getRowCount() - 1);
    return ready
        .thenCompose(_ -> transaction.commit(lastChunk, label, deadline))
        .whenComplete((_, _) -> transaction.abort());
  }

  private CompletableFuture<?> awaitWindow() {
    return transaction.getWindowOpened().thenRunAsync(() -> {}, clientLoop);
  }

  private CompletableFuture<?> awaitInput() {
    return CompletableFuture.runAsync(
        () -> {
          if (scheduler.drawBoolean(BROKEN_BODY_PROBABILITY)) {
            throw new YardmasterException(ErrorCode.INVALID_DATA, "The body ends early");
          }
        },
        task -> clientLoop.schedule(scheduler.drawDuration(1, 2_000), task));
  }

  private PartitionedRows createChunk(Batch rows, int row) {
    PartitionKey key = Tables.createKey((Long) requireNonNull(rows.getColumn(0).getObject(row)));
    buffer.appendRows(
        request.table().partitions().findByKey(key).orElseThrow().id(), rows.slice(row, row + 1));
    return buffer.takeRows();
  }
}
