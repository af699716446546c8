package io.yardmaster.acceptance.reference;

import static io.yardmaster.acceptance.reference.ValueType.BOOLEAN;
import static io.yardmaster.acceptance.reference.ValueType.DATE;
import static io.yardmaster.acceptance.reference.ValueType.DATETIME;
import static io.yardmaster.acceptance.reference.ValueType.DECIMAL;
import static io.yardmaster.acceptance.reference.ValueType.DOUBLE;
import static io.yardmaster.acceptance.reference.ValueType.INTEGER;
import static io.yardmaster.acceptance.reference.ValueType.STRING;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * A table of each key model. DuckDB keeps all loaded rows with their position, and derives the
 * table's contents with a query.
 */
enum ModelTable {
  DUPLICATE("SELECT * EXCLUDE (position) FROM %s"),
  UNIQUE("SELECT DISTINCT ON (c0, c1) * EXCLUDE (position) FROM %s ORDER BY position DESC"),
  AGGREGATE(
      """
      SELECT c0, c1, sum(c2)::BIGINT c2, max(c3) c3, last(c4 ORDER BY position) c4, min(c5) c5,
        any_value(c6 ORDER BY position DESC) c6, sum(c7) c7, max(c8) c8
      FROM %s GROUP BY c0, c1
      """);

  static final List<ValueType> COLUMN_TYPES =
      List.of(DATE, INTEGER, INTEGER, DECIMAL, STRING, DATE, BOOLEAN, DOUBLE, DATETIME);
  private static final List<String> AGGREGATIONS =
      List.of("", "", "SUM", "MAX", "REPLACE", "MIN", "REPLACE_IF_NOT_NULL", "SUM", "MAX");

  private final String contentsQuery;

  ModelTable(String contentsQuery) {
    this.contentsQuery = contentsQuery;
  }

  String getTableName() {
    return name().toLowerCase(Locale.ROOT) + "_table";
  }

  String formatCreateTable() {
    return """
        CREATE TABLE %s (%s) %s KEY (c0, c1)
        PARTITION BY RANGE (c0) (
          PARTITION p0 VALUES LESS THAN ('2024-02-28'),
          PARTITION p1 VALUES LESS THAN ('2024-02-29'),
          PARTITION p2 VALUES LESS THAN ('2024-04-01'))
        DISTRIBUTED BY HASH (c1) BUCKETS 3 PROPERTIES ('replication_num' = '1')
        """
        .formatted(getTableName(), formatColumns(this == AGGREGATE), name());
  }

  String formatCreateReferenceLog() {
    return "CREATE TABLE %s_log (%s, position BIGINT DEFAULT nextval('positions'))"
        .formatted(getTableName(), formatColumns(false));
  }

  String formatReferenceLoad(String rows) {
    String log = getTableName() + "_log";
    return "INSERT INTO %s (c0, c1, c2, c3, c4, c5, c6, c7, c8) VALUES %s; CREATE OR REPLACE TABLE %s AS %s"
        .formatted(log, rows, getTableName(), contentsQuery.formatted(log));
  }

  private static String formatColumns(boolean withAggregations) {
    return IntStream.range(0, COLUMN_TYPES.size())
        .mapToObj(
            index ->
                "c%d %s %s"
                    .formatted(
                        index,
                        COLUMN_TYPES.get(index).getSqlName(),
                        withAggregations ? AGGREGATIONS.get(index) : ""))
        .collect(joining(", "));
  }
}
