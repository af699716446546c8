package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The deep expressions and long lists that programs generate. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GeneratedSqlTest {
  private final Connection connection;

  GeneratedSqlTest() throws SQLException {
    connection = TestDatabase.create().openConnection(0);
    executeSql(
        connection,
        "CREATE TABLE scans (id INT, hub VARCHAR(9), gate VARCHAR(9), kg DOUBLE, price DECIMAL(9,2), seen DATETIME(3))"
            + " DISTRIBUTED BY HASH (id) BUCKETS 2");
    executeSql(
        connection,
        """
        INSERT INTO scans VALUES (1, 'h1', 'g1', 1, 1, '2026-01-01 00:00:01'), (2, 'h3', 'g2', -0e0, 2.5, '2026-01-01 00:00:02.5'),
          (3, NULL, 'g4', NULL, 3, NULL), (4, 'h4,', 'g4', 4, NULL, '2026-01-01 00:00:04'), (NULL, 'h5', NULL, 5, 5, NULL)""");
  }

  @AfterAll
  void closeConnection() throws SQLException {
    connection.close();
  }

  static Stream<Arguments> listDeepExpressions() {
    return Stream.of(
        arguments("OR", nestExpression(990, "(%s OR hub = 'h%d')", "hub = 'h0'"), "1"),
        arguments("AND and OR", nestExpression(495, "((%s OR id = %d) AND id > 0)", "id = 0"), "1"),
        arguments("parentheses", nestExpression(1_000, "(%s)", "id"), "1"),
        arguments("IF", nestExpression(1_000, "if(id = %2$d, %2$d, %1$s)", "0"), "1"),
        arguments("CASE", nestExpression(990, "CASE WHEN id <= %2$d THEN %1$s END", "7"), "7"),
        arguments("sum", nestExpression(990, "%s + id", "id"), "991"),
        arguments("calls", nestExpression(990, "lower(%s)", "hub"), "h1"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listDeepExpressions")
  void answersDeepExpression(String name, String expression, String expectedValue)
      throws SQLException {
    executeSql(
        connection,
        "CREATE OR REPLACE VIEW deep AS SELECT id, %s AS x FROM scans".formatted(expression));

    for (String sql :
        List.of(
            "SELECT %s FROM scans WHERE id = 1".formatted(expression),
            "SELECT '%s' FROM scans WHERE id = 1 AND %s IS NOT NULL"
                .formatted(expectedValue, expression),
            "SELECT x FROM deep WHERE id = 1 GROUP BY x")) {
      assertThat(executeSql(connection, sql)).as(name).containsExactly(expectedValue);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1001, (%s), the nesting depth",
    "1001, %s + id, the depth of the syntax tree",
    "1000, lower(%s), the depth of an expression",
    "20000, NOT %s, depth",
  })
  void refusesDeeperExpression(int depth, String format, String expectedQuantity) {
    String sql = "SELECT %s FROM scans".formatted(nestExpression(depth, format, "id"));

    assertThatThrownBy(() -> executeSql(connection, sql))
        .hasMessageContainingAll(expectedQuantity, "exceeds the limit of 1000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "(id, hub) | (%d, 'h%<d') | (2, 'h2')",
        "(id, hub) | ('%d', 'h%<d') | (2, NULL)",
        "(id, hub) | (%d, 'h%<d') | ('x', 'h3')",
        "(hub, gate) | ('h%d', ',g%<d') | ('h4,', 'g4x'), ('x', 'g4')",
        "(id, hub, gate) | (%d, 'h%<d', 'g%<d') | (id, 'h3', 'g2')",
        "(kg, price) | (%d, %<d) | (0, 2.50)",
        "(seen, id) | ('2026-01-01 00:00:%02d', %<d) | ('2026-01-01 00:00:02.500', 2)",
      })
  void answersListOfRowsLikeShortLists(String row, String format, String lastElements)
      throws SQLException {
    List<String> elements =
        Stream.concat(IntStream.range(0, 30).mapToObj(format::formatted), Stream.of(lastElements))
            .toList();
    String longList = "%s IN (%s)".formatted(row, String.join(",", elements));
    String shortLists =
        elements.stream()
            .map(element -> "%s IN (%s)".formatted(row, element))
            .collect(joining(" OR "));

    assertThat(executeSql(connection, "SELECT %s FROM scans ORDER BY id".formatted(longList)))
        .isEqualTo(
            executeSql(connection, "SELECT %s FROM scans ORDER BY id".formatted(shortLists)));
  }

  @Test
  void looksUpListOfPairs() throws SQLException {
    String pairs =
        IntStream.range(0, 100).mapToObj("(%d, 'h%<d')"::formatted).collect(joining(","));

    assertThat(
            String.join(
                "\n",
                executeSql(
                    connection, "EXPLAIN SELECT kg FROM scans WHERE (id, hub) IN (" + pairs + ")")))
        .containsPattern("(?i)\\bin ?\\(")
        .doesNotContainPattern("(?i)\\bor\\b");
  }

  /** {@code format} gets the inner expression and the level, which counts from 1. */
  private static String nestExpression(int depth, String format, String innermost) {
    String expression = innermost;
    for (int level = 1; level <= depth; level++) {
      expression = format.formatted(expression, level);
    }
    return expression;
  }
}
