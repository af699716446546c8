package io.yardmaster.ingest.stream;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.yardmaster.cluster.ColumnHistory;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.DataType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Follows column DDL during a load that matches JSON keys with the table's columns. A sender may
 * alter the table, on any coordinator, and then use the new name in the same load.
 */
final class ColumnChanges {
  /** Bounds the memory of {@link #ignoredKeys}, and the number of read barriers. */
  private static final int MAX_IGNORED_KEY_CHARACTERS = 8 * 1024;

  private final MetadataView metadata;
  private final LongSupplier readByteCount;
  private final LongSupplier receivedByteCount;
  private final Set<String> ignoredKeys = new HashSet<>();

  /** The results of {@link #resolveKey}, which the parser caches, by lower-case key. */
  private final Map<String, Integer> columnIdsByResolvedKey = new HashMap<>();

  /** The lower-case names that DDL has given columns during the load, including dropped columns. */
  private final SetMultimap<Integer, String> namesByColumnId = HashMultimap.create();

  private final long startJournalIndex;
  private ColumnHistory history;
  private long ignoredKeyCharacters;
  private Table currentTable;

  /** Whether the table was altered since the last {@link #checkRejection}. */
  private boolean hasUncheckedChange;

  /** {@link #currentTable} has all DDL that preceded this many bytes of the body. */
  private long coveredByteCount;

  /** Has all DDL that preceded the rows which the load has begun to convert. */
  private CompletableFuture<Table> tableAfterConvertedRows;

  /** The bytes that had arrived when {@link #findModifiedTable} last started a read barrier. */
  private long barrierByteCount;

  /** The last argument of {@link #copyModifiedColumns} from {@link #currentTable}. */
  private TableDefinition comparedDefinition;

  /**
   * {@code table} is as of {@code startJournalIndex}, and {@code history} is no later.
   *
   * @param receivedByteCount a position up to which all bytes of the body have arrived
   */
  ColumnChanges(
      MetadataView metadata,
      Table table,
      long startJournalIndex,
      ColumnHistory history,
      LongSupplier readByteCount,
      LongSupplier receivedByteCount) {
    this.startJournalIndex = startJournalIndex;
    this.history = history;
    this.metadata = metadata;
    this.readByteCount = readByteCount;
    this.receivedByteCount = receivedByteCount;
    currentTable = table;
    tableAfterConvertedRows = CompletableFuture.completedFuture(table);
    comparedDefinition = table.definition();
  }

  static boolean hasFormerNames(Table table) {
    return table.definition().getColumnsList().stream()
        .anyMatch(column -> column.getFormerNamesCount() > 0);
  }

  /**
   * Returns the column that an unmapped key names now, or else named before a RENAME. Without one,
   * the key stays ignored.
   */
  Optional<ColumnDefinition> resolveKey(String key) {
    String lowerCaseKey = key.toLowerCase(Locale.ROOT);
    if (ignoredKeys.contains(lowerCaseKey)) {
      return Optional.empty();
    }
    Optional<ColumnDefinition> column = Optional.empty();
    if (!hasUntrackedKeys()) {
      column = refreshTable().findColumn(key).filter(found -> !found.getHidden());
    }
    column = column.or(() -> currentTable.findRenamedColumn(key));
    if (column.isPresent()) {
      columnIdsByResolvedKey.put(lowerCaseKey, getId(column.get()));
    } else if (!hasUntrackedKeys()) {
      ignoredKeys.add(lowerCaseKey);
      ignoredKeyCharacters += key.length();
    }
    return column;
  }

