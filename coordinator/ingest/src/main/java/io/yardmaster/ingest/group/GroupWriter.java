package io.yardmaster.ingest.group;

import com.google.common.collect.Lists;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.lookup.KeyLookup;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.Chunk;
import io.yardmaster.ingest.transaction.CommitDecision;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.LoadTransaction;
import io.yardmaster.ingest.transaction.PagedBatch;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.RowAccounting;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteEffects;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.proto.LoadLabel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Writes and commits one started group, after a lookup of its keys if it needs one. */
final class GroupWriter {
  private final TransactionContext context;
  private final KeyLookup lookup;
  private final RunningGroup running;
  private final LoadGroup group;
  private final List<BufferedLoad> loads;
  private final long deadlineNanos;
  private volatile Map<LoadLabel, YardmasterException> failures = Map.of();

  GroupWriter(TransactionContext context, KeyLookup lookup, RunningGroup running) {
    this.context = context;
    this.lookup = lookup;
    this.running = running;
    group = running.getGroup();
    loads = Lists.transform(group.getLoads(), QueuedLoad::load);
    // The latest deadline, so that one load with a short timeout cannot fail the others.
    deadlineNanos = loads.stream().mapToLong(BufferedLoad::deadlineNanos).max().orElseThrow();
  }

  CompletableFuture<CommitDecision> commitGroup() {
    return CompletableFuture.supplyAsync(
            this::writeRows, context.getRowExecutor(group.getRowBytes()))
        .thenCompose(decision -> decision);
  }

  /** Returns why the lookup left {@code load} out of the transaction, if it did. */
  Optional<YardmasterException> findFailure(BufferedLoad load) {
    return Optional.ofNullable(failures.get(load.label()));
  }

  private CompletableFuture<CommitDecision> writeRows() {
    List<PartitionedRows> rows = Lists.transform(loads, BufferedLoad::rows);
    if (group.hasNewKeyTime()) {
      return lookUpAndWriteRows(rows);
    }
    return encodeRows(group.getSchema(), rows)
        .thenCompose(
            chunks ->
                group.isSecondPhase() || !lookup.mayOverflowSum(addSumBounds(chunks))
                    ? commitChunks(
                        group.getSchema(),
                        chunks,
                        /* omittedRowCount= */ 0,
                        CommitOptions.UNCONDITIONAL)
                    : lookUpAndWriteRows(rows));
  }

  private static Map<Long, Double> addSumBounds(List<Chunk.Rows> chunks) {
    return chunks.stream().map(Chunk::effects).reduce(WriteEffects::plus).orElseThrow().sumBounds();
  }

  private CompletableFuture<CommitDecision> lookUpAndWriteRows(List<PartitionedRows> rows) {
    // Any commit between the lookup and its own would be a conflict.
    running.markExclusive();
    return running
        .getPredecessorsFinished()
        .thenCompose(_ -> holdOtherCommits())
        .thenComposeAsync(
            _ -> mergeAndWriteRows(PartitionedRows.concatenate(group.getSchema(), rows)),
            context.workers());
  }

  /** Keeps other writers from winning against a retry too (S4). */
  private CompletableFuture<?> holdOtherCommits() {
    return group.getFirstLoad().failureCount() == 0
        ? CompletableFuture.allOf()
        : context
            .cluster()
            .master()
            .executeAdminRequest(
                AdminRequest.newBuilder()
                    .setHoldCommitsTableId(group.getSchema().tableId())
                    .addAllAwaitedPartitionIds(group.getPartitionIds())
                    .build());
  }

  private CompletableFuture<CommitDecision> mergeAndWriteRows(PartitionedRows rows) {
    KeyLookup.MergedLoads merged = lookup.mergeLoads(loads, rows, deadlineNanos);
    failures = merged.failures();
    if (failures.size() == loads.size()) {
      throw findFailure(loads.getFirst()).orElseThrow();
    }
    return encodeRows(merged.schema(), List.of(merged.rows()))
        .thenCompose(
            chunks ->
                commitChunks(merged.schema(), chunks, merged.omittedRowCount(), merged.options()));
  }

  private CompletableFuture<List<Chunk.Rows>> encodeRows(
      WriteSchema schema, List<PartitionedRows> rows) {
    return GroupChunks.encodeChunks(context, schema, rows, loads.getFirst().label().getAttemptId());
  }

  private CompletableFuture<CommitDecision> commitChunks(
      WriteSchema schema, List<Chunk.Rows> chunks, long omittedRowCount, CommitOptions options) {
    List<BufferedLoad> writtenLoads =
        loads.stream().filter(load -> !failures.containsKey(load.label())).toList();
    RowAccounting.checkRowCounts(
        writtenLoads.stream().mapToLong(load -> load.rows().getRowCount()).sum(),
        chunks.stream()
            .flatMap(chunk -> chunk.sourceBatches().values().stream())
            .mapToLong(PagedBatch::getRowCount)
            .sum(),
        omittedRowCount);
    List<LoadLabel> labels = writtenLoads.stream().map(this::describeLabel).toList();
    return LoadTransaction.commitRows(
        context, schema, chunks, labels, options, running.getPredecessorsFinished(), deadlineNanos);
  }

  /** Without its own partitions, a load would count as removed with those of another load. */
  private LoadLabel describeLabel(BufferedLoad load) {
    return load.getPartitionIds().size() < group.getPartitionIds().size()
        ? load.label().toBuilder().addAllPartitionIds(new TreeSet<>(load.getPartitionIds())).build()
        : load.label();
  }
}
