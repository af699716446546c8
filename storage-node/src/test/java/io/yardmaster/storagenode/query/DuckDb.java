package io.yardmaster.storagenode.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** An in-memory DuckDB that takes and returns the engine's Java values. */
final class DuckDb implements AutoCloseable {
  private final DuckDBConnection connection;

  DuckDb() throws SQLException {
    connection = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:");
    execute("SET threads = 2; SET autoinstall_known_extensions = false");
    // DuckDB 1.5.6 pushes a join's filter below ORDER BY ... LIMIT, which changes the result.
    execute("SET disabled_optimizers = 'join_filter_pushdown'");
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  void createTable(String table, List<String> names, List<DataType> types) throws SQLException {
    execute(
        IntStream.range(0, names.size())
            .mapToObj(index -> names.get(index) + " " + Types.format(types.get(index)))
            .collect(Collectors.joining(", ", "CREATE OR REPLACE TABLE " + table + " (", ")")));
  }

  void insertRows(String table, List<List<Object>> rows) throws SQLException {
    try (DuckDBAppender appender = connection.createAppender(table)) {
      for (List<Object> row : rows) {
        appender.beginRow();
        for (Object value : row) {
          switch (value) {
            case null -> appender.appendNull();
            case Boolean flag -> appender.append(flag);
            case Long number -> appender.append(number);
            case Double number -> appender.append(number);
            case BigDecimal number -> appender.append(number);
            case LocalDate date -> appender.append(date);
            default -> appender.append((String) value);
          }
        }
        appender.endRow();
      }
    }
  }

  List<List<Object>> queryRows(String sql, List<DataType> types) throws SQLException {
    List<List<Object>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery(sql)) {
      assertThat(results.getMetaData().getColumnCount()).isEqualTo(types.size());
      while (results.next()) {
        List<Object> row = new ArrayList<>();
        for (DataType type : types) {
          Object value = results.getObject(row.size() + 1);
          row.add(
              (Types.isInteger(type) && value != null) ? Long.valueOf(value.toString()) : value);
        }
        rows.add(row);
      }
    }
    return rows;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
