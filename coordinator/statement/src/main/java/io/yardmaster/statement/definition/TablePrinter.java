package io.yardmaster.statement.definition;

import static io.yardmaster.statement.support.SqlQuoting.doubleQuoteString;
import static io.yardmaster.statement.support.SqlQuoting.quoteIdentifier;
import static io.yardmaster.statement.support.SqlQuoting.quoteIdentifiers;
import static io.yardmaster.statement.support.SqlQuoting.quoteString;
import static java.util.stream.Collectors.joining;

import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.statement.support.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints the statement that recreates a table. Tools such as SQLAlchemy parse the layout. */
public final class TablePrinter {
  /** Half of the limit of a definition; the other half is for the columns. */
  private static final int MAX_PARTITION_TEXT_LENGTH = 1 << 19;

  private TablePrinter() {}

  /** Partitions that exceed the limits of one statement follow in ALTER TABLE statements. */
  public static String formatTable(Table table) {
    List<List<String>> groups = groupPartitions(table);
    StringBuilder text = new StringBuilder(formatCreation(table, groups.getFirst()));
    for (List<String> group : groups.subList(1, groups.size())) {
      // Dynamic partitioning may have created some of them.
      text.append("\nALTER TABLE ")
          .append(quoteIdentifier(table.name()))
          .append(
              group.stream()
                  .map(partition -> "\nADD PARTITION IF NOT EXISTS " + partition)
                  .collect(joining(",", "", ";")));
    }
    return text.toString();
  }

  /** Returns the text of each partition, in groups that fit one statement. */
  private static List<List<String>> groupPartitions(Table table) {
    List<ColumnDefinition> columns = Tables.getPartitionColumns(table.definition());
    List<List<String>> groups = new ArrayList<>();
    groups.add(new ArrayList<>());
    int textLength = 0;
    for (PartitionIndex.Entry entry : table.partitions().getEntries()) {
      String text =
          quoteIdentifier(entry.name())
              + " VALUES "
              + formatPartitionValues(entry.definition(), columns)
              + formatPartitionProperties(entry.definition(), table.definition());
      if (groups.getLast().size() == PartitionDecoder.MAX_PARTITIONS_PER_STATEMENT
          || (textLength > 0 && textLength + text.length() > MAX_PARTITION_TEXT_LENGTH)) {
        groups.add(new ArrayList<>());
        textLength = 0;
      }
      groups.getLast().add(text);
      textLength += text.length();
    }
    return groups;
  }

  private static String formatCreation(Table table, List<String> partitions) {
    TableDefinition definition = table.definition();
    StringJoiner lines =
        new StringJoiner("\n").add("CREATE TABLE " + quoteIdentifier(table.name()) + " (");
    lines.add(
        Stream.concat(
                Tables.getVisibleColumns(definition).stream().map(TablePrinter::formatColumn),
                definition.getIndexClausesList().stream())
            .collect(joining(",\n  ", "  ", "\n) ENGINE=OLAP")));
    if (definition.getKeyColumnCount() > 0) {
      lines.add(definition.getKeyModel() + " KEY" + formatNames(Tables.getKeyColumns(definition)));
    }
    if (!definition.getComment().isEmpty()) {
      lines.add("COMMENT " + quoteString(definition.getComment()));
    }
    if (definition.getPartitioning().getKind() != Partitioning.Kind.NONE) {
      lines.add(formatPartitioning(table, partitions));
    }
    List<ColumnDefinition> hashColumns = Tables.getDistributionColumns(definition);
    lines.add(
        "DISTRIBUTED BY "
            + (hashColumns.isEmpty() ? "RANDOM" : "HASH" + formatNames(hashColumns))
            + " BUCKETS "
            + (definition.getDistribution().getIsAutomatic()
                ? "AUTO"
                : String.valueOf(definition.getDistribution().getBucketCount())));
    return lines
        .add(
            TableProperties.getPrintedProperties(definition).entrySet().stream()
                .map(property -> formatProperty(property.getKey(), property.getValue()))
                .collect(joining(",\n", "PROPERTIES (\n", "\n);")))
        .toString();
  }

