package io.yardmaster.statement.command;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewCompatibilityTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k FROM t QUALIFY rank() OVER (ORDER BY k) = 1",
        "SELECT SQL_NO_CACHE k FROM t",
        "SELECT k, '' AS `` FROM t",
        "SELECT * EXCEPT (k) FROM t",
        "SELECT n FROM t LATERAL VIEW explode_numbers(k) e AS n",
        "SELECT * FROM numbers('number' = '1')",
        "SELECT first_value(k) IGNORE NULLS OVER () FROM t",
        "SELECT last_value(k, TRUE) OVER () FROM t",
        "SELECT (SELECT HOUR_FLOOR(seen) FROM t)",
        "SELECT unix_timestamp(v, '%Y') FROM t",
        "SELECT k FROM t WINDOW w AS (ORDER BY k) ORDER BY rank() OVER w"
      })
  void requiresLevelTwoForNewSyntax(String query) {
    assertThatThrownBy(() -> checkQuery(query, 1)).hasMessageContaining("needs feature level 2");
    assertThatNoException().isThrownBy(() -> checkQuery(query, 2));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT *, LEFT(v, 1), CAST(k AS CHAR), `Abs`(k), unix_timestamp(seen, 'UTC') FROM t",
        "SELECT rank() OVER w FROM t WINDOW w AS (ORDER BY k) ORDER BY 1"
      })
  void acceptsSyntaxOfFirstReleaseAtLevelOne(String query) {
    assertThatNoException().isThrownBy(() -> checkQuery(query, 1));
  }

  private static void checkQuery(String query, int featureLevel) {
    MetadataImage empty = MetadataImage.EMPTY;
    ViewCompatibility.checkFeatureLevel(
        new SqlTextParser().parse(SqlText.tokenize(query), SqlParser::standaloneQuery).query(),
        new MetadataImage(
            0,
            empty.cluster().toBuilder().setFeatureLevel(featureLevel).build(),
            empty.nodes(),
            empty.catalog(),
            empty.accounts(),
            empty.partitions(),
            empty.unfinishedTransactions(),
            empty.idBlocks()));
  }
}
