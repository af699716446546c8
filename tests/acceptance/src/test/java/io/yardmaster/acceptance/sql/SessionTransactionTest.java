package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.assertFailsWith;
import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mysql.cj.jdbc.JdbcConnection;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** No reply claims a rollback or a lock that the session did not get. */
class SessionTransactionTest {
  @AutoClose private final Connection connection = TestDatabase.create().openConnection(0);

  SessionTransactionTest() throws SQLException {
    executeSql(
        connection, "CREATE TABLE t (k INT, v INT) UNIQUE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 1");
    executeSql(connection, "INSERT INTO t VALUES (1, 1)");
    connection.setAutoCommit(false);
  }

  @Test
  void refusesRollbackOfTruncation() throws SQLException {
    executeSql(connection, "TRUNCATE TABLE t");

    assertFailsWith(1235, connection::rollback);
  }

  @Test
  void refusesReadOnlyModeAndRollbackAfterWrite() throws SQLException {
    executeSql(connection, "DELETE FROM t WHERE k = 1");

    assertThatThrownBy(() -> executeSql(connection, "SET TRANSACTION READ ONLY"))
        .hasMessageContaining("COMMIT");
    assertFailsWith(1235, connection::rollback);
  }

  @Test
  void refusesReadLock() {
    assertFailsWith(1235, () -> executeSql(connection, "LOCK TABLES t READ"));
  }

  @Test
  void refusesReadsThatRelyOnWriteLock() throws SQLException {
    assertThat(executeSql(connection, "SELECT k FROM t")).hasSize(1);
    executeSql(connection, "LOCK TABLES t WRITE");
    executeSql(connection, "INSERT INTO t VALUES (2, 2)");

    assertFailsWith(1235, () -> executeSql(connection, "SELECT k FROM t"));
    assertFailsWith(1235, () -> executeSql(connection, "UPDATE t SET v = v + 1 WHERE k = 1"));
    executeSql(connection, "UNLOCK TABLES");
    connection.commit();
    assertThat(executeSql(connection, "SELECT k FROM t")).hasSize(2);
  }

  @Test
  void refusesResetAfterWrite() throws SQLException {
    executeSql(connection, "DELETE FROM t WHERE k = 1");

    assertFailsWith(1235, () -> connection.unwrap(JdbcConnection.class).resetServerState());
    connection.abort(Runnable::run); // The server has closed it.
  }
}
