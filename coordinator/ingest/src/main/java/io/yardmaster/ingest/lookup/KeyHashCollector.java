package io.yardmaster.ingest.lookup;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.ingest.transaction.DeleteMarker;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.LoadKeys;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Collects the keys that one load deletes or needs, so that it conflicts only with writes of the
 * same keys.
 */
public final class KeyHashCollector {
  /** A longer list is left out, which makes the load conflict by partition. */
  private static final int MAX_KEY_COUNT = 65_536;

  private final int keyColumnCount;
  private final DeleteMarker deleteMarker;
  private final boolean requiresKeys;
  private final LongSet deletedHashes = new LongOpenHashSet(0);
  private final LongSet requiredHashes = new LongOpenHashSet(0);

  private KeyHashCollector(Table table, WriteSchema schema, boolean requiresKeys) {
    keyColumnCount = table.definition().getKeyColumnCount();
    deleteMarker = DeleteMarker.of(table, schema);
    this.requiresKeys = requiresKeys;
  }

  /** Returns a collector if partial updates of {@code table} can depend on its keys. */
  public static Optional<KeyHashCollector> find(
      Table table, WriteSchema schema, boolean requiresKeys) {
    return table.hasKeyDependentUpdates()
        ? Optional.of(new KeyHashCollector(table, schema, requiresKeys))
        : Optional.empty();
  }

  public void addRows(Batch rows, RowSelection selection) {
    IntPredicate isDeletion = row -> deleteMarker.index() >= 0 && deleteMarker.isSet(rows, row);
    addHashes(deletedHashes, rows, isDeletion.and(selection::isSelected));
    if (requiresKeys) {
      addHashes(requiredHashes, rows, isDeletion.negate().and(selection::isSelected));
    }
  }

  public void describeKeys(LoadKeys.Builder keys) {
    if (deletedHashes.size() <= MAX_KEY_COUNT) {
      keys.setDeleted(sortHashes(deletedHashes));
    }
    if (requiresKeys && requiredHashes.size() <= MAX_KEY_COUNT) {
      keys.setRequired(sortHashes(requiredHashes));
    }
  }

  private void addHashes(LongSet target, Batch rows, IntPredicate includesRow) {
    if (target.size() <= MAX_KEY_COUNT
        && IntStream.range(0, rows.getRowCount()).anyMatch(includesRow)) {
      for (long hash : RowHashes.hashRows(rows.retainRows(includesRow), keyColumnCount)) {
        target.add(hash);
      }
    }
  }

  private static LoadKeys.Hashes.Builder sortHashes(LongSet hashes) {
    LoadKeys.Hashes.Builder result = LoadKeys.Hashes.newBuilder();
    hashes.longStream().sorted().forEachOrdered(result::addValues);
    return result;
  }
}