  /** Returns the default without quotes, or null if the column has none. */
  public static @Nullable String formatDefault(ColumnDefinition column) {
    if (column.getDefaultCurrentTimestamp()) {
      return column.getColumn().getType().equals(Types.DATE) ? "CURRENT_DATE" : "CURRENT_TIMESTAMP";
    }
    return ColumnTypes.formatLiteral(column.getColumn().getDefaultValue(), column);
  }

  /** Returns what follows VALUES in a partition's definition. */
  public static String formatPartitionValues(
      PartitionDefinition partition, List<ColumnDefinition> columns) {
    if (columns.isEmpty()) {
      return "";
    }
    if (partition.getListKeysCount() > 0) {
      return partition.getListKeysList().stream()
          .map(key -> formatKey(key, columns))
          .collect(joining(", ", "IN (", ")"));
    }
    String upperBound =
        partition.hasUpperBound() ? formatKey(partition.getUpperBound(), columns) : "(MAXVALUE)";
    return partition.getLowerBound().getValuesCount() == 0
        ? "LESS THAN " + upperBound
        : "[" + formatKey(partition.getLowerBound(), columns) + ", " + upperBound + ")";
  }

  static String formatColumn(ColumnDefinition column) {
    StringJoiner words =
        new StringJoiner(" ").add(quoteIdentifier(column.getName())).add(column.getDeclaredType());
    if (column.getColumn().getAggregation() != Aggregation.NO_AGGREGATION) {
      words.add(column.getColumn().getAggregation().name());
    }
    words.add(column.getColumn().getNullable() ? "NULL" : "NOT NULL");
    String defaultText = formatDefault(column);
    if (defaultText != null) {
      words
          .add("DEFAULT")
          .add(column.getDefaultCurrentTimestamp() ? defaultText : quoteString(defaultText));
    }
    if (!column.getComment().isEmpty()) {
      words.add("COMMENT").add(quoteString(column.getComment()));
    }
    return words.toString();
  }

  private static String formatPartitioning(Table table, List<String> partitions) {
    Partitioning partitioning = table.definition().getPartitioning();
    List<ColumnDefinition> columns = Tables.getPartitionColumns(table.definition());
    String expression =
        partitioning.getTimeUnit().isEmpty()
            ? formatNames(columns)
            : "(date_trunc(%s, %s))"
                .formatted(
                    quoteIdentifier(columns.getFirst().getName()),
                    quoteString(partitioning.getTimeUnit()));
    return (partitioning.getAutomatic() ? "AUTO " : "")
        + "PARTITION BY "
        + partitioning.getKind()
        + expression
        + partitions.stream()
            .map(partition -> "PARTITION " + partition)
            .collect(joining(",\n", "\n(", ")"));
  }

  private static String formatPartitionProperties(
      PartitionDefinition partition, TableDefinition table) {
    StringJoiner properties = new StringJoiner(", ", " (", ")").setEmptyValue("");
    int bucketCount = partition.getBucketCount();
    if (bucketCount > 0 && bucketCount != table.getDistribution().getBucketCount()) {
      properties.add(formatProperty(PartitionDecoder.BUCKETS, String.valueOf(bucketCount)));
    }
    int replicationFactor = partition.getReplicationFactor();
    if (replicationFactor > 0 && replicationFactor != table.getReplicationFactor()) {
      properties.add(
          formatProperty(TableProperties.REPLICATION_NUM, String.valueOf(replicationFactor)));
    }
    if (PartitionDecoder.isMinimum(partition.getLowerBound(), Tables.getPartitionColumns(table))) {
      properties.add(formatProperty(PartitionDecoder.INCLUDES_NULL, "false"));
    }
    return properties.toString();
  }

  private static String formatProperty(String name, String value) {
    return doubleQuoteString(name) + " = " + doubleQuoteString(value);
  }

  private static String formatKey(PartitionKey key, List<ColumnDefinition> columns) {
    StringJoiner values = new StringJoiner(", ", "(", ")");
    for (int index = 0; index < key.getValuesCount(); index++) {
      String text = ColumnTypes.formatLiteral(key.getValues(index), columns.get(index));
      values.add(text == null ? "NULL" : doubleQuoteString(text));
    }
    return values.toString();
  }

  private static String formatNames(List<ColumnDefinition> columns) {
    return quoteIdentifiers(Tables.getNames(columns));
  }
}
