package io.yardmaster.statement.definition;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.sql.SqlText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewPrinterTest {
  /** A $ stands where a qualifier is expected. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT '😀', t.k FROM $t JOIN d.u USING (k), ($`a b`) WHERE k IN (SELECT k FROM $w)",
        "WITH t AS (SELECT * FROM $t), u AS (SELECT * FROM T, $u) SELECT * FROM t, u",
        "SELECT * FROM (WITH t AS (SELECT 1) SELECT * FROM t) a, $t, numbers('number' = '1')"
      })
  void qualifiesTablesOnlyOutsideTheDefaultDatabase(String pattern) {
    String query = pattern.replace("$", "");

    assertThat(printQuery(query, "live")).isEqualTo(query);
    assertThat(printQuery(query, "reports")).isEqualTo(pattern.replace("$", "`live`."));
  }

  @Test
  void omitsCommentsAndKeepsLineBreaks() {
    assertThat(printQuery("SELECT 1/* kg */a, -- it's */\n'/* b */'\n  FROM t", "live"))
        .isEqualTo("SELECT 1 a, '/* b */'\n  FROM t");
  }

  @Test
  void separatesAdjacentMinusSigns() {
    assertThat(printQuery("SELECT n --id\n, n*--1, '--' FROM t", "live"))
        .isEqualTo("SELECT n - -id AS `n --id`\n, n*- -1 AS `n*--1`, '--' FROM t");
  }

  @Test
  void rewritesFormsThatOnlyStoredTextMayHave() {
    assertThat(
            printQuery(
                "SELECT group_concat(k ORDER BY 2, (0) DESC, 1) FROM a anti JOIN b ORDER BY 1",
                "live"))
        .isEqualTo(
            "SELECT group_concat(k ORDER BY NULL, (NULL) DESC, 1) AS `group_concat(k ORDER BY 2, (0) DESC, 1)` FROM a `anti` JOIN b ORDER BY 1");
  }

  private static String printQuery(String query, String database) {
    ViewDefinition view =
        ViewDefinition.newBuilder()
            .setName("v")
            .setQueryText(query)
            .setDefaultDatabase("live")
            .build();
    return ViewPrinter.formatView(view, database, SqlText.tokenizeStored(query))
        .substring("CREATE VIEW `v` AS ".length());
  }
}
