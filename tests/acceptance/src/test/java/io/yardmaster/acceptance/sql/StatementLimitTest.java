package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The documented limits of definitions and sessions. The planner's tests have those of queries. */
class StatementLimitTest {
  private final TestDatabase database = TestDatabase.create();

  static Stream<Arguments> listStatementsPastALimit() {
    String columns = IntStream.range(0, 2_049).mapToObj("c%d INT"::formatted).collect(joining(","));
    return Stream.of(
        arguments("1 to 256 characters", "CREATE TABLE %s (a INT)".formatted("t".repeat(257))),
        arguments("column count exceeds the limit of 2048", "CREATE TABLE t (" + columns + ")"),
        arguments(
            "expected 1 to 1024", "CREATE TABLE t (a INT) DISTRIBUTED BY RANDOM BUCKETS 1025"),
        arguments(
            "partition count exceeds the limit of 4096",
            "CREATE TABLE t (a INT) PARTITION BY RANGE(a) (FROM (0) TO (4097) INTERVAL 1)"),
        arguments(
            "definition exceeds the limit of 1048576",
            "CREATE TABLE t (a INT) COMMENT '%s'".formatted("x".repeat(1 << 20))),
        arguments("user variables exceeds the limit of 65536", "SET @a = repeat('x', 65537)"),
        arguments(
            "hints exceeds the limit of 4096",
            "SELECT /*+ SET_VAR(time_zone = '%s') */ 1".formatted("x".repeat(4_096))),
        arguments(
            "row exceeds the limit of 64", "SELECT (1%s) = (1%<s)".formatted(", 1".repeat(64))));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listStatementsPastALimit")
  void namesTheLimitAndKeepsTheConnection(String expectedMessage, String sql) throws SQLException {
    try (Connection connection = database.openConnection(0)) {
      assertThatThrownBy(() -> executeSql(connection, sql)).hasMessageContaining(expectedMessage);
      assertThat(executeSql(connection, "SHOW TABLES")).isEmpty();
    }
  }

  @Test
  void limitsPreparedStatementsAndTheirParameters() throws SQLException {
    try (Connection connection =
        database.openConnection(
            "mysql", "useServerPrepStmts=true&emulateUnsupportedPstmts=false")) {
      assertThatThrownBy(() -> connection.prepareStatement("SELECT ?" + ", ?".repeat(65_535)))
          .hasMessageContaining("parameter count exceeds the limit of 65535");
      for (int index = 0; index < 4_096; index++) {
        connection.prepareStatement("SELECT 1");
      }
      assertThatThrownBy(() -> connection.prepareStatement("SELECT 1"))
          .hasMessageContaining("at most 4096 prepared statements");
    }
  }
}
