package io.yardmaster.benchmark.production.data;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A table with the core columns of its kind, followed by attributes up to {@code columnCount}.
 *
 * @param partitionCount the days up to and including today
 */
public record FactTable(
    String name,
    TableKind kind,
    int columnCount,
    Attributes attributes,
    int partitionCount,
    int bucketCount) {
  private static final int MIN_WIDE_COLUMN_COUNT = 100;
  private static final int WIDE_PARTIAL_ATTRIBUTE_COUNT = 2 * Attributes.BLOCK_SIZE;

  public int getTabletCount() {
    return partitionCount * bucketCount;
  }

  /** Returns the number of attributes in a full row, or in a partial update. */
  int countAttributes(boolean isPartial) {
    if (isPartial) {
      return columnCount >= MIN_WIDE_COLUMN_COUNT ? WIDE_PARTIAL_ATTRIBUTE_COUNT : 0;
    }
    return Math.max(0, columnCount - kind.columns.size());
  }

  List<CoreColumn> listCoreColumns(boolean isPartial) {
    return kind.columns.stream().filter(column -> !isPartial || column.isInPartialUpdate).toList();
  }

  public List<String> listColumnNames(boolean isPartial) {
    List<String> names = new ArrayList<>();
    listCoreColumns(isPartial).forEach(column -> names.add(column.getColumnName()));
    for (int index = 0; index < countAttributes(isPartial); index++) {
      names.add(Attributes.formatName(index));
    }
    return names;
  }

  /** Returns the column definitions of CREATE TABLE, separated by commas. */
  public String formatColumnDefinitions() {
    List<String> definitions = new ArrayList<>();
    for (CoreColumn column : kind.columns) {
      boolean isSum = column == CoreColumn.WEIGHT_GRAMS || column == CoreColumn.AUDIT_CODE;
      String aggregation = definitions.size() < kind.keyColumnCount ? "" : formatAggregation(isSum);
      definitions.add(
          column.getColumnName() + " " + column.type + aggregation + " " + column.constraint);
    }
    for (int index = 0; index < countAttributes(false); index++) {
      definitions.add(
          Attributes.formatName(index)
              + " "
              + Attributes.getType(index)
              + formatAggregation(false));
    }
    return String.join(", ", definitions);
  }

  public List<String> listKeyColumnNames() {
    return kind.columns.stream()
        .limit(kind.keyColumnCount)
        .map(CoreColumn::getColumnName)
        .collect(Collectors.toList());
  }

  public String formatCreateStatement(DataClock clock) {
    // A table that is partitioned by time also needs tomorrow, in case the run passes midnight.
    String partitions =
        kind.partitionColumn.isEmpty()
            ? ""
            : "PARTITION BY RANGE (%s) (FROM ('%s') TO ('%s') INTERVAL 1 DAY)"
                .formatted(
                    kind.partitionColumn,
                    clock.formatDate(1 - partitionCount),
                    clock.formatDate(kind.isTracking() ? 2 : 1));
    return "CREATE TABLE %s (%s%s) %s KEY (%s) %s DISTRIBUTED BY HASH (shipment_id) BUCKETS %d%s"
        .formatted(
            name,
            formatColumnDefinitions(),
            kind.isTracking() ? ", INDEX tracking_index (tracking_number) USING INVERTED" : "",
            kind.keyModel,
            String.join(", ", listKeyColumnNames()),
            partitions,
            bucketCount,
            kind.isTracking() ? " PROPERTIES ('colocate_with' = 'tracking')" : "");
  }

  private String formatAggregation(boolean isSum) {
    if (kind != TableKind.TOTALS) {
      return "";
    }
    return isSum ? " SUM" : " REPLACE";
  }
}
