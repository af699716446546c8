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
}
