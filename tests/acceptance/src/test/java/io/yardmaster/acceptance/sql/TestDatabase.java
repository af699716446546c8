package io.yardmaster.acceptance.sql;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** A new database on the shared cluster. */
record TestDatabase(String name) {
  static TestDatabase create() {
    TestDatabase database =
        new TestDatabase("sql_" + UUID.randomUUID().toString().replace("-", ""));
    TestCluster.getShared().getClient(0).executeSql("CREATE DATABASE " + database.name());
    return database;
  }

  static HostAndPort getAddress(int coordinatorIndex) {
    return HostAndPort.fromString(
        TestCluster.getShared().getClient(coordinatorIndex).mysqlAddress());
  }

  /** Creates a user with all privileges on this database, and returns its name. */
  String createOwner(String password) throws SQLException {
    try (Connection root = openConnection(0)) {
      executeSql(root, "CREATE USER %s IDENTIFIED BY '%s'".formatted(name, password));
      executeSql(root, "GRANT ALL ON * TO " + name);
    }
    return name;
  }

  Connection openConnection(int coordinatorIndex) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://%s/%s?user=root&enableEscapeProcessing=false"
            .formatted(getAddress(coordinatorIndex), name));
  }

  Connection openConnection(String driver, String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:%s://%s/%s?user=root&%s".formatted(driver, getAddress(1), name, options));
  }

  /** Returns each row as its values joined by {@code |}, or "affected N" if rows were written. */
  @CanIgnoreReturnValue
  static List<String> executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        return readRows(statement.getResultSet());
      }
      return statement.getUpdateCount() > 0
          ? List.of("affected " + statement.getUpdateCount())
          : List.of();
    }
  }

  /** Reads the named columns, or all of them. */
  static List<String> readRows(ResultSet result, String... columnNames) throws SQLException {
    try (result) {
      int columnCount =
          columnNames.length > 0 ? columnNames.length : result.getMetaData().getColumnCount();
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int index = 0; index < columnCount; index++) {
          row.add(
              requireNonNullElse(
                  result.getString(
                      columnNames.length > 0 ? result.findColumn(columnNames[index]) : index + 1),
                  "NULL"));
        }
        rows.add(row.toString());
      }
      return rows;
    }
  }

  static void assertFailsWith(int errorNumber, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            error ->
                assertThat(error.getErrorCode()).as(error.getMessage()).isEqualTo(errorNumber));
  }
}
