package io.yardmaster.statement.support;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.Iterables;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinitionOrBuilder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Look-ups in a table's definition. */
public final class Tables {
  private Tables() {}

  /** Returns whether the rows that predate {@code column} read the time at which it was added. */
  public static boolean hasAddedTime(ColumnDefinition column) {
    return column.getDefaultCurrentTimestamp() && column.getColumn().hasDefaultValue();
  }

  public static List<ColumnDefinition> getVisibleColumns(TableDefinitionOrBuilder definition) {
    return definition.getColumnsList().stream().filter(column -> !column.getHidden()).toList();
  }

  /** Returns the index of the column with {@code name}, ignoring case. */
  public static int getColumnIndex(TableDefinitionOrBuilder definition, String name) {
    int index =
        Iterables.indexOf(
            definition.getColumnsList(), column -> column.getName().equalsIgnoreCase(name));
    if (index < 0) {
      throw createError(ErrorCode.COLUMN_NOT_FOUND, "Unknown column '%s'", name);
    }
    return index;
  }

  /** Returns the column with {@code name}, ignoring case. */
  public static ColumnDefinition getColumn(TableDefinitionOrBuilder definition, String name) {
    return definition.getColumns(getColumnIndex(definition, name));
  }

  private static List<ColumnDefinition> getColumnsById(
      TableDefinitionOrBuilder definition, List<Integer> columnIds) {
    return columnIds.stream()
        .map(
            id ->
                Iterables.find(
                    definition.getColumnsList(), column -> column.getColumn().getColumnId() == id))
        .toList();
  }

  public static List<ColumnDefinition> getPartitionColumns(TableDefinitionOrBuilder definition) {
    return getColumnsById(definition, definition.getPartitioning().getColumnIdsList());
  }

  public static List<ColumnDefinition> getDistributionColumns(TableDefinitionOrBuilder definition) {
    return getColumnsById(definition, definition.getDistribution().getColumnIdsList());
  }

  public static List<ColumnDefinition> getKeyColumns(TableDefinitionOrBuilder definition) {
    return definition.getColumnsList().subList(0, definition.getKeyColumnCount());
  }

  public static Optional<ColumnDefinition> findSequenceColumn(TableDefinitionOrBuilder definition) {
    return definition.hasSequenceColumnId()
        ? Optional.of(
            getColumnsById(definition, List.of(definition.getSequenceColumnId())).getFirst())
        : Optional.empty();
  }

  public static List<String> getNames(List<ColumnDefinition> columns) {
    return columns.stream().map(ColumnDefinition::getName).toList();
  }

  /** Returns the named partitions, or all of them if {@code names} is empty. */
  public static List<Partition> getPartitions(
      MetadataImage image, Table table, List<String> names) {
    return table.selectPartitions(names).stream()
        .map(entry -> image.getPartition(entry.id()))
        .toList();
  }

  /** Like {@link #getPartitions}. If {@code names} is empty, the segments of the indexes follow. */
  public static List<Partition> getPartitionsAndSegments(
      MetadataImage image, Table table, List<String> names) {
    Stream<Partition> segments =
        table.companions().stream()
            .filter(_ -> names.isEmpty())
            .flatMap(companion -> companion.getSegmentsList().stream())
            .map(segment -> image.getPartition(segment.getPartitionId()));
    return Stream.concat(getPartitions(image, table, names).stream(), segments).toList();
  }

  public static PartitionStatistics sumStatistics(MetadataImage image, Table table) {
    return getPartitions(image, table, List.of()).stream()
        .map(Partition::statistics)
        .reduce(PartitionStatistics.EMPTY, PartitionStatistics::plus);
  }
}
