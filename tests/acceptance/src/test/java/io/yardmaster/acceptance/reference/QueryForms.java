package io.yardmaster.acceptance.reference;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Puts a generated query into forms that once gave wrong answers. Some choose rows arbitrarily, but
 * their results do not depend on that choice. DuckDB also reads the contents of block comments.
 */
final class QueryForms {
  /**
   * Each @ is a query with the columns c0 and c1 (integers), c2 (a decimal), c3 (text) and c4 (a
   * BOOLEAN).
   */
  private static final List<String> FORMS =
      List.of(
          "SELECT c0 % 2, c4 FROM (@) a EXCEPT ALL SELECT c0 % 2, c4 FROM (@) b EXCEPT ALL SELECT c0 % 2, c4 FROM (@) c",
          "SELECT c4 FROM (@) a INTERSECT ALL SELECT c4 FROM (@) b INTERSECT ALL SELECT c4 FROM (@) c",
          "SELECT 0 - c0 AS c0, count(*) FROM (@) q GROUP BY 0 - c0 ORDER BY 0 - c0 LIMIT 3",
          "SELECT c0, ndv(c3) OVER (ORDER BY c0), ndv(c1) OVER (PARTITION BY c4) FROM (@) q",
          "SELECT c4, group_concat(c0 ORDER BY 1) FROM (@) q GROUP BY c4",
          "SELECT max(v), min(v) FROM (SELECT lag(c0 * 3, 1, '7') OVER (ORDER BY c0) v FROM (@) q) t",
          "SELECT max(v) FROM (SELECT max(v) v FROM (SELECT NULL AS v) n UNION ALL SELECT c0 * 3 FROM (@) q) t",
          "SELECT c0 FROM (@) q WHERE c4 = 'false' OR c0 IN (1,\n--2,\n3)",
          "SELECT round(max(v) * 700000, 2), round(min(w) * 700000, 2) FROM (SELECT c2 / 700000 v, lag(c2 / 700000) OVER (ORDER BY c2) w FROM (@) q) t",
          "SELECT round(v * 7000000, 2), count(*) FROM (SELECT c0, c2 / 7 AS v FROM (@) q UNION SELECT 0, 0) t GROUP BY v",
          "SELECT round(v * 700000, 2) FROM (SELECT c2 / 700000 AS v FROM (@) q UNION ALL SELECT 0) t",
          "WITH r AS (@) SELECT a.c0, b.c3, (SELECT count(*) FROM r c WHERE c.c0 < a.c0) FROM r a LEFT JOIN r b ON a.c0 = b.c1",
          """
          WITH r AS /*MATERIALIZED*/ (SELECT *, row_number() OVER (ORDER BY c4) n FROM (@) q)
          SELECT a.c0, b.c3 FROM r a JOIN r b ON a.n = b.n WHERE a.c0 > 0 AND b.c4""",
          """
          WITH r AS /*MATERIALIZED*/ (SELECT * FROM (@) q LIMIT 3)
          SELECT count(*) FROM r a WHERE EXISTS (SELECT 1 FROM r b WHERE a.c0 <=> b.c0 AND a.c3 <=> b.c3)""",
          """
          SELECT coalesce(sum(CASE WHEN g = 1 THEN -n ELSE n END), 0)
          FROM (SELECT grouping(c3) g, sum(c0) n FROM (SELECT * FROM (@) q ORDER BY c4 LIMIT 4) r GROUP BY ROLLUP (c3)) t""",
          """
          SELECT c0, (SELECT count(*) FROM (@) i WHERE i.c0 < o.c0 + o.n - o.n)
          FROM (SELECT c0, row_number() OVER (ORDER BY c4) n FROM (@) q WHERE c1 IN (SELECT c0 FROM (@) s)) o""");

  private static final List<ValueType> TYPES =
      List.of(
          ValueType.INTEGER,
          ValueType.INTEGER,
          ValueType.DECIMAL,
          ValueType.STRING,
          ValueType.BOOLEAN);
  private static final Pattern QUERY_MARKER = Pattern.compile("@");

  private QueryForms() {}

  static String generateStatement(Choices choices) {
    return QUERY_MARKER
        .matcher(choices.chooseFrom(FORMS))
        .replaceAll(
            _ ->
                Matcher.quoteReplacement(
                    new QueryGenerator(choices, List.of(), choices.nextInt(2))
                        .generateQuery(TYPES)));
  }
}
