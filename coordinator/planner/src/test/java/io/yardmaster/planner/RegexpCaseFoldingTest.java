package io.yardmaster.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.sql.SqlText;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegexpCaseFoldingTest {
  private static final PlannerFixture FIXTURE = new PlannerFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          (?i)^[a-z\\x{00a1}-\\x{ffff}]+$; ABCé; true
          (?i)^[a-z\\x{00a1}-\\x{ffff}]+$; AB1; false
          (?i)^[^a-z\\x{00a1}-\\x{ffff}]+$; 1-2; true
          (?i)[^a-z\\x{00a1}-\\x{ffff}]; Qᲀ; false
          (?i)^[]\\d[:lower:]ᲀ-ᲈ-]+$; ]1A-д; true
          (?i)^[ᲀ^]+$; ^в; true
          (?i)^ᲀ+$; ᲀвВ; true
          (?si:\\x{01c81})x; Дx; true
          (?si:\\x{01c81})x; ДX; false
          (?i)^\\Qa.ᲀ\\E+$; A.вв; true
          ((?i)a)ᲀ; Aв; false
          (?i)(a)ᲀ; Aв; true
          (?i)a(?-i)ᲀ; Aв; false
          (?i)(?-i:a)ᲀ; aв; true
          """)
  void matchesIgnoringCase(String pattern, String text, boolean expected) {
    assertThat(evaluateSql("'%s' REGEXP '%s'".formatted(text, pattern))).isEqualTo(expected);
  }

  @Test
  void keepsGroupNumbers() {
    assertThat(evaluateSql("regexp_extract('Éb1', '(?i)[a-z¡-\\x{ffff}]+(\\d)', 1)"))
        .isEqualTo("1");
    assertThat(evaluateSql("regexp_replace('aВc', '(?i)(A)ᲀ', '\\1')")).isEqualTo("ac");
  }

  @Test
  void refusesUnterminatedClass() {
    assertThatThrownBy(() -> evaluateSql("'a' REGEXP '(?i)[ᲀ'"))
        .hasMessageContaining("missing closing ]");
  }

  @Test
  void rewritesOnlyVariablePatternsAtRunTime() {
    assertThat(FIXTURE.describePlan("SELECT id FROM events WHERE 'a' REGEXP status"))
        .contains("rewrite pattern");
    assertThat(FIXTURE.describePlan("SELECT id FROM events WHERE status REGEXP 'a'"))
        .contains("regexp_like")
        .doesNotContain("rewrite pattern");
  }

  /** Another JDK or RE2/J may have other such characters. */
  @Test
  void onlyKnownCharactersHaveEndlessFolding() throws ReflectiveOperationException {
    Method fold =
        Class.forName("com.google.re2j.Unicode").getDeclaredMethod("simpleFold", int.class);
    fold.setAccessible(true);
    List<Integer> endless = new ArrayList<>();
    for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
      int folded = (int) fold.invoke(null, codePoint);
      for (int step = 0; step < 8 && folded != codePoint; step++) {
        folded = (int) fold.invoke(null, folded);
      }
      if (folded != codePoint) {
        endless.add(codePoint);
      }
    }

    assertThat(endless).isEqualTo(IntStream.rangeClosed(0x1c80, 0x1c88).boxed().toList());
  }

  private static Object evaluateSql(String sql) {
    return FIXTURE
        .planner
        .evaluateConstant(
            FIXTURE.parser.parseExpression(SqlText.tokenize(sql.replace("\\", "\\\\"))),
            List.of(),
            FIXTURE.session)
        .value();
  }
}
