package io.yardmaster.planner.expression;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RegexpSizeTest {
  private static final List<String> TOKENS =
      Splitter.on(' ')
          .splitToList(
              "a b 1 . ^ $ | * + ? ( ( ) ) (?: (?i) (?i: (?P<n> [ab] []a] [^]] [[:alpha:]] [ ] - : \\b \\d \\pL"
                  + " \\p{L} \\x61 \\x{61} \\141 \\Q \\E \\( { } {0} {2} {9} {2,} {0,30} {02} {,2}");

  @Test
  void addsRepetitionsThatAreNotNested() {
    assertThat(RegexpSize.boundStateCount("[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}"))
        .isLessThan(100);
    assertThat(RegexpSize.boundStateCount("((a{30}){30}){30}"))
        .isEqualTo(RegexpSize.MAX_STATE_COUNT);
  }

  @Test
  void boundsProgramsAndMatchesOfRandomPatterns() {
    Random random = new Random(1);
    int validCount = 0;
    while (validCount < 30_000) {
      String regexp =
          random
              .ints(random.nextInt(1, 9), 0, TOKENS.size())
              .mapToObj(TOKENS::get)
              .collect(joining());
      long stateCount = RegexpSize.boundStateCount(regexp);
      long minLength = RegexpSize.getMinMatchLength(regexp);
      Pattern pattern;
      try {
        pattern = Pattern.compile(stateCount < RegexpSize.MAX_STATE_COUNT ? regexp : "(");
      } catch (PatternSyntaxException _) {
        continue;
      }
      validCount++;

      // A program has some states of its own, and a star over an empty match takes two.
      assertThat((long) pattern.programSize()).as(regexp).isLessThanOrEqualTo(2 * stateCount + 4);
      for (Matcher match = pattern.matcher("aaaaaaaaaab1ab]a{02}-(:11"); match.find(); ) {
        assertThat(match.group()).as(regexp).hasSizeGreaterThanOrEqualTo((int) minLength);
      }
    }
  }
}
