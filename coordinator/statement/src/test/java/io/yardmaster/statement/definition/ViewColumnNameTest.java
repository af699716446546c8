package io.yardmaster.statement.definition;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.sql.SqlText;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that a printed view has the column names of the stored one. */
class ViewColumnNameTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT '😀', n /* kg */ + 1, n + 2 FROM d.t => SELECT '😀', n + 1 AS `n /* kg */ + 1`, n + 2 FROM d.t
          SELECT * FROM (SELECT `n` --1 FROM d.t) u => SELECT * FROM (SELECT `n` - -1 AS ```n`` --1` FROM d.t) u
          SELECT (SELECT max(n) FROM t) => SELECT (SELECT max(n) FROM `live`.t) AS `(SELECT max(n) FROM t)`
          SELECT /* a */ n + 1 /* b */, t./* c */n, n /* d */ + 2 m FROM d.t => SELECT n + 1 , t. n, n + 2 m FROM d.t
          """)
  void addsAliasWherePrintingChangesDerivedName(String query, String expected) {
    ViewDefinition view =
        ViewDefinition.newBuilder()
            .setName("v")
            .setQueryText(query)
            .setDefaultDatabase("live")
            .build();

    assertThat(ViewPrinter.formatView(view, "reports", SqlText.tokenizeStored(query)))
        .isEqualTo("CREATE VIEW `v` AS " + expected);
  }
}