  /**
   * Call it before each block is converted, for as long as the load can change its columns. Returns
   * {@code mappedTable} with the types that MODIFY COLUMN has since given it, unless an earlier
   * block may have followed that statement too. {@link #checkPrecisions} then fails the load.
   *
   * <p>A block does not wait for a read barrier. Its barrier is read only if the next one differs.
   * One barrier serves all blocks whose bytes had arrived at its start.
   */
  Optional<Table> findModifiedTable(Table mappedTable) {
    if (!findTable(metadata.getImage(), currentTable)
        .definition()
        .equals(currentTable.definition())) {
      var _ = refreshTable();
    }
    Table knownTable = currentTable;
    Optional<Table> modified = Optional.empty();
    if (!knownTable.definition().equals(comparedDefinition)) {
      comparedDefinition = knownTable.definition();
      modified =
          copyModifiedColumns(mappedTable, knownTable)
              .filter(
                  _ ->
                      copyModifiedColumns(mappedTable, Futures.await(tableAfterConvertedRows))
                          .isEmpty());
    }
    if (coveredByteCount >= readByteCount.getAsLong()) {
      tableAfterConvertedRows = CompletableFuture.completedFuture(knownTable);
    } else if (barrierByteCount < readByteCount.getAsLong()) {
      barrierByteCount = receivedByteCount.getAsLong();
      tableAfterConvertedRows =
          metadata.awaitReadBarrier().thenApply(image -> findTable(image, knownTable));
    }
    return modified;
  }

  /** Keeps the mapped names. Returns empty if no column differs. */
  private static Optional<Table> copyModifiedColumns(Table mappedTable, Table source) {
    Map<Integer, ColumnDefinition> columnsById = indexColumns(source);
    TableDefinition.Builder definition = mappedTable.definition().toBuilder();
    boolean isModified = false;
    for (int index = 0; index < definition.getColumnsCount(); index++) {
      ColumnDefinition mapped = definition.getColumns(index);
      ColumnDefinition current = columnsById.getOrDefault(getId(mapped), mapped);
      // The rows that are not yet converted already have the text of their defaults.
      if (current.getDefaultCurrentTimestamp() == mapped.getDefaultCurrentTimestamp()
          && (!storesSameValues(mapped, current)
              || current.getMaxLength() != mapped.getMaxLength())) {
        definition.setColumns(index, current.toBuilder().setName(mapped.getName()));
        isModified = true;
      }
    }
    return isModified
        ? Optional.of(mappedTable.withDefinition(definition.build()))
        : Optional.empty();
  }

  /** Throws {@code CONFLICT} if a resolved key or a mapped name has passed to another column. */
  void checkMappedNames(Table mappedTable) {
    var _ = refreshTable();
    namesByColumnId.forEach(
        (id, name) -> {
          if (!columnIdsByResolvedKey.getOrDefault(name, id).equals(id)
              || mappedTable.findColumn(name).filter(mapped -> getId(mapped) != id).isPresent()) {
            throw createConflict(name);
          }
        });
  }

  /** Throws {@code CONFLICT} if the load stores values in an outdated form, such as rounded. */
  void checkPrecisions(Table mappedTable, boolean mayHaveNulledValue) {
    checkTypes(mappedTable, /* rejectsRow= */ false, mayHaveNulledValue);
  }

  /** Throws {@code CONFLICT} if DDL may be why a row is rejected, so that a retry could load it. */
  void checkRejection(Table mappedTable) {
    var _ = refreshTable();
    if (hasUncheckedChange) {
      checkMappedNames(mappedTable);
      checkIgnoredKeys(mappedTable);
      checkTypes(mappedTable, /* rejectsRow= */ true, /* mayHaveNulledValue= */ false);
      hasUncheckedChange = false;
    }
  }

  /** Throws {@code CONFLICT} if a key whose values were ignored has become a column. */
  void checkIgnoredKeys(Table mappedTable) {
    for (ColumnDefinition column : refreshTable().definition().getColumnsList()) {
      boolean isUnmapped = mappedTable.findColumn(column.getName()).isEmpty();
      if ((hasUntrackedKeys() && isUnmapped)
          || namesByColumnId.get(getId(column)).stream()
              .anyMatch(
                  name -> ignoredKeys.contains(name) && mappedTable.findColumn(name).isEmpty())) {
        throw createConflict(column.getName());
      }
    }
  }

