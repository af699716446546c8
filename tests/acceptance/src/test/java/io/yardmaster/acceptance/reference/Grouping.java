package io.yardmaster.acceptance.reference;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.IntStream;

/**
 * An aggregation with a total row: a ROLLUP, a CUBE, or one without keys. In a correlated subquery
 * DuckDB can lose that row if the input is empty. This class writes an equivalent derived table,
 * whose total row is a SELECT without FROM and so exists for any input.
 *
 * @param input the FROM and WHERE clauses
 * @param groupBy the GROUP BY clause, which is empty if {@code keys} is
 * @param results the keys, GROUPING calls and aggregates
 */
record Grouping(
    String alias, String input, String groupBy, List<String> keys, List<Operand> results) {
  String formatDerivedTable() {
    String query = formatSelect(results.stream().map(this::formatTotal).toList());
    if (!keys.isEmpty()) {
      query +=
          " UNION ALL %s%s%s HAVING grouping(%s) <> %d"
              .formatted(
                  formatSelect(results.stream().map(Operand::sql).toList()),
                  input,
                  groupBy,
                  String.join(", ", keys),
                  getTotalGroupingId());
    }
    return "(%s) %s".formatted(query, alias);
  }

  /** Returns the derived table's column for each of the results. */
  List<Operand> getColumns() {
    return IntStream.range(0, results.size()).mapToObj(this::getColumn).toList();
  }

  /** Parentheses keep a column out of subqueries, like the aggregate that it replaces. */
  private Operand getColumn(int index) {
    Operand result = results.get(index);
    String column = alias + ".r" + index;
    return new Operand(keys.contains(result.sql()) ? column : "(" + column + ")", result.type());
  }

  private String formatTotal(Operand result) {
    if (keys.contains(result.sql())) {
      return "NULL";
    }
    return result.sql().startsWith("grouping(")
        ? Integer.toString(getTotalGroupingId())
        : "(SELECT " + result.sql() + input + ")";
  }

  private int getTotalGroupingId() {
    return (1 << keys.size()) - 1;
  }

  private static String formatSelect(List<String> values) {
    return IntStream.range(0, values.size())
        .mapToObj(index -> values.get(index) + " AS r" + index)
        .collect(joining(", ", "SELECT ", ""));
  }
}
