package io.yardmaster.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the {@code .test} scripts. A statement ends with a semicolon at the end of a line, and is
 * followed by what it must produce: {@code > row} for each row, {@code ~ text} that a row contains,
 * or {@code ! number text} for an error. Without any, it must succeed and return no rows.
 */
class SqlScriptTest {
  private static final Path SCRIPT_DIRECTORY =
      Path.of("src/test/resources/io/yardmaster/acceptance/sql");
  private static final Pattern STEP =
      Pattern.compile("(?ms)^([^#\\s].*?);\\n((?:[>~!] [^\\n]*\\n)*)");

  static List<String> listScriptNames() throws IOException {
    try (Stream<Path> files = Files.list(SCRIPT_DIRECTORY)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  /** Group 1 of each step is the statement, and group 2 its expectation. */
  static List<MatchResult> readSteps(String scriptName) throws IOException {
    String script = Files.readString(SCRIPT_DIRECTORY.resolve(scriptName));
    assertThat(script).containsPattern(STEP);
    return STEP.matcher(script).results().toList();
  }

  @ParameterizedTest
  @MethodSource("listScriptNames")
  void producesTheExpectedResults(String scriptName) throws Exception {
    SoftAssertions assertions = new SoftAssertions();

    try (Connection connection = TestDatabase.create().openConnection(2)) {
      readSteps(scriptName)
          .forEach(step -> checkStep(connection, step.group(1), step.group(2), assertions));
    }

    assertions.assertAll();
  }

  private static void checkStep(
      Connection connection, String sql, String expectation, SoftAssertions assertions) {
    List<String> expected = expectation.lines().map(line -> line.substring(2)).toList();
    try {
      List<String> rows = TestDatabase.executeSql(connection, sql);
      if (expectation.startsWith("~")) {
        assertions.assertThat(String.join("\n", rows)).as("%s", sql).contains(expected);
      } else {
        assertions.assertThat(rows).as("%s", sql).isEqualTo(expected);
      }
    } catch (SQLException e) {
      String prefix = "! " + e.getErrorCode() + " ";
      if (!expectation.startsWith(prefix)
          || !e.getMessage().contains(expectation.substring(prefix.length()).strip())) {
        assertions.fail(
            "%s%nexpected: %s%nactual: %s%s", sql, expectation.strip(), prefix, e.getMessage());
      }
    }
  }
}
