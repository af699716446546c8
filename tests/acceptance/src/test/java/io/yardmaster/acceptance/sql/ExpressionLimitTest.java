package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Expressions that would exhaust a node, and the large ones of real tools that must still run. */
class ExpressionLimitTest {
  private static final TestDatabase DATABASE = TestDatabase.create();
  private static final String MEMORY_LIMIT = "at once, which exceeds the limit of 134217728";
  private static final String STEP_LIMIT = "for one row, which exceeds the limit of 1073741824";

  @BeforeAll
  static void createTable() throws SQLException {
    try (Connection connection = DATABASE.openConnection(0)) {
      executeSql(connection, "CREATE TABLE t (id INT, s STRING) DISTRIBUTED BY HASH(id) BUCKETS 1");
      executeSql(connection, "INSERT INTO t VALUES " + repeatTerm("(#, 'a#')", 3_000, ","));
      executeSql(
          connection,
          "CREATE TABLE documents (id INT, body STRING, pattern STRING) DISTRIBUTED BY HASH(id) BUCKETS 1");
      executeSql(
          connection,
          "INSERT INTO documents VALUES (1, repeat('a', 1000000), repeat('b', 500000)), (2, repeat('ab', 10000), repeat('ab', 9000)), (3, 'a', NULL)");
    }
  }

