package io.yardmaster.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.testing.ProgramResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Needs {@code promtool}, which bin/test installs. */
class AlertRulesTest {
  private static final Path ROOT = Path.of(System.getProperty("yardmaster.root"));
  private static final Path RULES = ROOT.resolve("distribution/src/conf/alerts.yml");
  private static final Path RULE_TESTS = ROOT.resolve("distribution/src/test/alerts-test.yml");

  @Test
  void rulesPassPromtoolCheck() {
    assertThat(runPromtool("check", RULES)).contains("SUCCESS");
  }

  @Test
  void alertsFireOnlyAfterTheirFaults() {
    assertThat(runPromtool("test", RULE_TESTS)).contains("SUCCESS");
  }

  @Test
  void everyAlertHasRunbookAndTest() throws IOException {
    List<String> names =
        Pattern.compile("alert: Yardmaster(\\w+)")
            .matcher(Files.readString(RULES))
            .results()
            .map(match -> match.group(1))
            .toList();

    assertThat(names).isNotEmpty();
    assertThat(Files.readString(RULE_TESTS)).contains(names);
    assertThat(Files.readAllLines(ROOT.resolve("docs/monitoring.md")))
        .containsAll(names.stream().map(name -> "### " + name).toList());
  }

  private static String runPromtool(String command, Path file) {
    return ProgramResult.runProgram("", List.of("promtool", command, "rules", file.toString()))
        .requireSuccess();
  }
}
