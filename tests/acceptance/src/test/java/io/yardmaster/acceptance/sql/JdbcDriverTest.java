package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static io.yardmaster.acceptance.sql.TestDatabase.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mysql.cj.jdbc.JdbcConnection;
import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** MySQL's and MariaDB's Connector/J, over the text and the binary protocol. */
@ParameterizedClass
@CsvSource({
  "mysql, rewriteBatchedStatements=true",
  "mysql, useServerPrepStmts=true&emulateUnsupportedPstmts=false&useInformationSchema=true",
  "mysql, useCursorFetch=true&defaultFetchSize=1",
  "mariadb, useServerPrepStmts=false",
  "mariadb, useServerPrepStmts=true"
})
class JdbcDriverTest {
  private final TestDatabase database = TestDatabase.create();
  private final Connection connection;

  JdbcDriverTest(String driver, String options) throws SQLException {
    connection = database.openConnection(driver, options);
    executeSql(
        connection,
        """
        CREATE TABLE parcels (
          id BIGINT NOT NULL, late BOOLEAN, tiny TINYINT, small SMALLINT, pieces INT, ratio FLOAT,
          volume DOUBLE, price DECIMAL(30,4), day DATE, at DATETIME(6), note VARCHAR(40) COMMENT 'free text')
        UNIQUE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 1
        """);
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @Test
  void roundTripsEveryTypeThroughABatch() throws SQLException {
    List<Object> values =
        List.of(
            Long.MIN_VALUE,
            true,
            (byte) -128,
            (short) -32768,
            Integer.MAX_VALUE,
            0.1f,
            -1.5e300,
            new BigDecimal("-12345678901234567890123456.7890"),
            LocalDate.of(1969, 12, 31),
            LocalDateTime.parse("2024-02-29T23:59:59.000123"),
            "O'Hare \\ \"Łódź\" 🚚");
    List<Object> nulls =
        Arrays.asList(1L, null, null, null, null, null, null, null, null, null, null);
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO parcels VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")) {
      for (List<Object> row : List.of(values, nulls)) {
        for (int index = 0; index < row.size(); index++) {
          insert.setObject(index + 1, row.get(index));
        }
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(2);
    }

    try (PreparedStatement query =
        connection.prepareStatement("SELECT * FROM parcels WHERE id = ? LIMIT ?")) {
      for (List<Object> expected : List.of(values, nulls)) {
        query.setObject(1, expected.getFirst());
        query.setInt(2, 5);
        ResultSet result = query.executeQuery();
        assertThat(result.next()).isTrue();
        for (int index = 0; index < expected.size(); index++) {
          Object actual = result.getObject(index + 1, values.get(index).getClass());
          assertThat(result.wasNull() ? null : actual).isEqualTo(expected.get(index));
        }
        assertThat(result.next()).isFalse();
      }
    }
  }

  @Test
  void bindsAStreamAndFollowsASchemaChange() throws SQLException {
    executeSql(connection, "INSERT INTO parcels (id, note) VALUES (1, 'fragile'), (2, 'fragile')");
    try (PreparedStatement query =
        connection.prepareStatement("SELECT * FROM parcels WHERE note = ? ORDER BY id")) {
      query.setCharacterStream(1, new StringReader("fragile"));
      assertThat(readRows(query.executeQuery(), "id")).containsExactly("1", "2");

      executeSql(
          connection,
          "ALTER TABLE parcels DROP COLUMN late, ADD COLUMN hub CHAR(3) DEFAULT 'DUB' AFTER id");
      query.setString(1, "fragile");
      query.setMaxRows(1);

      assertThat(readRows(query.executeQuery(), "id", "hub")).containsExactly("1|DUB");
    }
  }

  /** MariaDB's driver sends ROLLBACK only if the server's status says that one is due. */
  @Test
  void failsToRollBackACommittedWrite() throws SQLException {
    connection.setAutoCommit(false);
    executeSql(connection, "INSERT INTO parcels (id) VALUES (1)");
    connection.prepareStatement("SELECT * FROM parcels WHERE id = ?").getMetaData();

    TestDatabase.assertFailsWith(1235, connection::rollback);
  }

  @Test
  void bindsATimeAndNamesColumnsByTableAlias() throws SQLException {
    executeSql(
        connection,
        "INSERT INTO parcels (id, at) VALUES (1, '2024-01-01 09:00:00'), (2, '2024-01-01 13:00:00')");
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT * FROM parcels a JOIN parcels b ON a.id <> b.id WHERE time(a.at) > ?")) {
      query.setObject(1, LocalTime.of(9, 30));

      assertThat(readRows(query.executeQuery(), "a.id", "b.id")).containsExactly("2|1");
    }
  }

