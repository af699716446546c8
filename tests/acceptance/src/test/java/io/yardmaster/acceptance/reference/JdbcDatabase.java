package io.yardmaster.acceptance.reference;

import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A connection to Yardmaster or to a reference database. */
record JdbcDatabase(Connection connection) implements AutoCloseable {
  /** Connects to a new, empty database. */
  static JdbcDatabase createOn(TestCluster cluster) throws SQLException {
    JdbcDatabase database = new JdbcDatabase(cluster.getClient(0).openConnection());
    String name = "reference_" + UUID.randomUUID().toString().replace("-", "");
    database.executeSql("CREATE DATABASE " + name);
    database.executeSql("USE " + name);
    return database;
  }

  void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  List<List<Object>> readRows(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      int columnCount = result.getMetaData().getColumnCount();
      List<List<Object>> rows = new ArrayList<>();
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        for (int column = 1; column <= columnCount; column++) {
          row.add(result.getObject(column));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
