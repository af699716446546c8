package io.yardmaster.ingest.lookup;

import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PartitionGuard;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.StreamingTransaction;
import io.yardmaster.ingest.transaction.SumColumn;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.protocol.PartitionVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StreamingTransaction} that looks up the keys of the chunks that need it.
 *
 * <p>Whether a partial update creates a key is known only at its end, and its columns are fixed by
 * its first chunk. So one that could is staged twice: as it was sent, and with its time columns.
 * Only the second depends on read versions, and it commits only if a key is new.
 */
public final class CheckedStream {
  private final KeyLookup lookup;
  private final WriteSchema schema;
  private final Map<Long, Double> sumBounds = new HashMap<>();
  private final Map<Long, PartitionVersion> firstVersions = new TreeMap<>();
  private final @Nullable Completion completion;
  private StreamingTransaction transaction;
  private boolean dependsOnReads;

  private record Completion(NewKeyRule rule, StreamingTransaction transaction) {}

  public CheckedStream(
      KeyLookup lookup,
      WriteSchema schema,
      CommitOptions options,
      Optional<NewKeyRule> newKeyRule) {
    this.lookup = lookup;
    this.schema = schema;
    transaction = new StreamingTransaction(lookup.context(), schema, options);
    completion =
        newKeyRule
            .filter(rule -> rule.findRejectionReason().isEmpty())
            .map(
                rule ->
                    new Completion(
                        rule,
                        new StreamingTransaction(
                            lookup.context(), rule.getOutputSchema(), options)))
            .orElse(null);
  }

  /** See {@link StreamingTransaction#writeRows}. */
  public void writeRows(PartitionedRows rows, LongSupplier deadline) {
    PartitionedRows merged = mergeRows(rows, deadline);
    transaction.writeRows(dependsOnReads ? merged : rows, deadline);
    if (completion != null && !dependsOnReads) {
      completion.transaction().writeRows(merged, deadline);
    }
  }

  /** See {@link StreamingTransaction#commit}. */
  public CompletableFuture<LoadResult> commit(
      PartitionedRows lastRows, LoadLabel label, LongSupplier deadline) {
    PartitionedRows merged = mergeRows(lastRows, deadline);
    if (dependsOnReads) {
      transaction.setReadVersions(List.copyOf(firstVersions.values()));
    } else if (completion != null) {
      completion.transaction().abort();
    }
    return transaction.commit(dependsOnReads ? merged : lastRows, label, deadline);
  }

  public void abort() {
    transaction.abort();
    if (completion != null) {
      completion.transaction().abort();
    }
  }

  private PartitionedRows mergeRows(PartitionedRows rows, LongSupplier deadline) {
    MetadataImage image = lookup.context().getImage();
    for (long partitionId : rows.batches().keySet()) {
      firstVersions.computeIfAbsent(
          partitionId,
          id ->
              KeyLookup.createVersion(
                  id, PartitionGuard.getLivePartition(image, id).committedVersion()));
    }
    return completion == null
        ? checkSums(rows, image, deadline)
        : mergeChunk(completion.rule(), rows, deadline.getAsLong());
  }

  private PartitionedRows checkSums(
      PartitionedRows rows, MetadataImage image, LongSupplier deadline) {
    double unreadBound = sumBounds.values().stream().reduce(0.0, Math::max);
    SumColumn.computeBounds(schema, rows)
        .forEach((id, bound) -> sumBounds.merge(id, bound, Double::sum));
    if (!lookup.mayOverflowSum(sumBounds)) {
      return rows;
    }
    dependsOnReads = true;
    MergeRule rule =
        new SumRangeRule(image.catalog().getTable(schema.tableId()), schema, unreadBound);
    return mergeChunk(rule, rows, deadline.getAsLong());
  }

  private PartitionedRows mergeChunk(MergeRule rule, PartitionedRows rows, long deadlineNanos) {
    MetadataImage image = lookup.awaitCommittedVersions(rows.batches().keySet(), deadlineNanos);
    try (StoredRows stored = new StoredRows(rule.table(), lookup.memory())) {
      lookup.readRows(stored, rule, rows.batches().values(), image, deadlineNanos);
      if (completion != null && !dependsOnReads && createsKey(completion.rule(), rows, stored)) {
        dependsOnReads = true;
        transaction.abort();
        transaction = completion.transaction();
      }
      return stored.mergeLoad(rule, rows);
    }
  }

  private static boolean createsKey(NewKeyRule rule, PartitionedRows rows, StoredRows stored) {
    return rows.batches().values().stream()
        .anyMatch(
            batch ->
                IntStream.range(0, batch.getRowCount())
                    .anyMatch(row -> rule.createsKey(batch, row, stored)));
  }
}
