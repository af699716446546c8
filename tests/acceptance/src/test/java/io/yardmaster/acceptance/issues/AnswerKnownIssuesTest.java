package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of the planner, the executor and the caches. */
class AnswerKnownIssuesTest {
  private static IssueDatabase database;

  @BeforeAll
  static void createShipments() {
    database =
        IssueDatabase.create(
            "CREATE TABLE shipments (k INT, hub VARCHAR(8), weight INT, seen DATETIME, delivered BOOLEAN, reading VARCHAR(8)) UNIQUE KEY(k)"
                + ONE_BUCKET,
            """
        INSERT INTO shipments VALUES
          (1, 'cork', 9, '2024-01-31 10:20:00', TRUE, '10'),
          (2, 'cork', 10, '2024-03-05 08:00:00', FALSE, '20'),
          (3, 'sligo', 2, '2023-12-31 23:59:59', TRUE, '30'),
          (4, 'cork', 2, '2024-02-29 12:00:00', FALSE, '')
        """);
  }

  @Test
  @ExpectedToFail(
      value = "SQL-4: each reference to a CTE evaluates it again",
      withExceptions = KnownIssueError.class)
  void evaluatesCteOnce() {
    assertAnswer(
        "WITH keyed AS (SELECT k, uuid() AS surrogate FROM shipments) SELECT count(*) FROM keyed a JOIN keyed b USING (surrogate)",
        "4");
  }

  @Test
  @ExpectedToFail(
      value = "SQL-5: each grouping set evaluates its input again",
      withExceptions = KnownIssueError.class)
  @Tag("long")
  void computesGrandTotalFromRowsOfItsGroups() {
    database.executeSql(
        "CREATE TABLE parcels (k BIGINT) DISTRIBUTED BY HASH(k) BUCKETS 12",
        "INSERT INTO parcels SELECT number FROM numbers('number' = '400000')");

    // The order in which the nodes reply decides the ties.
    for (int attempt = 0; attempt < 30; attempt++) {
      assertAnswer(
          """
        SELECT sum(if(is_total = 1, -total, total))
        FROM (SELECT grouping(hub) is_total, sum(k) total
              FROM (SELECT k, k % 7 AS hub FROM parcels
                    QUALIFY row_number() OVER (PARTITION BY k DIV 20 ORDER BY k % 3) = 1) latest
              GROUP BY ROLLUP(hub)) report
        """,
          "0");
    }
  }

  @Test
  @ExpectedToFail(
      value = "SQL-8: window_funnel misorders rows with equal times",
      withExceptions = KnownIssueError.class)
  void ordersTiedFunnelEventsByStep() {
    assertAnswer(
        """
        SELECT window_funnel(3600, 'default', seen, status = 'hub', status = 'road', status = 'hub')
        FROM (SELECT TIMESTAMP '2024-01-01 08:00:00' seen, 'hub' status
              UNION ALL SELECT TIMESTAMP '2024-01-01 08:00:00', 'road'
              UNION ALL SELECT TIMESTAMP '2024-01-01 08:30:00', 'hub') scans
        """,
        "3");
  }

  @Test
  @ExpectedToFail(
      value = "SQL-17: a correlated subquery fails on a row that an IN subquery excludes",
      withExceptions = KnownIssueError.class)
  void skipsConversionOfExcludedRow() {
    database.executeSql(
        "CREATE TABLE messages (k INT, body VARCHAR(20))" + ONE_BUCKET,
        "INSERT INTO messages VALUES (1, '2024-01-02'), (9, '24-01-02'), (3, '2024-03-01')");

    assertAnswer(
        """
        SELECT k FROM (SELECT * FROM messages WHERE k IN (SELECT k FROM shipments)) dated
        WHERE (SELECT count(*) FROM shipments WHERE seen < CAST(dated.body AS DATE)) > 2
        """,
        "3");
  }

  @Test
  @ExpectedToFail(
      value = "RC21: a nested scalar subquery gives error 1242 for an excluded row",
      withExceptions = KnownIssueError.class)
  void skipsScalarSubqueryOfExcludedRow() {
    assertAnswer(
        """
        SELECT (SELECT count(*) FROM shipments a
                WHERE a.k < (SELECT weight FROM shipments b WHERE b.hub = h.hub))
        FROM (SELECT hub FROM shipments ORDER BY hub DESC LIMIT 1) h
        """,
        "1");
  }

  private static void assertAnswer(String query, String... expectedRows) {
    List<String> rows = database.trySql(query);
    assertThat(rows.toString()).doesNotContain("ERROR 1064");
    assertCorrectBehavior(() -> assertThat(rows).isEqualTo(List.of(expectedRows)));
  }
}
