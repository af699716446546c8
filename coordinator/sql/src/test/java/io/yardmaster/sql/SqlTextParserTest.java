package io.yardmaster.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlTextParserTest {
  private final SqlTextParser parser = new SqlTextParser();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "user",
        "date",
        "time",
        "timestamp",
        "value",
        "year",
        "position",
        "status",
        "rank",
        "end",
        "rows",
        "label",
        "backends",
        "货运"
      })
  void readsAnUnreservedKeywordAsAColumn(String name) {
    assertThat(parser.parseExpression(SqlText.tokenize(name)))
        .isEqualTo(new SqlExpression.ColumnName(List.of(name)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          select a from t where     | near '' at line 1, column 22: unexpected end
          select a,\\n  from t      | near 'from t' at line 2, column 3
          select a from t group a   | near 'a' at line 1, column 23: expected 'BY'
          select 'open              | near ''open' at line 1, column 8: unterminated string
          select 1 /* open          | near '/* open' at line 1, column 10: unterminated comment
          select $$                 | near '$$' at line 1, column 8
          select 1st                | near '1st' at line 1, column 8
          select 1e999              | out of range for DOUBLE
          select sum(*)             | only COUNT takes *
          select 1 from a left join b | needs ON or USING
          select rank() over w      | window 'w' is not defined
          """)
  void reportsThePositionOfASyntaxError(String sql, String expectedMessage) {
    assertThatThrownBy(() -> parseQuery(sql.translateEscapes()))
        .hasMessageContaining(expectedMessage)
        .hasFieldOrPropertyWithValue("code", ErrorCode.SYNTAX_ERROR);
  }

  static Stream<Named<String>> listOversizedQueries() {
    int count = 20_000;
    return Stream.of(
        Named.of("text", "select 1" + " ".repeat(SqlLimits.MAX_TEXT_LENGTH)),
        Named.of("tokens", "select 1" + ",1".repeat(SqlLimits.MAX_TOKEN_COUNT / 2)),
        Named.of("parentheses", "select " + nestParentheses(SqlLimits.MAX_NESTING_DEPTH + 1)),
        Named.of("grouping sets", "select 1 from t group by cube (a, b, c, d, e, f, g)"),
        Named.of("signs", "select " + "- ".repeat(count) + "1"),
        Named.of("NOT", "select " + "not ".repeat(count) + "1"),
        Named.of(
            "CASE", "select " + "case when 1 then ".repeat(count) + "1" + " end".repeat(count)),
        Named.of(
            "CASE in look-ahead",
            "select ((select "
                + "case when end then ".repeat(count)
                + "1"
                + " end".repeat(count)
                + "))"),
        Named.of("signs in look-ahead", "select ((select " + "- ".repeat(count) + "1))"),
        Named.of(
            "INTERVAL in look-ahead",
            "select cast(" + "interval ".repeat(count) + "1" + " day".repeat(count) + " as int)"),
        Named.of("sum", "select 1" + " + 1".repeat(count)),
        Named.of("comparisons", "select 1" + " = 1".repeat(count)),
        Named.of("joins", "select 1 from t" + " join t".repeat(count)),
        Named.of("set operations", "select 1" + " union select 1 except select 1".repeat(count)),
        Named.of(
            "named window",
            "select 1"
                + ", rank() over w".repeat(1_000)
                + " window w as (order by 1"
                + ",1".repeat(1_000)
                + ")"),
        Named.of("CUBE", "select 1 from t group by cube (a, b, c, d, e, f, g)"));
  }

  @ParameterizedTest
  @MethodSource("listOversizedQueries")
  void refusesInputPastALimit(String sql) {
    assertThatThrownBy(() -> parseQuery(sql))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }

  /** Look-ahead to the end of the statement from each row would exceed the limit for each token. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "date '2024-01-01'",
        "timestamp '2024-01-01'",
        "_binary 'a'",
        "_binary x'41'",
        "'a' 'b'",
        "now()",
        "current_date",
        "-1",
        "null",
        "@a",
        "(1)",
        "trim('a')",
        "extract(day from now())",
        "position('a' in 'b')",
        "now() - interval 1 day",
        "case when 1 then 2 end",
        "cast(1 as char)",
        "1 between 0 and 2"
      })
  void parsesManyRowsInLinearTime(String value) {
    String sql = "insert into t values (1, 1)" + ", (%s, 1)".formatted(value).repeat(3_000);

    var statement = InsertRows.parseStatement(parser, SqlText.tokenize(sql));

    assertThat(statement.writeStatement().insertStatement().insertRow()).hasSize(3_001);
  }

  @Test
  void acceptsTheDeepestNesting() {
    SqlText text = SqlText.tokenize(nestParentheses(SqlLimits.MAX_NESTING_DEPTH));

    assertThat(parser.parseExpression(text))
        .isEqualTo(new SqlExpression.Constant(1L, SqlLimits.MAX_NESTING_DEPTH));
  }

  @Test
  void readsAnUnterminatedStringAsOneToken() {
    assertThat(SqlText.tokenize("'" + "\\'".repeat(100)).tokens()).hasSize(2);
  }

  @Test
  void splitsStatementsOutsideQuotesAndComments() {
    SqlText text = SqlText.tokenize("select '😀;' -- ;\n;; /* ; */ select `;`;");

    assertThat(text.splitStatements())
        .map(SqlText::sql)
        .containsExactly("select '😀;'", "select `;`");
  }

  @Test
  void separatesArgumentsFromText() {
    SqlText.Normalized normalized =
        SqlText.tokenize("/* 1 */ select '😀', t2.c, ? -- 3").normalize();

    assertThat(normalized.segments()).containsExactly("select ", ", t2.c, ?", "");
    assertThat(normalized.arguments())
        .containsExactly(new SqlExpression.Constant("😀", 1), new SqlExpression.Parameter(0, 7));
  }

  private Query parseQuery(String sql) {
    return parser.parseQuery(SqlText.tokenize(sql));
  }

  private static String nestParentheses(int depth) {
    return "(".repeat(depth) + "1" + ")".repeat(depth);
  }
}
