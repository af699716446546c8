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
import io.yardmaster.ingest.transaction.SharedIndexEntries;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.proto.LoadLabel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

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

  /** Without {@code sharedEntries}, the group writes its own index entries. */
  CompletableFuture<CommitDecision> commitGroup(
      @Nullable CompletableFuture<SharedIndexEntries> sharedEntries) {
    Executor executor = context.getRowExecutor(group.getRowBytes());
    return sharedEntries == null
        ? CompletableFuture.supplyAsync(() -> writeRows(null), executor)
            .thenCompose(decision -> decision)
        : sharedEntries.thenComposeAsync(this::writeRows, executor);
  }

  /** Returns why the lookup left {@code load} out of the transaction, if it did. */
  Optional<YardmasterException> findFailure(BufferedLoad load) {
    return Optional.ofNullable(failures.get(load.label()));
  }

  private CompletableFuture<CommitDecision> writeRows(@Nullable SharedIndexEntries sharedEntries) {
    // A later load's rows follow an earlier one's, so they win within the version too (R4).
    PartitionedRows rows =
        PartitionedRows.concatenate(group.getSchema(), Lists.transform(loads, BufferedLoad::rows));
    if (!group.hasNewKeyTime()) {
      Chunk.Rows chunk = encodeRows(group.getSchema(), rows, sharedEntries);
      if (group.isSecondPhase() || !lookup.mayOverflowSum(chunk.effects().sumBounds())) {
        CompletableFuture<Void> commitPermit =
            sharedEntries == null
                ? running.getPredecessorsFinished()
                : CompletableFuture.allOf(
                    running.getPredecessorsFinished(), sharedEntries.visible());
        return commitChunk(
            group.getSchema(),
            chunk,
            /* omittedRowCount= */ 0,
            CommitOptions.UNCONDITIONAL,
            commitPermit);
      }
    }
    // Any commit between the lookup and its own would be a conflict.
    running.markExclusive();
    return running
        .getPredecessorsFinished()
        .thenCompose(_ -> holdOtherCommits())
        .thenComposeAsync(_ -> mergeAndWriteRows(rows), context.workers());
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
    return commitChunk(
        merged.schema(),
        encodeRows(merged.schema(), merged.rows(), /* sharedEntries= */ null),
        merged.omittedRowCount(),
        merged.options(),
        running.getPredecessorsFinished());
  }

  /** One chunk for all rows, because a node rewrites a rowset that has several. */
  private Chunk.Rows encodeRows(
      WriteSchema schema, PartitionedRows rows, @Nullable SharedIndexEntries sharedEntries) {
    return Chunk.Rows.encode(
        schema, rows, context.getImage(), loads.getFirst().label().getAttemptId(), sharedEntries);
  }

  private CompletableFuture<CommitDecision> commitChunk(
      WriteSchema schema,
      Chunk.Rows chunk,
      long omittedRowCount,
      CommitOptions options,
      CompletableFuture<Void> commitPermit) {
    List<BufferedLoad> writtenLoads =
        loads.stream().filter(load -> !failures.containsKey(load.label())).toList();
    RowAccounting.checkRowCounts(
        writtenLoads.stream().mapToLong(load -> load.rows().getRowCount()).sum(),
        chunk.sourceBatches().values().stream().mapToLong(PagedBatch::getRowCount).sum(),
        omittedRowCount);
    List<LoadLabel> labels = writtenLoads.stream().map(this::describeLabel).toList();
    return LoadTransaction.commitRows(
        context, schema, chunk, labels, options, commitPermit, deadlineNanos);
  }

  /** Without its own partitions, a load would count as removed with those of another load. */
  private LoadLabel describeLabel(BufferedLoad load) {
    return load.getPartitionIds().size() < group.getPartitionIds().size()
        ? load.label().toBuilder().addAllPartitionIds(new TreeSet<>(load.getPartitionIds())).build()
        : load.label();
  }
}
