package io.yardmaster.acceptance.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Set;

/** The tables and queries of TPC-H, from the generator library's data and resources. */
final class Tpch {
  static final int QUERY_COUNT = 22;

  private Tpch() {}

  static void loadTable(MirroredDatabase database, TpchTable<?> table, double scaleFactor)
      throws IOException, SQLException {
    String key = table.getColumns().getFirst().getColumnName();
    int bucketCount = Set.of("nation", "region").contains(table.getTableName()) ? 1 : 8;
    database.createTable(
        table.getTableName(),
        table.getColumns().stream().map(Tpch::formatColumn).collect(joining(", ")),
        "DUPLICATE KEY(%s) DISTRIBUTED BY HASH(%s) BUCKETS %d".formatted(key, key, bucketCount));
    database.loadLines(
        table.getTableName(),
        Iterables.transform(table.createGenerator(scaleFactor, 1, 1), Tpch::formatLine));
  }

  /** Returns a query as one statement in standard SQL, with a total order. */
  static String readQuery(int number) throws IOException {
    return Resources.toString(
            Resources.getResource(TpchTable.class, "queries/q" + number + ".sql"), UTF_8)
        .replaceAll("decimal '([0-9.]+)'", "$1")
        .replaceAll("date\\(('[0-9-]+')\\)", "DATE $1")
        .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)")
        .replace("value DESC", "value DESC, ps_partkey");
  }

  private static String formatLine(TpchEntity entity) {
    String terminatedFields = entity.toLine();
    return terminatedFields.substring(0, terminatedFields.length() - 1);
  }

  private static String formatColumn(TpchColumn<?> column) {
    String type =
        switch (column.getType().getBase()) {
          case IDENTIFIER -> "BIGINT";
          case INTEGER -> "INT";
          case DATE -> "DATE";
          case DOUBLE -> "DECIMAL(15, 2)";
          case VARCHAR -> "VARCHAR(" + column.getType().getPrecision().orElseThrow() + ")";
        };
    return column.getColumnName() + " " + type + " NOT NULL";
  }
}
