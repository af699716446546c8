package io.yardmaster.acceptance.reference;

import static io.yardmaster.acceptance.reference.ValueType.BOOLEAN;
import static io.yardmaster.acceptance.reference.ValueType.DATE;
import static io.yardmaster.acceptance.reference.ValueType.DATETIME;
import static io.yardmaster.acceptance.reference.ValueType.DECIMAL;
import static io.yardmaster.acceptance.reference.ValueType.DOUBLE;
import static io.yardmaster.acceptance.reference.ValueType.INTEGER;
import static io.yardmaster.acceptance.reference.ValueType.STRING;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Generates exact expressions that mean the same in Yardmaster and DuckDB. In a template, an
 * upper-case letter after {@code $} is an expression and a lower-case one a literal: I integer, N
 * decimal, S string, D date, B boolean, F double, M datetime, T one type for the whole template, P
 * a predicate. Only DuckDB reads what is in a comment.
 */
final class ExpressionGenerator {
  private static final Pattern HOLE = Pattern.compile("\\$(.)");
  private static final List<String> GENERIC_TEMPLATES =
      List.of(
          "coalesce($T, $T)",
          "nullif($T, $T)",
          "if($P, $T, $T)",
          "CASE WHEN $P THEN $T END",
          "CASE $I WHEN $i THEN $T ELSE $T END");
  private static final Map<ValueType, List<String>> TEMPLATES =
      Map.of(
          INTEGER,
          List.of(
              "($I + $I)",
              "($I - $I)",
              "($I * $i)",
              "($I % nullif($I, 0))",
              "($I DIV 2)",
              "abs($I)",
              "day($D)",
              "instr($S, $S)",
              "CAST(/*trunc*/($N) AS BIGINT)",
              "CAST(/*trunc*/($F) AS BIGINT)",
              "CAST($B AS INT)",
              "hour($M)",
              "(/*CAST(trunc*/($N)/* AS BIGINT)*/ & 3)"),
          BOOLEAN,
          List.of("$P", "(NOT $B)", "CAST($I AS BOOLEAN)"),
          DOUBLE,
          List.of(
              "($F + $F)",
              "($F - $I)",
              "($F * $n)",
              "($I / 4)",
              "round($F)",
              "floor($F)",
              "abs($F)"),
          DATETIME,
          List.of(
              "($M + INTERVAL $i HOUR)",
              "($M + INTERVAL 1 MICROSECOND)",
              "($D + INTERVAL 12 HOUR)",
              "date_trunc('second', $M)",
              "CAST($D AS DATETIME)",
              "coalesce($M, $D)"),
          DECIMAL,
          List.of(
              "($N + $N)",
              "($N - CAST($I AS INT))",
              "($N * $i)",
              "round($N * $n, 2)",
              "CAST(round($N, 1) AS DECIMAL(18, 2))",
              "(floor($N) + 0.25)",
              "(- $N)"),
          STRING,
          List.of(
              "upper($S)",
              "substring($S, 1, 1)",
              "trim($S)",
              "replace($S, 'a', $s)",
              "concat_ws('-', $S, $S)",
              "CAST($I AS CHAR)"),
          DATE,
          List.of(
              "CAST($D + INTERVAL $i DAY AS DATE)",
              "CAST($D - INTERVAL 1 MONTH AS DATE)",
              "last_day($D)",
              "CAST(date_trunc('month', $D) AS DATE)"));
  private static final List<String> PREDICATE_TEMPLATES =
      List.of(
          "($P AND $P)",
          "($P OR $P)",
          "(($P AND $P) OR $P)",
          "(NOT $P)",
          "($P IS NOT TRUE)",
          "($P IS NULL)",
          "($T = $T)",
          "($T = $t)",
          "($T <> $T)",
          "($T < $T)",
          "($T >= $t)",
          "($t > $T)",
          "($T <=> $T)",
          "($I <= $n)",
          "($I > $n)",
          "($I = $N)",
          "$B",
          "($F > $I)",
          "($F <= $n)",
          "($M >= $D)",
          "($M < '2024-02-29 12:00:00.5')",
          "(CAST($M AS DATE) = $d)",
          "(CAST($M AS DATE) > $d)",
          "($D < TIMESTAMP '2024-02-29 12:00:00')",
          "($D >= '2024-02-28')",
          "($T IS NULL)",
          "($T IS NOT NULL)",
          "($T BETWEEN $t AND $T)",
          "($T IN ($t, $t, $t))",
          "($T NOT IN ($t, $T))",
          "($S LIKE 'a%')");

  private final Choices choices;
  private final List<Operand> operands;
  private final int subqueryDepth;

  ExpressionGenerator(Choices choices, List<Operand> operands, int subqueryDepth) {
    this.choices = choices;
    this.operands = operands;
    this.subqueryDepth = subqueryDepth;
  }

  String generateValue(ValueType type, int depth) {
    if (subqueryDepth > 0 && choices.nextChance(6)) {
      return "(" + createSubqueryGenerator().generateScalarQuery(type) + ")";
    }
    if (depth <= 0 || choices.nextChance(55)) {
      return chooseOperand(type);
    }
    List<String> templates = choices.nextChance(35) ? GENERIC_TEMPLATES : TEMPLATES.get(type);
    return fillTemplate(choices.chooseFrom(templates), type, depth - 1);
  }

  String chooseOperand(ValueType type) {
    List<Operand> candidates = operands.stream().filter(operand -> operand.type() == type).toList();
    return candidates.isEmpty()
        ? type.generateLiteral(choices.literals())
        : choices.chooseFrom(candidates).sql();
  }

  String generatePredicate(int depth) {
    ValueType type = choices.chooseType();
    if (subqueryDepth > 0 && choices.nextChance(30)) {
      String test =
          choices.nextChance(40)
              ? choices.chooseText("EXISTS", "NOT EXISTS")
              : generateValue(type, 1)
                  + choices.chooseText(" IN", " IN", " NOT IN", " > ALL", " <= ANY");
      return "(%s (%s))".formatted(test, createSubqueryGenerator().generateQuery(List.of(type)));
    }
    String template = choices.chooseFrom(PREDICATE_TEMPLATES);
    return depth <= 0 && template.contains("$P")
        ? generatePredicate(depth)
        : fillTemplate(template, type, depth - 1);
  }

  private QueryGenerator createSubqueryGenerator() {
    // An aggregate of this query cannot appear inside a subquery.
    List<Operand> columns =
        operands.stream().filter(operand -> !operand.sql().matches(".*[( ].*")).toList();
    return new QueryGenerator(choices, columns, subqueryDepth - 1);
  }

  private String fillTemplate(String template, ValueType sharedType, int depth) {
    return HOLE.matcher(template)
        .replaceAll(hole -> fillHole(hole.group(1).charAt(0), sharedType, depth));
  }

  private String fillHole(char letter, ValueType sharedType, int depth) {
    if (letter == 'P') {
      return generatePredicate(depth);
    }
    ValueType type =
        switch (Character.toUpperCase(letter)) {
          case 'I' -> INTEGER;
          case 'N' -> DECIMAL;
          case 'S' -> STRING;
          case 'D' -> DATE;
          case 'B' -> BOOLEAN;
          case 'F' -> DOUBLE;
          case 'M' -> DATETIME;
          default -> sharedType;
        };
    return Character.isUpperCase(letter)
        ? generateValue(type, depth)
        : type.generateLiteral(choices.literals());
  }
}
