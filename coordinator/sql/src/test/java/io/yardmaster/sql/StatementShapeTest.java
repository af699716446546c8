package io.yardmaster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementShapeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      SELECT a FROM t WHERE b = 'secret' AND c > 1.5e3;    | SELECT a FROM t WHERE b = ? AND c > ?
      SELECT "secret", a, N'secret', a, x'73', a, 0x73     | SELECT ?, a, ?, a, ?, a, ?
      SELECT 'sec' 'ret', a, _utf8'secret', DATE '2027-01-01' | SELECT ? ?, a, _utf8?, DATE ?
      SELECT /* secret */ `a b`, @@time_zone -- secret     | SELECT `a b`, @@time_zone
      SELECT a - 1 FROM t WHERE b IN (-1, 2, -3) AND c = -4 | SELECT a - ? FROM t WHERE b IN (?) AND c = ?
      INSERT INTO t WITH LABEL secret VALUES (1, NULL), (2, 3) | INSERT INTO t WITH LABEL ? VALUES ...
      INSERT INTO t (value) VALUE (1), (2)                 | INSERT INTO t (value) VALUE ...
      SELECT '🚚', né FROM t                               | SELECT ?, né FROM t
      SELECT 1,                                            | SELECT ?,
      """)
  void removesValues(String sql, String expectedText) {
    assertThat(StatementShape.formatText(SqlText.tokenize(sql), 100)).isEqualTo(expectedText);
  }

  @Test
  void givesEqualDigestsToStatementsThatDifferInValues() {
    assertThat(computeDigest("select a from t where b in (1, -2, 'x') limit 5 /* panel 1 */"))
        .isEqualTo(computeDigest("SELECT a\nFROM t WHERE b IN (?) LIMIT 7"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT Aa FROM t    | SELECT BB FROM t
      SELECT a, b FROM t  | SELECT b, a FROM t
      SELECT a + 1 FROM t | SELECT a - 1 FROM t
      """)
  void givesDifferentDigestsToOtherStatements(String first, String second) {
    assertThat(computeDigest(first)).isNotEqualTo(computeDigest(second));
  }

  @Test
  void truncatesLongText() {
    SqlText text = SqlText.tokenize("SELECT a" + ", a".repeat(1_000));

    assertThat(StatementShape.formatText(text, 20)).hasSize(20).endsWith("...");
  }

  private static long computeDigest(String sql) {
    return StatementShape.computeDigest(SqlText.tokenize(sql));
  }
}
