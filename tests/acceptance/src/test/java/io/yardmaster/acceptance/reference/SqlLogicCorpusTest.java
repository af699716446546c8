package io.yardmaster.acceptance.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.ClassPath;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs the sqllogictest corpus, which the Maven profile {@code long} puts on the class path. The
 * system property {@code yardmaster.files} selects files by a regular expression, and {@code
 * yardmaster.stride} samples the queries of each. Queries that do not pass are printed.
 */
@Tag("long")
class SqlLogicCorpusTest {
  private static final Pattern FILES = Pattern.compile(System.getProperty("yardmaster.files", ""));
  private static final int STRIDE = Integer.getInteger("yardmaster.stride", 1);

  private static final Pattern INSERT = Pattern.compile("(INSERT INTO \\w+ VALUES)(.*)");

  private enum Outcome {
    PASSED,
    REFUSED,
    DIALECT_DIFFERENCE,
    WRONG_ANSWER,
    /** An earlier statement of the file was refused, so the data is not what the query expects. */
    NOT_RUN
  }

  private final Multiset<Outcome> outcomes = ConcurrentHashMultiset.create();

  @Test
  void givesNoWrongAnswer() throws IOException {
    List<ClassPath.ResourceInfo> files =
        ClassPath.from(getClass().getClassLoader()).getResources().stream()
            .filter(file -> file.getResourceName().matches("test/.*\\.test"))
            .filter(file -> FILES.matcher(file.getResourceName()).find())
            .toList();

    try (TestCluster cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .useProductionJvmOptions()
            .addCoordinatorJvmOption("-Xmx768m")
            .start()) {
      files.parallelStream().forEach(file -> runFile(file, cluster));
    }

    System.out.printf("files=%d queries=%d %s%n", files.size(), outcomes.size(), outcomes);
    assertThat(outcomes.count(Outcome.WRONG_ANSWER)).isZero();
    assertThat(outcomes.count(Outcome.PASSED)).isGreaterThan(outcomes.size() / 100 * 99);
  }

  private void runFile(ClassPath.ResourceInfo file, TestCluster cluster) {
    Random sampler = new Random(file.getResourceName().hashCode());
    try (JdbcDatabase database = JdbcDatabase.createOn(cluster)) {
      boolean hasExpectedData = true;
      for (SqlLogicScript.Step step :
          mergeInserts(SqlLogicScript.parse(file.asCharSource(UTF_8).read()))) {
        if (step instanceof SqlLogicScript.Statement(String sql)) {
          hasExpectedData = hasExpectedData && runStatement(sql, database, file);
        } else if (step instanceof SqlLogicScript.Query query && sampler.nextInt(STRIDE) == 0) {
          outcomes.add(hasExpectedData ? runQuery(query, database, file) : Outcome.NOT_RUN);
        }
      }
    } catch (IOException | SQLException e) {
      throw new AssertionError("Cannot run file=" + file, e);
    }
    System.out.printf("Finished %s, totals: %s%n", file, outcomes);
  }

  /** A load for each row would outrun compaction. */
  private static List<SqlLogicScript.Step> mergeInserts(SqlLogicScript script) {
    List<SqlLogicScript.Step> steps = new ArrayList<>();
    for (SqlLogicScript.Step step : script.steps()) {
      Matcher insert =
          INSERT.matcher(step instanceof SqlLogicScript.Statement(String sql) ? sql : "");
      if (insert.matches()
          && steps.getLast() instanceof SqlLogicScript.Statement(String previous)
          && previous.startsWith(insert.group(1))) {
        steps.set(steps.size() - 1, new SqlLogicScript.Statement(previous + "," + insert.group(2)));
      } else {
        steps.add(step);
      }
    }
    return steps;
  }

  /** Indexes are left out, since they change no answer, and a primary key becomes a unique key. */
  private boolean runStatement(String sql, JdbcDatabase database, ClassPath.ResourceInfo file) {
    try {
      if (sql.startsWith("CREATE TABLE")) {
        Matcher key = Pattern.compile("(\\w+) INTEGER PRIMARY KEY").matcher(sql);
        String layout =
            key.find()
                ? " UNIQUE KEY (%s) DISTRIBUTED BY HASH (%<s) BUCKETS 2".formatted(key.group(1))
                : " DISTRIBUTED BY RANDOM BUCKETS 2";
        // SQLite, which produced the expected results, stores a FLOAT in 64 bits.
        database.executeSql(
            sql.replaceAll(" PRIMARY KEY| UNIQUE", "").replace("FLOAT", "DOUBLE")
                + layout
                + " PROPERTIES ('replication_num' = '1')");
      } else if (!sql.matches("(CREATE (UNIQUE )?|DROP |RE)INDEX.*")) {
        database.executeSql(sql);
      }
      return true;
    } catch (SQLException e) {
      System.out.printf("STATEMENT_REFUSED %s: %.1000s -- %s%n", file, sql, e.getMessage());
      return false;
    }
  }

  private Outcome runQuery(
      SqlLogicScript.Query query, JdbcDatabase database, ClassPath.ResourceInfo file) {
    try {
      List<List<Object>> rows = database.readRows(query.sql());
      if (query.acceptsRows(rows)) {
        return Outcome.PASSED;
      }
      Outcome outcome =
          isDialectDifference(query, database) ? Outcome.DIALECT_DIFFERENCE : Outcome.WRONG_ANSWER;
      System.out.printf(
          "%s %s: %s -- expected %.200s, actual %.200s%n",
          outcome, file, query.sql(), query.expectedLines(), rows);
      return outcome;
    } catch (SQLException e) {
      System.out.printf("%s %s: %s -- %s%n", Outcome.REFUSED, file, query.sql(), e.getMessage());
      return Outcome.REFUSED;
    }
  }

  /**
   * SQLite's {@code /} on integers is MySQL's DIV. Such a query must pass when it is spelled so.
   */
  private static boolean isDialectDifference(SqlLogicScript.Query query, JdbcDatabase database)
      throws SQLException {
    return query.acceptsRows(database.readRows(query.sql().replace("/", " DIV ")));
  }
}