  static Stream<Arguments> listExcessiveQueries() {
    String paddings = repeatTerm("lpad(s, 1040000 + #, 'x')", 14, ",");
    return Stream.of(
        arguments(
            "nested calls",
            MEMORY_LIMIT,
            "SELECT length(%s) FROM t".formatted(nestTerm("least(" + paddings + ", $)", 60))),
        arguments(
            "nested calls on the coordinator",
            MEMORY_LIMIT,
            "SELECT length(%s) FROM (SELECT max(s) s FROM t) m"
                .formatted(nestTerm("least(" + paddings + ", $)", 50))),
        arguments(
            "nested branches",
            MEMORY_LIMIT,
            "SELECT %s FROM t"
                .formatted(nestTerm("if(id DIV 4 = #, lpad(s, 1000000, 'x'), trim($))", 60))),
        arguments(
            "retained patterns",
            MEMORY_LIMIT,
            "SELECT id FROM t WHERE "
                + repeatTerm("'a' LIKE lpad(s, 1000000 + #, 'x')", 300, " OR ")),
        arguments(
            "search of one stored value in another",
            "may exceed maxStepCount",
            "SELECT count(*) FROM documents WHERE body LIKE pattern"),
        arguments(
            "nested searches of stored values",
            "may exceed maxStepCount",
            "SELECT locate(pattern, replace(body, pattern, '')) FROM documents"),
        arguments(
            "repeated column",
            "exceed maxByteCount",
            "SELECT %s FROM documents".formatted(repeatTerm("body", 40, ","))),
        arguments(
            "repeated column on the coordinator",
            "exceed maxByteCount",
            "SELECT %s FROM (SELECT min(body) s FROM documents WHERE id = 1) m"
                .formatted(repeatTerm("s", 40, ","))),
        arguments(
            "quadratic search",
            STEP_LIMIT,
            "SELECT locate(concat(repeat(s, 40000), 'b'), repeat(s, 80000)) FROM t"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listExcessiveQueries")
  void refusesExcessiveQuery(String description, String expectedMessage, String sql)
      throws SQLException {
    try (Connection connection = DATABASE.openConnection(0)) {
      assertThatThrownBy(() -> executeSql(connection, sql))
          .as(description)
          .hasMessageContaining(expectedMessage);
    }
  }

  @Test
  void searchesAndRepeatsStoredStringsWithinTheLimits() throws SQLException {
    String sql =
        "SELECT locate(pattern, body), length(replace(body, pattern, '')), body LIKE pattern FROM documents WHERE id > 1 ORDER BY id";
    try (Connection connection = DATABASE.openConnection(0)) {
      assertThat(executeSql(connection, sql)).containsExactly("1|2000|0", "NULL|NULL|NULL");
      assertThat(
              executeSql(
                  connection, "SELECT %s FROM t WHERE id = 7".formatted(repeatTerm("s", 40, ","))))
          .containsExactly(repeatTerm("a7", 40, "|"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s x, max(repeat(s, 100)) y FROM t WHERE id = 7 GROUP BY s",
        "min(s) x, max(repeat(s, 100)) y FROM t WHERE id = 7",
        "s x, max(repeat(s, 100)) OVER () y FROM t WHERE id = 7",
        "first_value(s) OVER () x, max(repeat(s, 100)) OVER () y FROM t WHERE id = 7"
      })
  void boundsEachColumnOfAggregateOrWindow(String innerQuery) throws SQLException {
    String sql = "SELECT locate(%1$s, concat('-', %1$s)), length(y) FROM (SELECT %2$s) q";
    try (Connection connection = DATABASE.openConnection(0)) {
      assertThat(executeSql(connection, sql.formatted("x", innerQuery))).containsExactly("2|200");
      assertThatThrownBy(() -> executeSql(connection, sql.formatted("y", innerQuery)))
          .hasMessageContaining(STEP_LIMIT);
    }
  }

  @Test
  void refusesExcessiveExpressionInLoad() {
    Map<String, String> headers =
        Map.of(
            "columns",
            "s, id = length(%s)".formatted(nestTerm("least(lpad(s, 1000000, 'x'), $)", 50)));

    assertThat(
            TestCluster.getShared()
                .getClient(0)
                .sendStreamLoad(DATABASE.name(), "t", headers, "a")
                .toString())
        .contains(MEMORY_LIMIT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "date_format(a,'%Y-%m-%d')",
        "time(a)",
        "timediff(a,b)",
        "unix_timestamp(date_format(a,'%Y-%m-%d %H:00:00'))",
        "date(concat(year(a),'-',month(a),'-01'))"
      })
  void loadsRealisticExpression(String expression) {
    Map<String, String> headers = Map.of("columns", "id, a, b, s = " + expression);
    String row = "9999\t2026-03-05 12:00:00\t2026-03-05 10:00:00";

    assertThat(
            TestCluster.getShared()
                .getClient(0)
                .sendStreamLoad(DATABASE.name(), "t", headers, row)
                .path("Message")
                .asText())
        .isEqualTo("OK");
  }

  static Stream<String> listRealisticSelectLists() {
    return Stream.of(
        nestTerm("if(id = #, concat(upper(s), ' - ', s), $)", 55),
        nestTerm("replace($, 'S#', 'State number #')", 55),
        nestTerm("regexp_replace($, '([a-z]+)-#', '<match>')", 10),
        nestTerm("concat(trim(s), '/', $)", 55),
        "CASE %s END"
            .formatted(repeatTerm("WHEN lower(s) REGEXP '^a#[0-9]{2}' THEN 'group #'", 300, " ")),
        repeatTerm("s LIKE '%keyword #%'", 1_000, " OR "),
        repeatTerm("json_extract(s, '$.field#')", 500, ","),
        repeatTerm("hour(s) = #", 24, ","),
        "timediff(s, upper(s)), timediff(lower(s), s) > '00:30:00'",
        nestTerm(
            "regexp_replace($, '[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}', '<uuid>')", 20),
        "locate(s, concat(repeat(' ', id), s))");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listRealisticSelectLists")
  void answersRealisticQuery(String selectList) throws SQLException {
    try (Connection connection = DATABASE.openConnection(0)) {
      assertThat(
              executeSql(
                  connection, "SELECT %s FROM t WHERE id < 5 ORDER BY 1".formatted(selectList)))
          .hasSize(5);
    }
  }

  /** Joins copies of {@code term}, with their index in place of each {@code #}. */
  private static String repeatTerm(String term, int count, String delimiter) {
    return IntStream.range(0, count)
        .mapToObj(index -> term.replace("#", Integer.toString(index)))
        .collect(joining(delimiter));
  }

  /** Like {@link #repeatTerm}, but each copy has the previous one in place of {@code $}. */
  private static String nestTerm(String term, int depth) {
    String expression = "s";
    for (int level = 0; level < depth; level++) {
      expression = term.replace("#", Integer.toString(level)).replace("$", expression);
    }
    return expression;
  }
}
