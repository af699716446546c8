package io.yardmaster.acceptance.reference;

import static io.yardmaster.acceptance.reference.ValueType.DECIMAL;
import static io.yardmaster.acceptance.reference.ValueType.DOUBLE;
import static io.yardmaster.acceptance.reference.ValueType.INTEGER;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates deterministic queries over {@link ModelTable}s. Result columns are c0, c1 and so on.
 */
final class QueryGenerator {
  private final Choices choices;
  private final List<Operand> outerColumns;
  private final int depth;

  /** SQL text, and the operands that the next clause may use. */
  private record Source(String sql, List<Operand> operands) {}

  /** {@code depth} is the number of levels of subqueries that may still follow. */
  QueryGenerator(Choices choices, List<Operand> outerColumns, int depth) {
    this.choices = choices;
    this.outerColumns = outerColumns;
    this.depth = depth;
  }

  /** Returns a query that may also have inexact results, which no other expression depends on. */
  String generateStatement() {
    if (choices.nextChance(92)) {
      return generateQuery(choices.generateList(4, choices::chooseType));
    }
    String function =
        choices.chooseText(
            "avg(c1)",
            "var_pop(c1)",
            "stddev_samp(c2)",
            "median(c1)",
            "sum(c1) / count(c2)",
            "sum(c3)",
            "avg(c3)");
    return "SELECT c0, %s FROM (%s) q GROUP BY c0"
        .formatted(
            function, generateQuery(List.of(choices.chooseType(), INTEGER, DECIMAL, DOUBLE)));
  }

  String generateQuery(List<ValueType> types) {
    String query = generateSelect(types);
    if (choices.nextChance(12)) {
      query +=
          choices.chooseText(" UNION ", " UNION ", " INTERSECT ", " EXCEPT ")
              + choices.chooseText("", "ALL ")
              + generateSelect(types);
    }
    if (choices.nextChance(20)) {
      query +=
          generateTotalOrder(types.size())
              + choices.chooseText("", " LIMIT 3", " LIMIT 5 OFFSET 2");
    }
    return query;
  }

  String generateScalarQuery(ValueType type) {
    if (choices.nextChance(25)) {
      return generateSelect(List.of(type)) + generateTotalOrder(1) + " LIMIT 1";
    }
    Source source = generateGrouping(generateFilteredSource(), false);
    String aggregate = generatePlainValue(type, source.operands());
    String other = createExpressions(source.operands()).generateValue(type, 1);
    return "SELECT "
        + (choices.nextChance(75) ? aggregate : "coalesce(%s, %s)".formatted(other, aggregate))
        + source.sql();
  }

  private String generateTotalOrder(int columnCount) {
    return IntStream.rangeClosed(1, columnCount)
        .mapToObj(position -> position + generateDirection())
        .collect(joining(", ", " ORDER BY ", ""));
  }

  private String generateDirection() {
    return choices.chooseText("", " DESC", " NULLS LAST", " DESC NULLS FIRST");
  }

  private String generateSelect(List<ValueType> types) {
    Source source = generateFilteredSource();
    if (choices.nextChance(35)) {
      source = generateGrouping(source, choices.nextChance(80));
    }
    List<String> items = new ArrayList<>();
    for (ValueType type : types) {
      String value =
          choices.nextChance(6)
              ? generateWindowCall(type, source.operands())
              : createExpressions(source.operands()).generateValue(type, 2);
      items.add(value + " AS c" + items.size());
    }
    return (choices.nextChance(12) ? "SELECT DISTINCT " : "SELECT ")
        + String.join(", ", items)
        + source.sql();
  }