  @Test
  void describesTheCatalog() throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();

    assertThat(readRows(metadata.getCatalogs())).contains(database.name());
    assertThat(
            readRows(
                metadata.getTables(database.name(), null, "%", null), "TABLE_NAME", "TABLE_TYPE"))
        .containsExactly("parcels|TABLE");
    assertThat(
            readRows(
                metadata.getColumns(database.name(), null, "parcels", "%"),
                "COLUMN_NAME",
                "TYPE_NAME",
                "COLUMN_SIZE",
                "IS_NULLABLE",
                "REMARKS"))
        .hasSize(11)
        .contains("id|BIGINT|19|NO|", "price|DECIMAL|30|YES|", "note|VARCHAR|40|YES|free text");
    assertThat(readRows(metadata.getPrimaryKeys(database.name(), null, "parcels"), "COLUMN_NAME"))
        .containsExactly("id");
    assertThat(
            readRows(
                metadata.getIndexInfo(database.name(), null, "parcels", false, true), "INDEX_NAME"))
        .containsExactly("PRIMARY");
    assertThat(readRows(metadata.getImportedKeys(database.name(), null, "parcels"))).isEmpty();
    assertThat(readRows(metadata.getProcedures(database.name(), null, "%"))).isEmpty();
    assertThat(connection.getTransactionIsolation())
        .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
    assertThat(connection.isValid(0)).isTrue();
  }

  @Test
  void refusesStatementHandleFromBeforeReset() throws SQLException {
    try (Connection connection = database.openConnection("mysql", "useServerPrepStmts=true");
        PreparedStatement query = connection.prepareStatement("SELECT 1")) {
      executeSql(
          connection, "CREATE TABLE kept (k INT) UNIQUE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 1");
      executeSql(connection, "INSERT INTO kept VALUES (1)");
      connection.unwrap(JdbcConnection.class).resetServerState();
      try (var _ = connection.prepareStatement("DELETE FROM kept WHERE k = 1")) {
        var _ = catchThrowable(query::execute);
      }

      assertThat(executeSql(connection, "SELECT k FROM kept")).containsExactly("1");
    }
  }

  /** With useCursorFetch, the rows exceed one block of the cursor. */
  @Test
  void readsLargeResultBetweenOtherStatements() throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT number, repeat('x', 100) FROM numbers('number' = '2000') WHERE number >= ? ORDER BY 1")) {
      query.setFetchSize(70);
      query.setInt(1, 0);
      ResultSet result = query.executeQuery();
      assertThat(result.next()).isTrue();
      assertThat(executeSql(connection, "SELECT 7")).containsExactly("7");

      assertThat(readRows(result, "number"))
          .isEqualTo(IntStream.range(1, 2000).mapToObj(String::valueOf).toList());
      query.setInt(1, 2000);
      assertThat(readRows(query.executeQuery())).isEmpty();
    }
  }

  @Test
  void storesDecimalOfMoreThan38DigitsExactly() throws SQLException {
    String price = "-12345678901234567890.1234";
    BigDecimal padded = new BigDecimal(price + "0".repeat(20));
    BigDecimal longFraction = new BigDecimal(price + "1".repeat(20));
    executeSql(connection, "INSERT INTO parcels (id) VALUES (1)");

    executeWithDecimal("UPDATE parcels SET price = ? WHERE id = 1", longFraction);
    executeWithDecimal("INSERT INTO parcels (id, price) VALUES (2, ?)", longFraction);
    executeWithDecimal("INSERT INTO parcels (id, price) SELECT 3, ?", padded);

    assertThat(executeSql(connection, "SELECT price FROM parcels"))
        .containsExactly(price, price, price);
  }

  /** MariaDB's driver caches prepared statements by the database that the server has reported. */
  @Test
  void preparesStatementInTheDatabaseOfTheLastUse() throws SQLException {
    for (String name : List.of(database.name(), TestDatabase.create().name())) {
      executeSql(connection, "USE " + name);
      try (PreparedStatement query = connection.prepareStatement("SELECT database() WHERE 1 = ?")) {
        query.setInt(1, 1);

        assertThat(readRows(query.executeQuery())).containsExactly(name);
      }
    }
  }

  private void executeWithDecimal(String sql, BigDecimal value) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setBigDecimal(1, value);
      statement.executeUpdate();
    }
  }
}
