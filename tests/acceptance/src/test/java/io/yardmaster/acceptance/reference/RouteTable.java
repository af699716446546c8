package io.yardmaster.acceptance.reference;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A table {@code t (id, v)} in a new database, with every route by which a value can reach it. */
final class RouteTable implements AutoCloseable {
  private static final int INVALID_DATA = 1366;

  /** A way to store a value. */
  enum WriteRoute {
    CSV,
    QUOTED_CSV,
    JSON,
    COLUMNS_HEADER,
    COLUMNS_ARITHMETIC,
    INSERT,
    PREPARED_INSERT,
    INSERT_SELECT,
    UPDATE
  }

  /** A way to find the rows that satisfy a comparison. */
  enum MatchRoute {
    SELECT,
    PREPARED_SELECT,
    DELETE,
    WHERE_HEADER,
    DELETE_HEADER
  }

  private final CoordinatorClient client;
  private final String database = "routes_" + UUID.randomUUID().toString().replace("-", "");
  private final Connection connection;

  RouteTable(CoordinatorClient client, String type) throws SQLException {
    this.client = client;
    connection = client.openConnection("&useServerPrepStmts=true&emulateUnsupportedPstmts=false");
    executeSql("CREATE DATABASE " + database);
    connection.setCatalog(database);
    executeSql(
        "CREATE TABLE t (id INT, v %s) UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1"
            .formatted(type));
  }

  /** Returns the stored text of each value that was accepted, by its index. */
  Map<Integer, String> writeValues(WriteRoute route, List<InputValue> values) throws SQLException {
    loadValues(values, "%d\t%s", _ -> "\\N", Map.of());
    switch (route) {
      case CSV -> loadValues(values, "%d\t%s", InputValue::text, Map.of());
      case QUOTED_CSV -> loadValues(values, "%d\t'%s'", InputValue::text, Map.of("enclose", "'"));
      case JSON ->
          loadValues(values, "{\"id\":%d,\"v\":%s}", InputValue::toJson, Map.of("format", "json"));
      case COLUMNS_HEADER ->
          loadValues(values, "%d\t%s", InputValue::text, Map.of("columns", "id,x,v=x"));
      case COLUMNS_ARITHMETIC ->
          loadValues(values, "%d\t%s", InputValue::text, Map.of("columns", "id,x,v=x*1"));
      default -> {
        for (int id = 0; id < values.size(); id++) {
          writeValue(route, id, values.get(id));
        }
      }
    }
    return readValues(connection, "TRUE");
  }

  /** Returns the ids of the {@code rows} for which {@code v operator operand} holds. */
  Set<Integer> findMatches(
      MatchRoute route, Map<Integer, String> rows, String operator, InputValue operand)
      throws SQLException {
    String body =
        rows.entrySet().stream()
            .map(row -> row.getKey() + "\t" + row.getValue())
            .collect(joining("\n"));
    String condition = "v %s %s".formatted(operator, operand.toSql());
    sendLoad(body, Map.of());
    switch (route) {
      case SELECT -> {
        return readValues(connection, condition).keySet();
      }
      case PREPARED_SELECT -> {
        try (PreparedStatement query =
            prepareSql("SELECT * FROM t WHERE v " + operator + " ?", operand)) {
          return readValues(query.executeQuery()).keySet();
        }
      }
      case DELETE -> executeSql("DELETE FROM t WHERE " + condition);
      case WHERE_HEADER -> sendLoad(body, Map.of("merge_type", "DELETE", "where", condition));
      case DELETE_HEADER -> sendLoad(body, Map.of("merge_type", "MERGE", "delete", condition));
    }
    return Sets.difference(rows.keySet(), readValues(connection, "TRUE").keySet());
  }

  /** Reads the values that are not NULL from the table {@code t} of any server. */
  static Map<Integer, String> readValues(Connection connection, String condition)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return readValues(statement.executeQuery("SELECT id, concat(v) FROM t WHERE " + condition));
    }
  }

  private static Map<Integer, String> readValues(ResultSet rows) throws SQLException {
    Map<Integer, String> values = new TreeMap<>();
    while (rows.next()) {
      if (rows.getString(2) != null) {
        values.put(rows.getInt(1), rows.getString(2));
      }
    }
    return values;
  }

  private void writeValue(WriteRoute route, int id, InputValue value) throws SQLException {
    try {
      switch (route) {
        case INSERT -> executeSql("INSERT INTO t VALUES (%d, %s)".formatted(id, value.toSql()));
        case INSERT_SELECT ->
            executeSql("INSERT INTO t SELECT %d, %s".formatted(id, value.toSql()));
        case UPDATE -> executeSql("UPDATE t SET v = %s WHERE id = %d".formatted(value.toSql(), id));
        default -> {
          try (PreparedStatement insert =
              prepareSql("INSERT INTO t VALUES (" + id + ", ?)", value)) {
            insert.execute();
          }
        }
      }
    } catch (SQLException e) {
      if (e.getErrorCode() != INVALID_DATA) {
        throw new SQLException("route=%s failed for value=%s".formatted(route, value), e);
      }
    }
  }

  private void loadValues(
      List<InputValue> values,
      String rowFormat,
      Function<InputValue, String> spelling,
      Map<String, String> headers) {
    sendLoad(
        IntStream.range(0, values.size())
            .mapToObj(id -> rowFormat.formatted(id, spelling.apply(values.get(id))))
            .collect(joining("\n")),
        headers);
  }

  private void sendLoad(String body, Map<String, String> headers) {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.put("max_filter_ratio", "1");
    JsonNode reply = client.sendStreamLoad(database, "t", allHeaders, body);
    assertThat(reply.path("Status").asText()).as("%s %s", headers, reply).isEqualTo("Success");
  }

  private PreparedStatement prepareSql(String sql, InputValue parameter) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    statement.setObject(
        1, parameter.quoted() ? parameter.text() : new BigDecimal(parameter.text()));
    return statement;
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    try (connection) {
      executeSql("DROP DATABASE %s FORCE".formatted(database));
    }
  }
}