  /**
   * A longer string limit or a dropped column affects only the rows that are rejected, and a wider
   * range also the values that become NULL.
   */
  private void checkTypes(Table mappedTable, boolean rejectsRow, boolean mayHaveNulledValue) {
    Map<Integer, ColumnDefinition> columnsById = indexColumns(refreshTable());
    for (ColumnDefinition mapped : mappedTable.definition().getColumnsList()) {
      ColumnDefinition current = columnsById.get(getId(mapped));
      boolean acceptsMoreValues =
          current == null || current.getMaxLength() != mapped.getMaxLength();
      if ((acceptsMoreValues && rejectsRow)
          || (current != null
              && !storesSameValues(mapped, current)
              && (rejectsRow || mayHaveNulledValue || !widensOnlyRange(mapped, current)))) {
        throw createTypeConflict(mapped);
      }
    }
  }

  static YardmasterException createTypeConflict(ColumnDefinition mapped) {
    return new YardmasterException(
        ErrorCode.CONFLICT,
        "Column %s was modified or dropped while the load read it as %s. Retry the load"
            .formatted(mapped.getName(), mapped.getDeclaredType()));
  }

  private static Map<Integer, ColumnDefinition> indexColumns(Table table) {
    return Maps.uniqueIndex(table.definition().getColumnsList(), ColumnChanges::getId);
  }

  /** Returns {@code table} itself if it was dropped, which the commit refuses. */
  private static Table findTable(MetadataImage image, Table table) {
    return image.catalog().findTable(table.id()).orElse(table);
  }

  /** Returns whether each text that {@code mapped} takes has the same value in {@code current}. */
  private static boolean widensOnlyRange(ColumnDefinition mapped, ColumnDefinition current) {
    DataType from = mapped.getColumn().getType();
    DataType to = current.getColumn().getType();
    return (Types.isInteger(from) && Types.isInteger(to))
        || (Types.isDecimal(from) && Types.isDecimal(to) && from.getScale() == to.getScale());
  }

  private static boolean storesSameValues(ColumnDefinition mapped, ColumnDefinition current) {
    return mapped.getColumn().equals(current.getColumn())
        && mapped.getDatetimePrecision() == current.getDatetimePrecision()
        && mapped.getDefaultCurrentTimestamp() == current.getDefaultCurrentTimestamp()
        && ColumnValues.holdsJson(mapped) == ColumnValues.holdsJson(current);
  }

  private void recordNames(Command.AlterTable command) {
    if (command.getTableId() == currentTable.id()) {
      hasUncheckedChange = true;
      for (ColumnDefinition column : command.getDefinition().getColumnsList()) {
        namesByColumnId.put(getId(column), column.getName().toLowerCase(Locale.ROOT));
      }
    }
  }

  private static int getId(ColumnDefinition column) {
    return StoredColumns.getOriginalId(column.getColumn());
  }

  private boolean hasUntrackedKeys() {
    return ignoredKeyCharacters > MAX_IGNORED_KEY_CHARACTERS;
  }

  private Table refreshTable() {
    if (coveredByteCount < readByteCount.getAsLong()) {
      coveredByteCount = readByteCount.getAsLong();
      currentTable = findTable(Futures.await(metadata.awaitReadBarrier()), currentTable);
      history =
          history.readCommands(
              startJournalIndex,
              this::recordNames,
              () -> {
                throw new YardmasterException(
                    ErrorCode.CONFLICT,
                    "The coordinator installed a metadata snapshot during the load, and may have missed column changes. Retry the load");
              });
    }
    return currentTable;
  }

  private static YardmasterException createConflict(String columnName) {
    return new YardmasterException(
        ErrorCode.CONFLICT,
        "Column %s was added or renamed after the load had resolved that JSON key. Retry the load"
            .formatted(columnName));
  }
}
