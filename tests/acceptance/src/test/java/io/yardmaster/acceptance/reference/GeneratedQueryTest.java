package io.yardmaster.acceptance.reference;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.testing.TestCluster;
import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the answers to generated queries with DuckDB's, while loads change the tables. The
 * system properties {@code yardmaster.seed} and {@code yardmaster.queryCount} vary the long runs,
 * and {@code yardmaster.formCount} that of {@link QueryForms}.
 *
 * <p>An answer that differs passes only if DuckDB returns exactly that answer for the equivalent
 * text that {@link Grouping} writes. An error passes only if it is a documented refusal. Both cases
 * are printed, and their frequency is bounded.
 */
class GeneratedQueryTest {
  private static final long SEED = Long.getLong("yardmaster.seed", 1);
  private static final int LONG_RUN_QUERY_COUNT =
      Integer.getInteger("yardmaster.queryCount", 100_000);

  /** The second reuses the plan of the first, and the third also its partial results. */
  private static final List<Integer> LITERAL_VARIANTS = List.of(0, 1, 0);

  private static final int MAX_FAILURE_COUNT = 20;
  private static final int QUERIES_PER_DATA_SET = 1_000;
  private static final Pattern ORDERED_QUERY = Pattern.compile("ORDER BY [^()]*$");
  private static final Pattern DOCUMENTED_REFUSAL = Pattern.compile("the number of operators");
  private static final MathContext COMPARED_DIGITS = new MathContext(9);

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<String> failures = new ArrayList<>();
  private Function<Choices, String> generator =
      choices -> new QueryGenerator(choices, List.of(), choices.nextInt(3)).generateStatement();
  private int comparedCount;
  private int nonEmptyCount;
  private int refusedByReferenceCount;
  private int refusedCount;
  private int referenceErrorCount;

  @Test
  void agreesWithDuckDb() throws SQLException {
    compareAnswers(TestCluster.getShared(), 300, true);
  }

  @Test
  void agreesWithDuckDbInSpecialForms() throws SQLException {
    generator = QueryForms::generateStatement;

    compareAnswers(TestCluster.getShared(), Integer.getInteger("yardmaster.formCount", 240), true);
  }

  @Tag("long")
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void agreesWithDuckDbInALongRun(boolean useCaches) throws SQLException {
    TestCluster.Builder builder =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(3)
            .useProductionJvmOptions()
            .addCoordinatorJvmOption("-Xmx768m");
    if (!useCaches) {
      builder.putCoordinatorSetting("plan_cache_bytes", "0");
    }
    try (TestCluster cluster = builder.start()) {
      compareAnswers(cluster, LONG_RUN_QUERY_COUNT, useCaches);
    }
  }

  private void compareAnswers(TestCluster cluster, int queryCount, boolean useResultCache)
      throws SQLException {
    while (comparedCount < queryCount && failures.size() < MAX_FAILURE_COUNT) {
      try (JdbcDatabase actual = JdbcDatabase.createOn(cluster);
          JdbcDatabase reference = new JdbcDatabase(DriverManager.getConnection("jdbc:duckdb:"))) {
        actual.executeSql("SET enable_result_cache = " + useResultCache);
        createTables(actual, reference);
        int lastQuery = Math.min(queryCount, comparedCount + QUERIES_PER_DATA_SET);
        while (comparedCount < lastQuery) {
          compareVariants(actual, reference);
        }
      }
      System.out.printf(
          "seed=%d compared=%d nonEmpty=%d refusedByReference=%d refused=%d referenceErrors=%d failures=%d%n",
          SEED,
          comparedCount,
          nonEmptyCount,
          refusedByReferenceCount,
          refusedCount,
          referenceErrorCount,
          failures.size());
    }
    assertThat(failures.stream().sorted(Comparator.comparingInt(String::length)))
        .as("seed=%d", SEED)
        .isEmpty();
    assertThat(nonEmptyCount).isGreaterThan(comparedCount / 2);
    assertThat(refusedByReferenceCount).isLessThan(comparedCount / 10);
    assertThat(refusedCount).isLessThanOrEqualTo(comparedCount / 1_000);
    assertThat(referenceErrorCount).isLessThanOrEqualTo(comparedCount / 100);
  }

  private void createTables(JdbcDatabase actual, JdbcDatabase reference) throws SQLException {
    // DuckDB 1.5.6 pushes a join's filter below a LIMIT, which changes the answer.
    reference.executeSql(
        """
        SET disabled_optimizers = 'join_filter_pushdown';
        SET threads = 1;
        SET default_null_order = 'nulls_first_on_asc_last_on_desc';
        SET ieee_floating_point_ops = false;
        CREATE SEQUENCE positions
        """);
    for (ModelTable table : ModelTable.values()) {
      actual.executeSql(table.formatCreateTable());
      reference.executeSql(table.formatCreateReferenceLog());
      loadRows(table, 12, actual, reference);
    }
  }

