package io.yardmaster.ingest;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.lookup.DeletedKeys;
import io.yardmaster.ingest.lookup.KeyHashCollector;
import io.yardmaster.ingest.lookup.KeyLookup;
import io.yardmaster.ingest.lookup.NewKeyRule;
import io.yardmaster.ingest.lookup.RowSizeRule;
import io.yardmaster.ingest.lookup.RowSizeTracker;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.LoadKeys;
import io.yardmaster.metadata.proto.LoadLabel;
import java.time.LocalDateTime;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Checks the rows of a {@link Load} against the stored rows of their keys, and describes those keys
 * for the master's own checks. Used by the load's thread.
 */
final class LoadKeyChecks implements AutoCloseable {

  private final LoadRequest request;
  private final KeyLookup lookup;
  private final LocalDateTime localStartTime;
  private final Optional<NewKeyRule> newKeyRule;
  private final Optional<DeletedKeys> deletedKeys;
  private final Optional<KeyHashCollector> keyHashes;
  private final RowSizeTracker rowSizeTracker;

  LoadKeyChecks(
      LoadRequest request, WriteSchema schema, LocalDateTime localStartTime, KeyLookup lookup) {
    this.request = request;
    this.lookup = lookup;
    this.localStartTime = localStartTime;
    boolean twoPhase = request.commitOptions().twoPhase();
    // An UPDATE has read its keys already.
    newKeyRule =
        request.commitOptions().readVersions().isEmpty()
            ? NewKeyRule.find(request.table(), schema, localStartTime, twoPhase)
            : Optional.empty();
    deletedKeys = newKeyRule.map(rule -> new DeletedKeys(rule, lookup.memory()));
    rowSizeTracker = new RowSizeTracker(lookup.memory());
    keyHashes = KeyHashCollector.find(request.table(), schema, newKeyRule.isPresent() && twoPhase);
  }

  Optional<NewKeyRule> findNewKeyRule() {
    return newKeyRule;
  }

  /** Returns the rule for the same rows, translated to the {@code schema} of a rewritten table. */
  Optional<NewKeyRule> findNewKeyRule(Table table, WriteSchema schema) {
    return newKeyRule.flatMap(
        _ -> NewKeyRule.find(table, schema, localStartTime, request.commitOptions().twoPhase()));
  }

  /** Removes the rows from {@code selection} that the stored rows of their keys do not allow. */
  void rejectRows(
      Table table,
      WriteSchema schema,
      Batch rows,
      RowSelection selection,
      LongSupplier deadlineSupplier) {
    newKeyRule.ifPresent(
        rule ->
            lookup.rejectNewKeys(
                rule, request.partitionNames(), rows, selection, deadlineSupplier.getAsLong()));
    RowSizeRule.find(table, schema)
        .ifPresent(
            rule ->
                lookup.rejectOversizedRows(
                    rule,
                    rowSizeTracker,
                    request.partitionNames(),
                    rows,
                    selection,
                    deadlineSupplier.getAsLong()));
  }

  /** Records the keys of the selected rows, which the load has accepted. */
  void addRows(Batch rows, RowSelection selection) {
    keyHashes.ifPresent(hashes -> hashes.addRows(rows, selection));
    deletedKeys.ifPresent(keys -> keys.addRows(rows.retainRows(selection::isSelected)));
  }

  /** Only a group merges all rows of a load in order, and so can complete a rewritten key. */
  void requireNoRewrittenKey() {
    deletedKeys.ifPresent(DeletedKeys::requireNoRewrittenKey);
  }

  /** Returns {@code label} with the recorded keys. */
  LoadLabel describeKeys(LoadLabel label) {
    LoadKeys.Builder builder = LoadKeys.newBuilder();
    keyHashes.ifPresent(hashes -> hashes.describeKeys(builder));
    rowSizeTracker.describeKeys(builder);
    LoadKeys keys = builder.build();
    return keys.equals(LoadKeys.getDefaultInstance())
        ? label
        : label.toBuilder().setKeys(keys).build();
  }

  @Override
  public void close() {
    deletedKeys.ifPresent(DeletedKeys::close);
    rowSizeTracker.close();
  }
}
