package io.yardmaster.acceptance.reference;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.yardmaster.acceptance.reference.MixedExpressionGenerator.Column;
import io.yardmaster.testing.MariaDbServer;
import io.yardmaster.testing.TestCluster;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Compares generated expressions with MariaDB. Yardmaster may refuse a value that is out of range,
 * but may not give another answer. The system properties {@code yardmaster.seed} and {@code
 * yardmaster.queryCount} vary the long run.
 */
class MixedExpressionTest {
  private static final long SEED = Long.getLong("yardmaster.seed", 1);
  private static final int ROW_COUNT = 24;
  private static final int MAX_FAILURE_COUNT = 40;
  private static final int OUT_OF_RANGE_ERROR = 1690;

  /** Queries of one structure differ only in their literals, so that they can share a plan. */
  private static final int QUERIES_PER_STRUCTURE = 3;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<String> failures = new ArrayList<>();
  private int comparedCount;
  private int refusedCount;

  @Test
  void agreesWithMariaDb() throws SQLException {
    compareAnswers(900);
  }

  @Tag("long")
  @Test
  void agreesWithMariaDbInALongRun() throws SQLException {
    compareAnswers(Integer.getInteger("yardmaster.queryCount", 100_000));
  }

  private void compareAnswers(int queryCount) throws SQLException {
    try (JdbcDatabase actual = JdbcDatabase.createOn(TestCluster.getShared());
        JdbcDatabase reference = new JdbcDatabase(MariaDbServer.getShared().openNewDatabase())) {
      // With these, MariaDB gives FALSE and not NULL for some IN subqueries.
      reference.executeSql("SET optimizer_switch = 'materialization=off,subquery_cache=off'");
      createTables(actual, reference);
      for (int index = 0; index < queryCount && failures.size() < MAX_FAILURE_COUNT; index++) {
        var structure = new SplittableRandom((SEED << 32) + index / QUERIES_PER_STRUCTURE);
        compareAnswer(
            new MixedExpressionGenerator(new Choices(structure, random, false)).generateQuery(),
            actual,
            reference);
      }
    }
    System.out.printf(
        "seed=%d comparedCount=%d refusedCount=%d%n", SEED, comparedCount, refusedCount);
    failures.forEach(System.out::println);
    assertThat(failures).as("seed=%d", SEED).isEmpty();
    assertThat(comparedCount).isGreaterThan(queryCount * 3 / 4);
  }

  private void createTables(JdbcDatabase actual, JdbcDatabase reference) throws SQLException {
    String definition =
        "CREATE TABLE t (id INT, %s)".formatted(joinColumns(Column::formatDefinition));
    actual.executeSql(definition + " DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2");
    reference.executeSql(definition);
    String insertion =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(
                id -> "(%d, %s)".formatted(id, joinColumns(column -> column.chooseLiteral(random))))
            .collect(joining(",\n", "INSERT INTO t VALUES\n", ""));
    System.out.println(definition + "\n" + insertion);
    actual.executeSql(insertion);
    reference.executeSql(insertion);
  }

  private static String joinColumns(Function<Column, String> formatter) {
    return Stream.of(Column.values()).map(formatter).collect(joining(", "));
  }

  private void compareAnswer(String sql, JdbcDatabase actual, JdbcDatabase reference) {
    Set<String> expected;
    try {
      expected = readRows(reference, sql);
    } catch (SQLException _) {
      return; // Not counted in comparedCount.
    }
    try {
      Set<String> rows = readRows(actual, sql);
      comparedCount++;
      if (!rows.equals(expected)) {
        failures.add(
            "%s%n  missing=%.150s unexpected=%.150s"
                .formatted(sql, Sets.difference(expected, rows), Sets.difference(rows, expected)));
      }
    } catch (SQLException e) {
      refusedCount++;
      if (e.getErrorCode() != OUT_OF_RANGE_ERROR) {
        failures.add(sql + "\n  " + e.getMessage());
      }
    }
  }

  private static Set<String> readRows(JdbcDatabase database, String sql) throws SQLException {
    List<List<Object>> rows = database.readRows(sql);
    Set<String> texts = new LinkedHashSet<>();
    rows.forEach(
        row -> texts.add(row.stream().map(MixedExpressionTest::formatValue).collect(joining("|"))));
    assertThat(texts).as("Distinct rows of %s", sql).hasSameSizeAs(rows);
    return texts;
  }

  private static String formatValue(@Nullable Object value) {
    return switch (value) {
      case Boolean flag -> flag ? "1" : "0";
      case Number number -> new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
      case null, default -> String.valueOf(value);
    };
  }
}
