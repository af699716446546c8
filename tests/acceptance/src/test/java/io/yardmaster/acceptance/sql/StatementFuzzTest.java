package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Sends the scripts' statements with words deleted, repeated or replaced. */
@Tag("long")
class StatementFuzzTest {
  private static final Pattern WORD = Pattern.compile("'[^']*'|\"[^\"]*\"|`[^`]*`|[\\w@.]+|\\S");
  private static final ImmutableList<String> EXTREME_WORDS =
      ImmutableList.of(
          "0",
          "-1",
          "NULL",
          "''",
          "MAXVALUE",
          "99999999999999999999",
          "'9999-12-31'",
          "a.b.c.d",
          "information_schema.tables",
          "__DORIS_DELETE_SIGN__");

  /** An unexpected exception reaches the client with its class name. */
  @Test
  void mutatedStatementsCauseNoInternalError() throws Exception {
    Set<String> internalErrors = new TreeSet<>();
    int successCount = 0;
    for (int seed = 0; seed < Integer.getInteger("fuzz.seeds", 1); seed++) {
      Random random = new Random(seed);
      for (String scriptName : SqlScriptTest.listScriptNames()) {
        List<String> statements =
            SqlScriptTest.readSteps(scriptName).stream().map(step -> step.group(1)).toList();
        TestDatabase database = TestDatabase.create();
        try (Connection connection = openConfinedConnection(database)) {
          for (String statement : statements) {
            // The original follows, so that later statements find their tables.
            for (String sql :
                List.of(
                    mutateStatement(statement, random),
                    mutateStatement(statement, random),
                    statement)) {
              try {
                executeSql(connection, sql);
                successCount++;
              } catch (SQLException e) {
                if (e.getMessage().contains("Exception") || connection.isClosed()) {
                  internalErrors.add("seed=%d: %s: %s".formatted(seed, sql, e.getMessage()));
                }
              }
            }
          }
        }
        TestCluster.getShared()
            .getClient(0)
            .executeSql("DROP DATABASE IF EXISTS " + database.name() + " FORCE");
      }
    }
    assertThat(internalErrors).isEmpty();
    assertThat(successCount).isPositive();
  }

  private static String mutateStatement(String statement, Random random) {
    List<String> words =
        WORD.matcher(statement)
            .results()
            .map(MatchResult::group)
            .collect(Collectors.toCollection(ArrayList::new));
    int index = random.nextInt(words.size());
    switch (random.nextInt(4)) {
      case 0 -> words.remove(index);
      case 1 -> words.set(index, words.get(random.nextInt(words.size())));
      default -> words.set(index, EXTREME_WORDS.get(random.nextInt(EXTREME_WORDS.size())));
    }
    return String.join(" ", words);
  }

  /** The user can affect nothing outside {@code database}. */
  private static Connection openConfinedConnection(TestDatabase database) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mariadb://%s/%s".formatted(TestDatabase.getAddress(0), database.name()),
        database.createOwner("secret"),
        "secret");
  }
}
