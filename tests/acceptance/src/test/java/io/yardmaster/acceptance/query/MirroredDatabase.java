package io.yardmaster.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A database with the same tables in a cluster and in DuckDB, whose answers it compares. */
final class MirroredDatabase implements AutoCloseable {
  private static final int LINES_PER_LOAD = 200_000;

  /** How long each system took to return all rows of one query. */
  record Timings(Duration cluster, Duration duckDb) {}

  private final CoordinatorClient client;
  private final String name;
  private final Connection cluster;
  private final Connection duckDb;

  MirroredDatabase(CoordinatorClient client, String name) throws SQLException {
    this.client = client;
    this.name = name;
    cluster = client.openConnection();
    duckDb = DriverManager.getConnection("jdbc:duckdb:");
    executeOnCluster("CREATE DATABASE " + name);
    executeOnCluster("USE " + name);
    executeStatement(duckDb, "SET default_null_order = 'nulls_first_on_asc_last_on_desc'");
  }

  void executeOnCluster(String sql) throws SQLException {
    executeStatement(cluster, sql);
  }

  /** {@code storageClauses} follow the column list in the cluster's statement only. */
  void createTable(String table, String columns, String storageClauses) throws SQLException {
    executeOnCluster("CREATE TABLE %s (%s) %s".formatted(table, columns, storageClauses));
    executeStatement(duckDb, "CREATE TABLE %s (%s)".formatted(table, columns));
  }

  /** Loads lines whose fields are separated by {@code |}, with {@code \N} for NULL. */
  void loadLines(String table, Iterable<String> lines) throws IOException, SQLException {
    Path file = Files.createTempFile("yardmaster-" + table, ".csv");
    try {
      for (List<String> chunk : Iterables.partition(lines, LINES_PER_LOAD)) {
        String body = String.join("\n", chunk);
        JsonNode reply = client.sendStreamLoad(name, table, Map.of("column_separator", "|"), body);
        assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
        Files.writeString(file, body);
        executeStatement(
            duckDb,
            "COPY %s FROM '%s' (DELIMITER '|', HEADER false, NULLSTR '\\N')"
                .formatted(table, file));
      }
    } finally {
      Files.delete(file);
    }
  }

  /** Asserts that both systems return the same rows in the same order. */
  @CanIgnoreReturnValue
  Timings assertSameRows(String sql) throws SQLException {
    return assertSameRows(sql, sql);
  }

  @CanIgnoreReturnValue
  Timings assertSameRows(String clusterSql, String duckDbSql) throws SQLException {
    long startNanos = System.nanoTime();
    List<List<@Nullable Object>> actualRows = readRows(cluster, clusterSql);
    long middleNanos = System.nanoTime();
    List<List<@Nullable Object>> expectedRows = readRows(duckDb, duckDbSql);
    Timings timings =
        new Timings(
            Duration.ofNanos(middleNanos - startNanos),
            Duration.ofNanos(System.nanoTime() - middleNanos));

    assertThat(actualRows.size())
        .as("row count of %s", clusterSql)
        .isPositive()
        .isEqualTo(expectedRows.size());
    for (int row = 0; row < expectedRows.size(); row++) {
      List<@Nullable Object> actual = actualRows.get(row);
      List<@Nullable Object> expected = expectedRows.get(row);
      String description =
          "row %d: actual=%s, expected=%s, sql=%s".formatted(row, actual, expected, clusterSql);
      assertThat(actual.size()).as("%s", description).isEqualTo(expected.size());
      for (int column = 0; column < expected.size(); column++) {
        assertSameValue(actual.get(column), expected.get(column), description);
      }
    }
    return timings;
  }

  @Override
  public void close() throws SQLException {
    try (duckDb) {
      cluster.close();
    }
  }

  /** DuckDB divides decimals as DOUBLE, where MySQL's rules give a rounded DECIMAL. */
  private static void assertSameValue(
      @Nullable Object actual, @Nullable Object expected, String description) {
    if (actual instanceof Number number && expected instanceof Double approximate) {
      double roundingError = actual instanceof BigDecimal decimal ? decimal.ulp().doubleValue() : 0;
      assertThat(number.doubleValue())
          .as("%s", description)
          .isCloseTo(approximate, within(roundingError + 1e-9 * Math.abs(approximate)));
    } else if (actual instanceof Number && expected instanceof Number) {
      assertThat(new BigDecimal(actual.toString()))
          .as("%s", description)
          .isEqualByComparingTo(expected.toString());
    } else {
      assertThat(String.valueOf(actual)).as("%s", description).isEqualTo(String.valueOf(expected));
    }
  }

  private static List<List<@Nullable Object>> readRows(Connection connection, String sql)
      throws SQLException {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      int columnCount = result.getMetaData().getColumnCount();
      while (result.next()) {
        List<@Nullable Object> row = new ArrayList<>();
        for (int column = 1; column <= columnCount; column++) {
          row.add(result.getObject(column));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private static void executeStatement(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
