package io.yardmaster.ingest.stream;

import com.google.common.collect.Maps;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Follows column DDL during a load that matches JSON keys with the table's columns. A sender may
 * alter the table, on any coordinator, and then use the new name in the same load.
 */
final class ColumnChanges {
  /** Bounds the memory of {@link #ignoredKeys}, and the number of read barriers. */
  private static final int MAX_IGNORED_KEY_CHARACTERS = 8 * 1024;

  private final MetadataView metadata;
  private final LongSupplier readByteCount;
  private final Set<String> ignoredKeys = new HashSet<>();
  private long ignoredKeyCharacters;
  private final Map<String, Integer> columnIdsByResolvedKey =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private Table currentTable;

  /** The definition at the last {@link #checkRejection}. */
  private TableDefinition checkedDefinition;

  /** {@link #currentTable} has all DDL that preceded this many bytes of the body. */
  private long coveredByteCount;

  ColumnChanges(MetadataView metadata, Table table, LongSupplier readByteCount) {
    this.metadata = metadata;
    this.readByteCount = readByteCount;
    currentTable = table;
    checkedDefinition = table.definition();
  }

  /**
   * Returns the column that an unmapped key names now, or else named before a RENAME. Without one,
   * the key stays ignored.
   */
  Optional<ColumnDefinition> resolveKey(String key) {
    if (ignoredKeys.contains(key.toLowerCase(Locale.ROOT))) {
      return Optional.empty();
    }
    if (!hasUntrackedKeys()) {
      Optional<ColumnDefinition> column =
          refreshTable().findColumn(key).filter(found -> !found.getHidden());
      if (column.isPresent()) {
        columnIdsByResolvedKey.put(key, column.get().getColumn().getColumnId());
        return column;
      }
      ignoredKeys.add(key.toLowerCase(Locale.ROOT));
      ignoredKeyCharacters += key.length();
    }
    return currentTable.findRenamedColumn(key);
  }

  /**
   * Throws {@code CONFLICT} if a name in {@code mappedTable}, or a resolved key, has passed to
   * another column.
   */
  void checkMappedNames(Table mappedTable) {
    for (ColumnDefinition column : refreshTable().definition().getColumnsList()) {
      int columnId = column.getColumn().getColumnId();
      int mappedId =
          mappedTable
              .findColumn(column.getName())
              .map(mapped -> mapped.getColumn().getColumnId())
              .orElse(columnIdsByResolvedKey.getOrDefault(column.getName(), columnId));
      if (mappedId != columnId) {
        throw createConflict(column);
      }
    }
  }

  /** Throws {@code CONFLICT} if the load rounds a column to fewer digits than it now has. */
  void checkPrecisions(Table mappedTable) {
    checkWidths(mappedTable, ColumnDefinition::getDatetimePrecision);
  }

  /** Throws {@code CONFLICT} if DDL may be why a row is rejected, so that a retry could load it. */
  void checkRejection(Table mappedTable) {
    TableDefinition definition = refreshTable().definition();
    if (!definition.equals(checkedDefinition)) {
      checkMappedNames(mappedTable);
      checkWidths(mappedTable, ColumnDefinition::getMaxLength);
      checkedDefinition = definition;
    }
  }

  private void checkWidths(Table mappedTable, ToIntFunction<ColumnDefinition> getWidth) {
    Map<Integer, ColumnDefinition> mappedById =
        Maps.uniqueIndex(
            mappedTable.definition().getColumnsList(), column -> column.getColumn().getColumnId());
    for (ColumnDefinition column : refreshTable().definition().getColumnsList()) {
      ColumnDefinition mapped = mappedById.get(column.getColumn().getColumnId());
      if (mapped != null && getWidth.applyAsInt(mapped) != getWidth.applyAsInt(column)) {
        throw new YardmasterException(
            ErrorCode.CONFLICT,
            "Column %s was widened during the load. Retry the load".formatted(column.getName()));
      }
    }
  }

  /** Throws {@code CONFLICT} if a key whose values were ignored has become a column. */
  void checkIgnoredKeys(Table mappedTable) {
    for (ColumnDefinition column : refreshTable().definition().getColumnsList()) {
      if (mappedTable.findColumn(column.getName()).isEmpty()
          && (hasUntrackedKeys()
              || ignoredKeys.contains(column.getName().toLowerCase(Locale.ROOT)))) {
        throw createConflict(column);
      }
    }
  }

  private boolean hasUntrackedKeys() {
    return ignoredKeyCharacters > MAX_IGNORED_KEY_CHARACTERS;
  }

  private Table refreshTable() {
    if (coveredByteCount < readByteCount.getAsLong()) {
      coveredByteCount = readByteCount.getAsLong();
      // The commit refuses a dropped table.
      currentTable =
          Futures.await(metadata.awaitReadBarrier())
              .catalog()
              .findTable(currentTable.id())
              .orElse(currentTable);
    }
    return currentTable;
  }

  private static YardmasterException createConflict(ColumnDefinition column) {
    return new YardmasterException(
        ErrorCode.CONFLICT,
        "Column %s was added or renamed after the load had resolved that JSON key. Retry the load"
            .formatted(column.getName()));
  }
}
