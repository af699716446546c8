package io.yardmaster.planner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Fuzzes the parser and the planner with mutations of the example queries. Any text must give a
 * plan or a {@link YardmasterException}, and a cached plan must have the columns of a new one.
 */
class MutatedQueryTest {
  private static final Pattern TOKEN = Pattern.compile("'[^']*'|[\\w.]+|[<=>]+|\\S");
  private static final List<String> SPECIAL_TOKENS =
      List.of(
          "null",
          "?",
          "'",
          "`",
          "/*",
          "\\",
          "\0",
          "😀",
          "\ud800",
          "1e308",
          "9".repeat(38),
          "0." + "0".repeat(37) + "1");

  private final PlannerFixture fixture = new PlannerFixture();
  private final SplittableRandom random = new SplittableRandom(Long.getLong("yardmaster.seed", 1));
  private final List<List<String>> corpus = new ArrayList<>();

  @Test
  void failsOnlyWithAUserError() throws IOException {
    checkMutations(3_000);
  }

  @Test
  @Tag("long")
  void failsOnlyWithAUserErrorInALongRun() throws IOException {
    checkMutations(300_000);
  }

  private void checkMutations(int mutationCount) throws IOException {
    addExamples("plans.txt", "%s");
    addExamples("errors.txt", "%s");
    addExamples("expressions.txt", "select %s from events");
    int exampleCount = corpus.size();
    Map<String, String> queriesByFailure = new TreeMap<>();

    for (int index = 0; index < mutationCount; index++) {
      List<String> tokens = mutateTokens(chooseFrom(corpus));
      String sql = String.join(" ", tokens);
      try {
        assertThat(fixture.planQuery(sql, 1L).columns())
            .isEqualTo(fixture.planWithoutCache(sql, 1L).columns());
        corpus.add(tokens);
      } catch (YardmasterException e) {
        assertThat(e.getCode()).as(sql).isNotEqualTo(ErrorCode.INTERNAL_ERROR);
      } catch (RuntimeException | AssertionError e) {
        queriesByFailure.putIfAbsent(
            e.getClass() + " at " + Arrays.stream(e.getStackTrace()).limit(4).toList(),
            "%n%s%n%.300s%n".formatted(sql, e.getMessage()));
      }
    }

    assertThat(queriesByFailure).isEmpty();
    assertThat(corpus.size() - exampleCount)
        .as("valid mutations")
        .isGreaterThan(mutationCount / 50);
  }

  private void addExamples(String resourceName, String format) throws IOException {
    for (String line :
        Resources.readLines(Resources.getResource(getClass(), resourceName), UTF_8)) {
      if (line.contains(" => ") && !line.startsWith("#")) {
        String sql = format.formatted(line.substring(0, line.indexOf(" => ")));
        corpus.add(TOKEN.matcher(sql).results().map(MatchResult::group).toList());
      }
    }
  }

  /** Replaces a few tokens with a special token, or with a run of tokens from another query. */
  private List<String> mutateTokens(List<String> original) {
    List<String> tokens = new ArrayList<>(original);
    List<String> replaced = chooseRun(tokens, 2);
    replaced.clear();
    switch (random.nextInt(10)) {
      case 0 -> replaced.add(chooseFrom(SPECIAL_TOKENS));
      case 1 -> Stream.of(List.of("("), chooseFrom(corpus), List.of(")")).forEach(replaced::addAll);
      default -> replaced.addAll(chooseRun(chooseFrom(corpus), random.nextBoolean() ? 1 : 12));
    }
    return tokens.size() > 150 || tokens.equals(original)
        ? mutateTokens(chooseFrom(corpus))
        : tokens;
  }

  private List<String> chooseRun(List<String> tokens, int maxLength) {
    int start = random.nextInt(tokens.size() + 1);
    return tokens.subList(start, Math.min(tokens.size(), start + random.nextInt(maxLength + 1)));
  }

  private <T> T chooseFrom(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
