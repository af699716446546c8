package io.yardmaster.acceptance.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.acceptance.reference.RouteTable.MatchRoute;
import io.yardmaster.acceptance.reference.RouteTable.WriteRoute;
import io.yardmaster.testing.MariaDbServer;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Sends the same generated values through every route, and compares what is stored, refused and
 * matched with MariaDB. The system properties {@code yardmaster.seed} and {@code
 * yardmaster.valueCount} make a long run.
 */
class ValueRouteTest {
  private static final long SEED = Long.getLong("yardmaster.seed", 1);
  private static final int VALUE_COUNT = Integer.getInteger("yardmaster.valueCount", 16);
  private static final int VALUES_PER_COMPARISON = 8;
  private static final List<String> OPERATORS = List.of("=", "<", ">=", "<>");

  /** {@code maxDigitCount} bounds the integer digits of generated numbers, and is 0 for times. */
  enum ColumnType {
    TINYINT("TINYINT", 3),
    BIGINT("BIGINT", 20),
    SHORT_DECIMAL("DECIMAL(12,2)", 11),
    LONG_DECIMAL("DECIMAL(26,6)", 21),
    DOUBLE("DOUBLE", 20),
    VARCHAR("VARCHAR(24)", 20),
    DATE("DATE", 0),
    DATETIME("DATETIME", 0),
    MILLISECONDS("DATETIME(3)", 0);

    final String sql;
    final int maxDigitCount;

    ColumnType(String sql, int maxDigitCount) {
      this.sql = sql;
      this.maxDigitCount = maxDigitCount;
    }

    boolean isNumeric() {
      return maxDigitCount > 0 && this != VARCHAR;
    }

    /** Returns whether {@code route} refuses a value that MariaDB rounds or truncates. */
    boolean needsExactValue(WriteRoute route, InputValue value) {
      return switch (this) {
        case TINYINT, BIGINT ->
            route != WriteRoute.COLUMNS_ARITHMETIC
                && (route != WriteRoute.INSERT_SELECT || value.quoted());
        case DATE -> route != WriteRoute.COLUMNS_HEADER;
        default -> false;
      };
    }
  }

  private final List<String> differences = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void agreesWithMariaDb(ColumnType type) throws SQLException {
    SplittableRandom random = new SplittableRandom(SEED + type.sql.hashCode());
    List<InputValue> values =
        Stream.generate(
                () ->
                    type.maxDigitCount == 0
                        ? InputValue.generateTime(random)
                        : InputValue.generateNumber(random, type.maxDigitCount))
            .limit(VALUE_COUNT)
            .toList();
    try (RouteTable table = new RouteTable(TestCluster.getShared().getClient(0), type.sql);
        Connection reference = MariaDbServer.getShared().openNewDatabase()) {
      fillReference(reference, type, values);
      compareMatches(table, reference, type, values);
      compareWrites(table, reference, type, values);
    }
    assertThat(differences).as("type=%s, seed=%d", type.sql, SEED).isEmpty();
  }

  /** MariaDB lacks these types, or prints fewer digits. A route may refuse what another rounds. */
  @ParameterizedTest
  @CsvSource({"BOOLEAN, 1", "FLOAT, 10", "LARGEINT, 39"})
  void routesThatAcceptValueStoreTheSame(String type, int maxDigitCount) throws SQLException {
    SplittableRandom random = new SplittableRandom(SEED + type.hashCode());
    List<InputValue> values =
        Stream.generate(() -> InputValue.generateNumber(random, maxDigitCount))
            .limit(VALUE_COUNT)
            .toList();
    Map<Integer, String> firstStored = new HashMap<>();
    try (RouteTable table = new RouteTable(TestCluster.getShared().getClient(0), type)) {
      for (WriteRoute route : WriteRoute.values()) {
        table
            .writeValues(route, values)
            .forEach(
                (id, stored) ->
                    compareOutcome(
                        route + " of " + values.get(id).toSql(),
                        stored,
                        firstStored.computeIfAbsent(id, _ -> stored)));
      }
    }
    assertThat(firstStored).isNotEmpty();
    assertThat(differences).as("type=%s, seed=%d", type, SEED).isEmpty();
  }

  private static void fillReference(Connection reference, ColumnType type, List<InputValue> values)
      throws SQLException {
    try (Statement statement = reference.createStatement()) {
      statement.execute("SET sql_mode = 'TRADITIONAL,TIME_ROUND_FRACTIONAL'");
      String exactType = type.isNumeric() ? "DECIMAL(65,20)" : "DATETIME(6)";
      statement.execute(
          "CREATE TABLE t (id INT, v %s, exact %s)"
              .formatted(type.sql, type == ColumnType.VARCHAR ? "TEXT" : exactType));
      for (int id = 0; id < values.size(); id++) {
        try {
          statement.execute(
              "INSERT INTO t VALUES (%1$d, %2$s, %2$s)"
                  .formatted(id, values.get(id).referenceSql()));
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as("A data exception: %s", e).matches("22...|01000");
        }
      }
    }
  }

  private void compareWrites(
      RouteTable table, Connection reference, ColumnType type, List<InputValue> values)
      throws SQLException {
    Map<Integer, String> rounded = RouteTable.readValues(reference, "TRUE");
    Map<Integer, String> exact = RouteTable.readValues(reference, "v = exact");
    for (WriteRoute route : WriteRoute.values()) {
      if (route == WriteRoute.COLUMNS_ARITHMETIC && !type.isNumeric()) {
        continue;
      }
      Map<Integer, String> stored = table.writeValues(route, values);
      for (int id = 0; id < values.size(); id++) {
        InputValue value = values.get(id);
        String expected = (type.needsExactValue(route, value) ? exact : rounded).get(id);
        if (type == ColumnType.VARCHAR && route.compareTo(WriteRoute.INSERT) < 0) {
          expected = value.text().length() <= 24 ? value.text() : null; // A file has only text.
        }
        String actual = stored.get(id);
        if (type == ColumnType.DOUBLE && Objects.equals(actual, "-0")) {
          actual = "0"; // The two are equal, and MariaDB prints no sign.
        }
        compareOutcome(route + " of " + value.toSql(), actual, expected);
      }
    }
  }

  private void compareMatches(
      RouteTable table, Connection reference, ColumnType type, List<InputValue> values)
      throws SQLException {
    // MariaDB compares text that is no number by its numeric prefix, and Yardmaster as NULL.
    Map<Integer, String> rows =
        RouteTable.readValues(reference, "v REGEXP '^[-+]?[0-9][-0-9:. ]*$' AND v NOT LIKE '1 %'");
    assertThat(rows).isNotEmpty();
    for (int id : rows.keySet().stream().limit(VALUE_COUNT / VALUES_PER_COMPARISON).toList()) {
      InputValue operand = values.get(id);
      String operator = OPERATORS.get(id % OPERATORS.size());
      Set<Integer> expected =
          RouteTable.readValues(
                  reference,
                  "v " + operator + (type.isNumeric() ? operand.text() : operand.referenceSql()))
              .keySet();
      expected.retainAll(rows.keySet());
      for (MatchRoute route : MatchRoute.values()) {
        compareOutcome(
            "%s with v %s %s".formatted(route, operator, operand.toSql()),
            table.findMatches(route, rows, operator, operand),
            expected);
      }
    }
  }

  private void compareOutcome(String action, @Nullable Object actual, @Nullable Object expected) {
    if (!Objects.equals(actual, expected)) {
      differences.add("%s: actual=%s, expected=%s".formatted(action, actual, expected));
    }
  }
}
