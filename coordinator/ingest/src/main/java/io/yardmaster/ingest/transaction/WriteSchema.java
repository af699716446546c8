package io.yardmaster.ingest.transaction;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.util.List;

/**
 * What all rows of one transaction have in common (W1).
 *
 * @param distributionColumnIds empty for random distribution
 */
public record WriteSchema(
    long databaseId,
    long tableId,
    List<Column> columns,
    boolean partial,
    List<Integer> distributionColumnIds) {

  public static WriteSchema of(Table table, List<ColumnDefinition> columns, boolean partial) {
    return new WriteSchema(
        table.databaseId(),
        table.id(),
        List.copyOf(Lists.transform(columns, ColumnDefinition::getColumn)),
        partial,
        table.definition().getDistribution().getColumnIdsList());
  }

  public static WriteSchema ofAllColumns(Table table) {
    return of(table, table.definition().getColumnsList(), /* partial= */ false);
  }

  public WriteSchema withColumns(List<Column> otherColumns) {
    return new WriteSchema(databaseId, tableId, otherColumns, partial, distributionColumnIds);
  }

  public List<DataType> getTypes() {
    return Lists.transform(columns, Column::getType);
  }

  /** Returns whether the rows have {@code column} with a type from before a widening. */
  public boolean hasEarlierGeneration(Column column) {
    return StoredColumns.hasEarlierGeneration(
        column, id -> findColumnIndexes(List.of(id)).getFirst() >= 0);
  }

  /** Returns the index in {@link #columns} of each column id. */
  public List<Integer> findColumnIndexes(List<Integer> columnIds) {
    List<Integer> writtenIds = Lists.transform(columns, Column::getColumnId);
    return List.copyOf(Lists.transform(columnIds, writtenIds::indexOf));
  }

  /**
   * Returns whether a rewrite has changed the table's key, its distribution or one of the columns.
   */
  public boolean isOutdatedIn(MetadataImage image) {
    Table table = image.catalog().tables().get(tableId);
    if (table == null || !image.supports(Feature.REWRITES)) {
      return false;
    }
    TableDefinition definition = table.definition();
    for (int index = 0; index < definition.getColumnsCount(); index++) {
      ColumnDefinition column = definition.getColumns(index);
      if (index < definition.getKeyColumnCount()
          ? index >= columns.size()
              || columns.get(index).getColumnId() != column.getColumn().getColumnId()
          : column.getFormerIdsCount() > 0
              && columns.stream()
                  .anyMatch(written -> column.getFormerIdsList().contains(written.getColumnId()))) {
        return true;
      }
    }
    return !distributionColumnIds.equals(definition.getDistribution().getColumnIdsList());
  }

  /**
   * Throws {@code CONFLICT} if {@link #isOutdatedIn}. Otherwise the partitions of {@code image}
   * take such rows, and a later switch purges those partitions.
   */
  public void requireCurrent(MetadataImage image) {
    if (isOutdatedIn(image)) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "The table was rewritten by ALTER TABLE during the load. Retry the load");
    }
  }
}