  private void loadRows(ModelTable table, int rowCount, JdbcDatabase actual, JdbcDatabase reference)
      throws SQLException {
    String rows = Stream.generate(this::generateRow).limit(rowCount).collect(joining(", "));
    actual.executeSql("INSERT INTO %s VALUES %s".formatted(table.getTableName(), rows));
    reference.executeSql(table.formatReferenceLoad(rows));
  }

  private String generateRow() {
    return ModelTable.COLUMN_TYPES.stream()
        .map(type -> random.nextInt(7) == 0 ? "NULL" : type.generateLiteral(random))
        .collect(joining(", ", "(", ")"));
  }

  private void compareVariants(JdbcDatabase actual, JdbcDatabase reference) throws SQLException {
    long querySeed = random.nextLong();
    int previousFailureCount = failures.size();
    for (int variant : LITERAL_VARIANTS) {
      if (failures.size() > previousFailureCount) {
        return;
      }
      for (ModelTable table : ModelTable.values()) {
        if (random.nextInt(150) == 0) {
          loadRows(table, 3, actual, reference);
        }
      }
      compareAnswer(
          generateStatement(querySeed, variant, /* separatesTotalRows= */ false),
          generateStatement(querySeed, variant, /* separatesTotalRows= */ true),
          actual,
          reference);
    }
  }

  private String generateStatement(long querySeed, int variant, boolean separatesTotalRows) {
    Choices choices =
        new Choices(
            new SplittableRandom(querySeed),
            new SplittableRandom(~querySeed + variant),
            separatesTotalRows);
    return generator.apply(choices);
  }

  private void compareAnswer(
      String sql, String equivalentSql, JdbcDatabase actual, JdbcDatabase reference) {
    boolean isOrdered = ORDERED_QUERY.matcher(sql).find();
    List<String> expectedRows;
    try {
      expectedRows = formatRows(reference.readRows(translateToDuckDb(sql)), isOrdered);
    } catch (SQLException e) {
      refusedByReferenceCount++;
      System.out.printf("Refused by DuckDB: %.200s%n", e.getMessage());
      return;
    }
    comparedCount++;
    nonEmptyCount += expectedRows.isEmpty() ? 0 : 1;
    try {
      List<String> actualRows = formatRows(actual.readRows(sql), isOrdered);
      if (actualRows.equals(expectedRows)) {
        return;
      }
      String difference =
          "%n%s%nexpected: %.400s%nactual:   %.400s%n".formatted(sql, expectedRows, actualRows);
      List<String> equivalentRows =
          formatRows(reference.readRows(translateToDuckDb(equivalentSql)), isOrdered);
      if (actualRows.equals(equivalentRows)) {
        referenceErrorCount++;
        System.out.println("DuckDB returns the actual rows for an equivalent query:" + difference);
      } else {
        reportFailure("%sequivalent query: %.400s%n".formatted(difference, equivalentRows));
      }
    } catch (SQLException e) {
      String description = "%n%s%n%.400s%n".formatted(sql, e);
      if (DOCUMENTED_REFUSAL.matcher(e.toString()).find()) {
        refusedCount++;
        System.out.println("Refused as documented:" + description);
      } else {
        reportFailure(description);
      }
    }
  }

  private static String translateToDuckDb(String sql) {
    return sql.replace("<=>", "IS NOT DISTINCT FROM")
        .replace(" DIV ", " // ")
        .replace("ndv(", "count(DISTINCT ")
        .replace("(c0 ORDER BY 1)", "(c0 ORDER BY c0)")
        .replace("/*", "")
        .replace("*/", "");
  }

  private void reportFailure(String description) {
    System.out.println(description);
    failures.add(description);
  }

  private static List<String> formatRows(List<List<Object>> rows, boolean isOrdered) {
    Stream<String> lines =
        rows.stream()
            .map(row -> row.stream().map(GeneratedQueryTest::formatValue).collect(joining("|")));
    return (isOrdered ? lines : lines.sorted()).toList();
  }

  private static String formatValue(Object value) {
    return switch (value) {
      case null -> "NULL";
      case Double number -> formatValue(new BigDecimal(number.toString(), COMPARED_DIGITS));
      case BigDecimal number -> number.stripTrailingZeros().toPlainString();
      case Timestamp timestamp -> timestamp.toLocalDateTime().toString();
      default -> value.toString();
    };
  }
}
