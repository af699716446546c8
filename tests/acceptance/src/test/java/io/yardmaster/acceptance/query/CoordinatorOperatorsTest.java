package io.yardmaster.acceptance.query;

import static java.util.stream.Collectors.joining;

import io.yardmaster.testing.TestCluster;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares window functions and the aggregates that only coordinators run with DuckDB's. */
class CoordinatorOperatorsTest {
  private static MirroredDatabase database;

  @BeforeAll
  static void loadRows() throws Exception {
    database = new MirroredDatabase(TestCluster.getShared().getClient(2), "coordinator_operators");
    database.createTable(
        "parcels",
        "id BIGINT, hub INT, stop_count INT, weight DECIMAL(9, 2), note VARCHAR(8)",
        "DUPLICATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 4");
    Random random = new Random(1);
    IntFunction<String> drawField =
        bound -> random.nextInt(10) == 0 ? "\\N" : String.valueOf(random.nextInt(bound));
    database.loadLines(
        "parcels",
        IntStream.range(0, 700)
            .mapToObj(
                id ->
                    id
                        + "|"
                        + IntStream.of(3, 40, 900, 12).mapToObj(drawField).collect(joining("|")))
            .toList());
  }

  @AfterAll
  static void closeDatabase() throws SQLException {
    database.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "PARTITION BY hub",
        "PARTITION BY id",
        "PARTITION BY hub ORDER BY stop_count",
        "ORDER BY stop_count DESC RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
        "PARTITION BY hub ORDER BY stop_count RANGE BETWEEN 3 PRECEDING AND 2 FOLLOWING",
        "PARTITION BY hub ORDER BY stop_count DESC RANGE BETWEEN 1 FOLLOWING AND 9 FOLLOWING",
        "PARTITION BY hub ORDER BY id ROWS BETWEEN 70 PRECEDING AND 21 FOLLOWING",
        "PARTITION BY hub ORDER BY id ROWS BETWEEN 5 PRECEDING AND 2 PRECEDING",
        "ORDER BY id ROWS UNBOUNDED PRECEDING"
      })
  void aggregatesOverFrames(String window) throws SQLException {
    assertSameWindowResults(
        window,
        "count(*)",
        "count(weight)",
        "sum(weight)",
        "avg(weight)",
        "min(note)",
        "max(weight)",
        "max_by(id, -id)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORDER BY stop_count",
        "PARTITION BY hub, note ORDER BY stop_count DESC",
        "PARTITION BY id ORDER BY hub"
      })
  void ranksPeers(String window) throws SQLException {
    assertSameWindowResults(window, "rank()", "dense_rank()", "percent_rank()", "cume_dist()");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ORDER BY id", "PARTITION BY hub, note ORDER BY weight DESC, id"})
  void numbersRowsAndFindsNeighbors(String window) throws SQLException {
    assertSameWindowResults(
        window,
        "row_number()",
        "ntile(7)",
        "ntile(1000)",
        "lag(note)",
        "lead(weight, 3, 0)",
        "lag(id, 0)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "ROWS BETWEEN 2 FOLLOWING AND 4 FOLLOWING",
        "ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING"
      })
  void selectsValuesOfFrames(String frame) throws SQLException {
    assertSameWindowResults(
        "PARTITION BY hub ORDER BY id " + frame,
        "first_value(weight)",
        "last_value(note)",
        "nth_value(id, 3)",
        "group_concat(note, '-')");
  }

  @Test
  void concatenatesOrderedAndDistinctValues() throws SQLException {
    database.assertSameRows(
        "SELECT hub, group_concat(note ORDER BY id DESC SEPARATOR ';'), group_concat(DISTINCT note ORDER BY note SEPARATOR '') FROM parcels GROUP BY hub ORDER BY hub",
        "SELECT hub, string_agg(note, ';' ORDER BY id DESC), string_agg(DISTINCT note, '' ORDER BY note) FROM parcels GROUP BY hub ORDER BY hub");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GROUP BY stop_count ORDER BY stop_count", "WHERE weight IS NULL"})
  void computesPercentilesAndDeviations(String clauses) throws SQLException {
    String sql =
        "SELECT percentile(CAST(weight AS DOUBLE), 0.37), percentile(CAST(weight AS DOUBLE), 1), stddev_samp(CAST(weight AS DOUBLE)) FROM parcels "
            + clauses;

    database.assertSameRows(sql, sql.replace("percentile", "quantile_cont"));
  }

  private static void assertSameWindowResults(String window, String... calls) throws SQLException {
    String columns =
        Arrays.stream(calls).map(call -> call + " OVER (" + window + ")").collect(joining(", "));
    database.assertSameRows("SELECT id, " + columns + " FROM parcels ORDER BY id");
  }
}
