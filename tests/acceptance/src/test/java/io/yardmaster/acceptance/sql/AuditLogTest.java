package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.assertFailsWith;
import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.linesOf;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A coordinator writes an audit entry before it replies, so these tests need not wait for one. */
class AuditLogTest {
  private static final String MALFORMED_ALTERATION =
      "ALTER TABLE ledger DROP PARTITION p FORCE, ADD PARTITIONS FROM (10) TO (20) INTERVAL 99999999999";

  private final TestDatabase database = TestDatabase.create();

  @Test
  void recordsWriteThatEndsInSyntaxError() throws SQLException {
    try (Connection connection = openLedger()) {
      assertFailsWith(1064, () -> executeSql(connection, MALFORMED_ALTERATION));
    }

    assertThat(readEntries("SYNTAX_ERROR"))
        .singleElement()
        .asString()
        .contains(MALFORMED_ALTERATION);
  }

  @Test
  void appliesNoClauseOfMalformedAlteration() throws SQLException {
    try (Connection connection = openLedger()) {
      assertFailsWith(1064, () -> executeSql(connection, MALFORMED_ALTERATION));

      assertThat(executeSql(connection, "SELECT k FROM ledger")).containsExactly("1");
    }
  }

  @Test
  void masksSecretKeyOfUnsupportedWrite() throws SQLException {
    String sql = "INSERT INTO ledger SELECT * FROM S3('s3.secret_key' = '%s')";
    try (Connection connection = openLedger()) {
      assertFailsWith(1235, () -> executeSql(connection, sql.formatted("wJalrXU")));
    }

    assertThat(readEntries("NOT_SUPPORTED"))
        .singleElement()
        .asString()
        .contains(sql.formatted("***"));
  }

  @Test
  void masksSecretInOperatorsOfProfile() throws SQLException {
    try (Connection connection = database.openConnection(0)) {
      executeSql(connection, "CREATE TABLE logins (k INT, token STRING, api_key BIGINT)");
      executeSql(connection, "INSERT INTO logins VALUES (1, 'a', 1)");
      executeSql(connection, "SET enable_profile = true, enable_result_cache = false");
      executeSql(connection, "SELECT k FROM logins WHERE token = 'wJal''rXU'");
      executeSql(connection, "SELECT k FROM logins WHERE token = concat('wJ', 'al')");
      executeSql(connection, "SELECT k FROM logins WHERE api_key = '918273645546'");
      executeSql(connection, "SELECT k FROM logins WHERE token < 'Oslo'");
      executeSql(connection, "SET enable_profile = false");

      assertThat(executeSql(connection, "SHOW QUERY PROFILE '/' WHERE Db = database()"))
          .hasSize(4)
          .allSatisfy(row -> assertThat(row).contains("predicates="))
          .noneMatch(row -> row.matches("(?s).*(wJal|rXU|918273645546).*"))
          .anyMatch(row -> row.contains("less(token, 'Oslo')"));
    }
  }

  @Test
  void masksBoundSecretInError() throws SQLException {
    try (Connection connection = database.openConnection("mysql", "useServerPrepStmts=true")) {
      executeSql(connection, "CREATE TABLE sessions (k INT, token BIGINT) UNIQUE KEY (k)");
      executeSql(connection, "INSERT INTO sessions VALUES (1, 1)");
      try (var statement =
          connection.prepareStatement("UPDATE sessions SET token = ? WHERE k = 1")) {
        statement.setString(1, "wJal/rXU");

        assertThatThrownBy(statement::execute).hasMessageContaining("'***'");
      }
    }
  }

  @Test
  void recordsDeniedLoad() {
    CoordinatorClient root = TestCluster.getShared().getClient(0);
    root.executeSql("CREATE USER " + database.name());

    var _ =
        new CoordinatorClient(root.mysqlAddress(), root.httpAddress(), database.name(), "")
            .sendStreamLoad(database.name(), "ledger", Map.of(), "1".getBytes(UTF_8));

    assertThat(readEntries("ACCESS_DENIED"))
        .singleElement()
        .asString()
        .contains("LOAD_PRIV on %s.ledger".formatted(database.name()));
  }

  private Connection openLedger() throws SQLException {
    Connection connection = database.openConnection(0);
    executeSql(
        connection,
        "CREATE TABLE ledger (k INT) PARTITION BY RANGE(k) (PARTITION p VALUES LESS THAN (10)) DISTRIBUTED BY HASH(k) BUCKETS 1");
    executeSql(connection, "INSERT INTO ledger VALUES (1)");
    return connection;
  }

  private List<String> readEntries(String outcome) {
    Path logFile = TestCluster.getShared().getCluster().getCoordinators().getFirst().logFile();
    return linesOf(logFile, ISO_8859_1).stream()
        .filter(line -> line.contains("audit: ") && line.contains(database.name()))
        .filter(line -> line.contains("\"outcome\":\"%s\"".formatted(outcome)))
        .toList();
  }
}
