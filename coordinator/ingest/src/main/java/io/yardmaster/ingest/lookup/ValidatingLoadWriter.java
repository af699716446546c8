package io.yardmaster.ingest.lookup;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.common.Futures;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PartitionGuard;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.RowAccounting;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.StreamingTransaction;
import io.yardmaster.ingest.transaction.SumColumn;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.LoadLabel;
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
public final class ValidatingLoadWriter {
  private final KeyLookup lookup;
  private final WriteSchema schema;
  private final CommitOptions options;
  private final ReadSet readSet;
  private final @Nullable Completion completion;
  private final @Nullable CreatedKeys createdKeys;

  /** By partition id, the latest version at which {@link #readSet} is known to be valid. */
  private final Map<Long, Long> readVersions = new TreeMap<>();

  private StreamingTransaction transaction;
  private boolean dependsOnReads;
  private @Nullable ReadValidator validator;

  private record Completion(NewKeyRule rule, StreamingTransaction transaction) {}

  public ValidatingLoadWriter(
      KeyLookup lookup,
      WriteSchema schema,
      CommitOptions options,
      Optional<NewKeyRule> newKeyRule) {
    this.lookup = lookup;
    this.schema = schema;
    this.options = options;
    readSet = newKeyRule.isPresent() ? new KeyReadSet(lookup, newKeyRule.get()) : new SumReadSet();
    transaction = new StreamingTransaction(lookup.context(), schema, options);
    createdKeys =
        newKeyRule
            .filter(NewKeyRule::usesTimeAsSequence)
            .map(rule -> new CreatedKeys(rule, lookup.memory()))
            .orElse(null);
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

  /**
   * Lets {@code readValidator} advance the read versions of the options. Call it before any write.
   */
  public void setReadValidator(ReadValidator readValidator) {
    validator = readValidator;
    dependsOnReads = true;
    options
        .readVersions()
        .forEach(read -> readVersions.put(read.getPartitionId(), read.getVersion()));
  }

  /** See {@link StreamingTransaction#writeRows}. */
  public void writeRows(PartitionedRows rows, LongSupplier deadline) {
    PartitionedRows merged = mergeRows(rows, deadline);
    transaction.writeRows(dependsOnReads ? merged : rows, deadline);
    if (completion != null && !dependsOnReads) {
      completion.transaction().writeRows(merged, deadline);
    }
  }

  /** Blocks until a majority of the replicas has all chunks so far, and throws if it cannot. */
  public void awaitWrites() {
    Futures.await(transaction.getPreviousWrite());
    if (completion != null && !dependsOnReads) {
      Futures.await(completion.transaction().getPreviousWrite());
    }
  }

  /** See {@link StreamingTransaction#commit}. Aborts the transaction if it throws. */
  public CompletableFuture<LoadResult> commit(
      PartitionedRows lastRows, LoadLabel label, LongSupplier deadline) {
    try (readSet;
        createdKeys) {
      PartitionedRows merged = mergeRows(lastRows, deadline);
      if (dependsOnReads) {
        return commitOnReadVersions(merged, label, deadline);
      }
      if (completion != null) {
        completion.transaction().abort();
      }
      return hasUnrelatedDeletion(deadline)
          ? commitOnReadVersions(lastRows, label, deadline)
          : transaction.commit(lastRows, label, deadline);
    } catch (RuntimeException e) {
      abort();
      throw e;
    }
  }

  public void abort() {
    readSet.close();
    if (createdKeys != null) {
      createdKeys.close();
    }
    transaction.abort();
    if (completion != null) {
      completion.transaction().abort();
    }
  }

  /** Replay refuses a commit without read versions after any deletion, whichever keys it had. */
  private boolean hasUnrelatedDeletion(LongSupplier deadline) {
    // No validation could cover the time after a pre-commit.
    if (options.keysReadIndex() == 0 || options.twoPhase()) {
      return false;
    }
    MetadataImage image =
        lookup.awaitCommittedVersions(readVersions.keySet(), deadline.getAsLong());
    return readVersions.keySet().stream()
            .map(id -> PartitionGuard.getLivePartition(image, id).writes())
            .anyMatch(writes -> writes.lastDeletionIndex() > options.keysReadIndex())
        && advanceReadVersions(deadline);
  }

  private CompletableFuture<LoadResult> commitOnReadVersions(
      PartitionedRows lastRows, LoadLabel label, LongSupplier deadline) {
    // The table's other loads wait during the hold, so it includes no rows, and validates only
    // the partitions that change after a first validation.
    transaction.writeRows(lastRows, deadline);
    Futures.await(transaction.getPreviousWrite());
    if (advanceReadVersions(deadline)) {
      Futures.await(
          lookup
              .context()
              .cluster()
              .master()
              .executeAdminRequest(
                  AdminRequest.newBuilder()
                      .setHoldCommitsTableId(schema.tableId())
                      .addAllAwaitedPartitionIds(readVersions.keySet())
                      .setHolderAttemptId(label.getAttemptId())
                      .build()));
      advanceReadVersions(deadline);
    }
    // Replay refuses a version that stays outdated, which also ends the hold.
    transaction.setReadVersions(
        List.copyOf(Maps.transformEntries(readVersions, KeyLookup::createVersion).values()),
        readSet instanceof SumReadSet sums ? sums.getMaxStoredBound() : 0);
    return transaction.commit(new RowBuffer(schema).takeRows(), label, deadline);
  }

  /** Returns whether every partition has advanced to its last committed version. */
  @CanIgnoreReturnValue
  private boolean advanceReadVersions(LongSupplier deadline) {
    MetadataImage image =
        lookup.awaitCommittedVersions(readVersions.keySet(), deadline.getAsLong());
    if (validator != null) {
      return validator.advanceReadVersions(readVersions);
    }
    boolean areAllValid = true;
    for (Map.Entry<Long, Long> entry : readVersions.entrySet()) {
      Partition partition = PartitionGuard.getLivePartition(image, entry.getKey());
      if (readSet.validateAt(partition, image, deadline.getAsLong())) {
        entry.setValue(partition.visibleVersion());
      } else {
        areAllValid = false;
      }
    }
    return areAllValid;
  }

  private PartitionedRows mergeRows(PartitionedRows rows, LongSupplier deadline) {
    MetadataImage image = lookup.context().getImage();
    for (long partitionId : rows.batches().keySet()) {
      readVersions.computeIfAbsent(
          partitionId, id -> PartitionGuard.getLivePartition(image, id).committedVersion());
    }
    switch (readSet) {
      case SumReadSet sums -> checkSums(sums, rows, image, deadline);
      case KeyReadSet keys -> {
        if (completion != null) {
          return completeRows(completion, keys, rows, deadline.getAsLong());
        }
        keys.addExistingKeys(rows, options.keysReadIndex());
      }
    }
    return rows;
  }

  private void checkSums(
      SumReadSet sums, PartitionedRows rows, MetadataImage image, LongSupplier deadline) {
    double unreadBound = sums.getLoadBounds().values().stream().reduce(0.0, Math::max);
    Map<Long, Double> bounds = SumColumn.computeBounds(schema, rows);
    sums.addChunk(bounds, image);
    if (!lookup.mayOverflowSum(sums.getLoadBounds())) {
      bounds
          .keySet()
          .forEach(
              id ->
                  sums.addStoredBound(
                      PartitionGuard.getLivePartition(image, id).writes().sumBound()));
      return;
    }
    dependsOnReads = true;
    SumRangeRule rule =
        new SumRangeRule(image.catalog().getTable(schema.tableId()), schema, unreadBound);
    try (StoredRows stored = new StoredRows(rule.table(), lookup.memory())) {
      readChunk(stored, rule, rows, deadline.getAsLong());
      sums.addStoredBound(rule.computeMaxBound(stored));
      var _ = StoredRows.mergeLoad(rule, rows, _ -> stored);
    }
  }

  private PartitionedRows completeRows(
      Completion target, KeyReadSet keys, PartitionedRows rows, long deadlineNanos) {
    NewKeyRule rule = target.rule();
    try (StoredRows stored = new StoredRows(rule.table(), lookup.memory())) {
      MetadataImage image = readChunk(stored, rule, rows, deadlineNanos);
      keys.addStoredRows(rows, stored, image);
      if (!dependsOnReads && createsKey(rule, rows, stored)) {
        dependsOnReads = true;
        transaction.abort();
        transaction = target.transaction();
      }
      if (createdKeys != null) {
        for (Batch batch : rows.batches().values()) {
          createdKeys.addChunk(batch, stored);
        }
      }
      PartitionedRows merged = StoredRows.mergeLoad(rule, rows, _ -> stored);
      RowAccounting.checkRowCounts(
          rows.getRowCount(), merged.getRowCount(), stored.getOmittedRowCount());
      return merged;
    }
  }

  /** Returns the image at which it read. */
  @CanIgnoreReturnValue
  private MetadataImage readChunk(
      StoredRows stored, MergeRule rule, PartitionedRows rows, long deadlineNanos) {
    MetadataImage image = lookup.awaitCommittedVersions(rows.batches().keySet(), deadlineNanos);
    lookup.readRows(stored, rule, rows.batches(), image, deadlineNanos);
    return image;
  }

  private static boolean createsKey(NewKeyRule rule, PartitionedRows rows, StoredRows stored) {
    return rows.batches().values().stream()
        .anyMatch(
            batch ->
                IntStream.range(0, batch.getRowCount())
                    .anyMatch(row -> rule.createsKey(batch, row, stored)));
  }
}
