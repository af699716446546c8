package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in the answers of queries. */
class AnswerKnownIssuesTest {
  private final IssueDatabase database =
      IssueDatabase.create("CREATE VIEW shares AS SELECT 2.0 / 3 AS share");

  @Test
  @ExpectedToFail(
      value = "RB5: a comparison rounds a quotient to the scale of its other operand",
      withExceptions = KnownIssueError.class)
  void comparesQuotientsTransitively() {
    List<String> rows =
        database.executeSql("SELECT share = 0.66667 AND share < 0.6666668 FROM shares");

    assertCorrectBehavior(() -> assertThat(rows).containsExactly("0"));
  }

  @Test
  @ExpectedToFail(
      value = "RB5: ROUND of an average from 1e22 overflows if its digit count is a column",
      withExceptions = KnownIssueError.class)
  void roundsLargeAverageOfView() {
    database.executeSql(
        """
        CREATE VIEW averages AS
        SELECT count(*) AS digit_count, avg(CAST(number + 100000000000000000000000 AS DECIMAL(38,2))) AS average
        FROM numbers('number' = '2')
        """);
    assertThat(database.executeSql("SELECT round(average, 2) FROM averages"))
        .containsExactly("100000000000000000000000.50");
    String sql = "SELECT round(average, digit_count) FROM averages";

    assertCorrectBehavior(
        () -> assertThatCode(() -> database.executeSql(sql)).doesNotThrowAnyException());
  }

  @Test
  @ExpectedToFail(
      value = "SQL-26: a correlated subquery fails for an outer row that LIMIT removes",
      withExceptions = KnownIssueError.class)
  void evaluatesSubqueryOnlyForRowsWithinLimit() {
    String sql =
        """
        SELECT (SELECT i.number FROM numbers('number' = '3') i WHERE i.number <= o.number)
        FROM numbers('number' = '3') o ORDER BY o.number LIMIT 1
        """;

    assertCorrectBehavior(
        () -> assertThatCode(() -> database.executeSql(sql)).doesNotThrowAnyException());
  }

  @Test
  @ExpectedToFail(
      value = "WRITES-26: inside a larger expression, a quotient of integers is a DOUBLE",
      withExceptions = KnownIssueError.class)
  void storesNestedIntegerQuotientExactly() {
    database.executeSql(
        "CREATE TABLE ticks (ns BIGINT, us BIGINT) UNIQUE KEY (ns) DISTRIBUTED BY HASH (ns) BUCKETS 1");
    database.executeSql("INSERT INTO ticks VALUES (1799500000123456499, 0)");
    database.executeSql("UPDATE ticks SET us = ns / 1000 + 1 WHERE ns > 0");
    List<String> rows = database.executeSql("SELECT us FROM ticks");

    assertCorrectBehavior(() -> assertThat(rows).containsExactly("1799500000123457"));
  }

  @Test
  @ExpectedToFail(
      value = "SQL-36: unix_timestamp converts a time with an offset to the session's zone first",
      withExceptions = KnownIssueError.class)
  void computesUnixTimeFromOffset() {
    List<String> rows =
        database.executeSql(
            "SELECT /*+ SET_VAR(time_zone = 'Europe/Dublin') */ unix_timestamp('2024-10-27T01:30:00Z')");

    assertCorrectBehavior(() -> assertThat(rows).containsExactly("1729992600"));
  }

  @Test
  @ExpectedToFail(
      value = "CLIENTS-6: in an expression, a literal of more than 38 digits is a DOUBLE",
      withExceptions = KnownIssueError.class)
  void computesWithDecimalOfMoreThan38Digits() {
    List<String> rows =
        database.executeSql(
            "SELECT CAST(123456.123456789012345678111111111111111111 + 1 AS DECIMAL(38,18))");

    assertCorrectBehavior(() -> assertThat(rows).containsExactly("123457.123456789012345678"));
  }
}