  private Source generateFilteredSource() {
    Source source = generateTable();
    for (int joinCount = 0; joinCount < 2 && choices.nextChance(35); joinCount++) {
      source = generateJoin(source, generateTable());
    }
    List<String> conjuncts = new ArrayList<>();
    while (!outerColumns.isEmpty() && choices.nextChance(conjuncts.isEmpty() ? 55 : 20)) {
      conjuncts.add(generateLink(source.operands(), outerColumns));
    }
    while (choices.nextChance(conjuncts.isEmpty() ? 65 : 25)) {
      conjuncts.add(createExpressions(source.operands()).generatePredicate(2));
    }
    String where = conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts);
    return new Source(" FROM " + source.sql() + where, source.operands());
  }

  private Source generateTable() {
    String alias = "t" + choices.nextInt(1_000_000);
    boolean isDerived = depth > 0 && choices.nextChance(20);
    List<ValueType> types = isDerived ? List.of(ValueType.values()) : ModelTable.COLUMN_TYPES;
    String table =
        isDerived
            ? choices
                .chooseText("(@)", "(@)", "(WITH w AS (@) SELECT * FROM w)")
                .replace(
                    "@", new QueryGenerator(choices, outerColumns, depth - 1).generateQuery(types))
            : choices.chooseFrom(List.of(ModelTable.values())).getTableName();
    return new Source(
        table + " " + alias,
        IntStream.range(0, types.size())
            .mapToObj(index -> new Operand(alias + ".c" + index, types.get(index)))
            .toList());
  }

  private Source generateJoin(Source left, Source right) {
    List<Operand> operands = concatOperands(left.operands(), right.operands());
    String condition = generateLink(left.operands(), right.operands());
    if (choices.nextChance(35)) {
      condition +=
          choices.chooseText(" AND ", " AND ", " OR ")
              + new ExpressionGenerator(choices, operands, 0).generatePredicate(1);
    } else if (choices.nextChance(10)) {
      List<Operand> side = choices.chooseFrom(List.of(left, right)).operands();
      condition +=
          " AND " + new ExpressionGenerator(choices, side, Math.min(depth, 1)).generatePredicate(0);
    }
    String kind = choices.chooseText("INNER", "INNER", "LEFT", "RIGHT", "FULL");
    return new Source(
        "%s %s JOIN %s ON %s".formatted(left.sql(), kind, right.sql(), condition), operands);
  }

  private String generateLink(List<Operand> left, List<Operand> right) {
    ValueType type = choices.chooseType();
    return generatePlainValue(type, left)
        + choices.chooseText(" = ", " = ", " = ", " = ", " <=> ", " < ")
        + generatePlainValue(type, right);
  }

  private Source generateGrouping(Source input, boolean hasKeys) {
    List<Operand> operands = new ArrayList<>();
    List<String> keys = List.of();
    String groupBy = "";
    boolean hasTotalRow = true;
    if (hasKeys) {
      operands.addAll(choices.generateList(2, () -> choices.chooseFrom(input.operands())));
      keys = operands.stream().map(Operand::sql).distinct().toList();
      String keyList = String.join(", ", keys);
      hasTotalRow = !choices.nextChance(80);
      groupBy =
          " GROUP BY "
              + (hasTotalRow ? choices.chooseText("ROLLUP (", "CUBE (") + keyList + ")" : keyList);
      if (choices.nextChance(20)) {
        operands.add(new Operand("grouping(" + keyList + ")", INTEGER));
      }
    }
    for (ValueType type : ValueType.values()) {
      String function =
          switch (type) {
            case INTEGER ->
                choices.chooseText("sum(", "count(", "count(DISTINCT ", "sum(DISTINCT ", "max(");
            case DECIMAL -> choices.chooseText("sum(", "sum(DISTINCT ", "min(");
            case STRING, DATE, BOOLEAN, DOUBLE, DATETIME -> choices.chooseText("min(", "max(");
          };
      operands.add(new Operand(function + generatePlainValue(type, input.operands()) + ")", type));
    }
    operands.add(new Operand("count(*)", INTEGER));
    if (hasTotalRow && choices.separatesTotalRows() && !outerColumns.isEmpty()) {
      Grouping grouping = new Grouping("g" + depth, input.sql(), groupBy, keys, operands);
      return generateGroupFilter(
          " FROM " + grouping.formatDerivedTable(), "WHERE", grouping.getColumns());
    }
    return generateGroupFilter(input.sql() + groupBy, "HAVING", operands);
  }

  /** The last of {@code operands} is the group's row count. */
  private Source generateGroupFilter(String sql, String keyword, List<Operand> operands) {
    if (!choices.nextChance(25)) {
      return new Source(sql, operands);
    }
    String predicate = createExpressions(operands).generatePredicate(1);
    return new Source(
        "%s %s %s OR %s = 2".formatted(sql, keyword, predicate, operands.getLast().sql()),
        operands);
  }

  /** Rows that tie in the order have equal arguments, or the call does not tell them apart. */
  private String generateWindowCall(ValueType type, List<Operand> operands) {
    String value = generatePlainValue(type, operands);
    String call =
        type == INTEGER
            ? choices.chooseText("rank()", "dense_rank()", "count(*)", "sum(" + value + ")")
            : choices.chooseText("min(", "first_value(", "last_value(") + value + ")";
    String partition =
        choices.nextChance(60) ? "PARTITION BY " + choices.chooseFrom(operands).sql() : "";
    return "%s OVER (%s ORDER BY %s%s%s)"
        .formatted(
            call,
            partition,
            value,
            generateDirection(),
            choices.chooseText("", " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"));
  }

  private String generatePlainValue(ValueType type, List<Operand> operands) {
    return new ExpressionGenerator(choices, operands, 0).generateValue(type, choices.nextInt(2));
  }

  private ExpressionGenerator createExpressions(List<Operand> operands) {
    return new ExpressionGenerator(
        choices, choices.nextChance(20) ? concatOperands(operands, outerColumns) : operands, depth);
  }

  private static List<Operand> concatOperands(List<Operand> first, List<Operand> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
