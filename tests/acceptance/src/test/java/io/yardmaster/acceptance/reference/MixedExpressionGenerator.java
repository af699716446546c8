package io.yardmaster.acceptance.reference;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Writes expressions that mix types and extreme values, over the {@link Column}s of a table. It
 * avoids the differences from MySQL that docs/sql.md lists, such as text that is no number.
 */
record MixedExpressionGenerator(Choices choices) {

  /** A column, and the literals for its rows and for expressions. */
  enum Column {
    FLAG("BOOLEAN", "TRUE|FALSE"),
    SMALL("INT", "0|1|-1|2|7|-13|31|100|2147483647|-2147483648"),
    BIG(
        "BIGINT",
        "0|1|3|9007199254740992|9007199254740993|340123450000000017|340123450000000024|-340123450000000017|9223372036854775807|-9223372036854775807"),
    PRICE("DECIMAL(12,2)", "0.00|1.00|0.01|-0.50|1.40|2.50|12.35|24000.00|9999999999.99"),
    HUGE(
        "DECIMAL(38,0)",
        "1|2|340123450000000017|9223372036854775808|99999999999999999999999999999999999999"),
    FINE(
        "DECIMAL(38,20)",
        "0.00000000000000000001|1.0|1.4|-2.5|1.00000000000000000001|340123450000000017.5"),
    RATIO("DOUBLE", "0e0|1e0|0.25e0|-2.75e0|1.4e0|1e15|1e-7|1e300"),
    DIGITS(
        "VARCHAR(60)",
        "'0'|'1'|'01'|'-1'|'1.0'|'1.4'|'2.50'|'1e2'|'1e30'|'1e-20'|'9007199254740993'|'340123450000000017'|'340123450000000024'|'9223372036854775808'"),
    WORD("VARCHAR(60)", "''|'a'|'A'|'a '|' ab'|'a,b,,c'|'abab'|'%'|'_b%'|'é货😀'"),
    DAY(
        "DATE",
        "DATE '2024-02-29'|DATE '2023-01-31'|DATE '2021-01-03'|DATE '1970-01-01'|DATE '1000-01-01'|DATE '9999-12-31'"),
    MOMENT(
        "DATETIME(6)",
        "TIMESTAMP '2024-02-29 00:00:00'|TIMESTAMP '2024-02-29 23:59:59.999999'|TIMESTAMP '2023-01-31 12:30:00.5'|TIMESTAMP '1969-12-31 23:59:59'|TIMESTAMP '9999-12-31 23:59:59'"),
    DATE_TEXT(
        "VARCHAR(60)",
        "'2024-02-29'|'2024-2-29'|'20240229'|'2023-01-31 12:30:00.5'|'2021-01-03 00:00:01'|'2024-2-9 1:2'");

    private final String type;
    private final String literals;

    Column(String type, String literals) {
      this.type = type;
      this.literals = literals;
    }

    String formatDefinition() {
      return name() + " " + type;
    }

    String chooseLiteral(RandomGenerator random) {
      List<String> options = Splitter.on('|').splitToList(literals);
      return random.nextInt(15) == 0 ? "NULL" : options.get(random.nextInt(options.size()));
    }
  }

  private static final List<Column> EXACT_COLUMNS =
      List.of(Column.FLAG, Column.SMALL, Column.BIG, Column.PRICE, Column.HUGE, Column.FINE);

  /** Each {name} stands for an expression of that kind, or for a value of that column. */
  private static final Map<String, List<String>> TEMPLATES =
      Map.of(
          "condition",
          List.of(
              "{exact} {operator} {exact}",
              "{exact} {operator} {digits}",
              "{digits} {operator} {exact}",
              "{RATIO} {operator} {PRICE}",
              "{RATIO} {operator} {DIGITS}",
              "{text} {operator} {text}",
              "{time} {operator} {time}",
              "{DAY} {operator} {DATE_TEXT}",
              "{DATE_TEXT} {operator} {MOMENT}",
              "{exact} IN ({exact}, {exact})",
              "{exact} NOT BETWEEN {exact} AND {exact}",
              "{exact} IN ({digits}, {digits}, {exact})",
              "{digits} NOT IN ({exact}, {exact})",
              "{exact} BETWEEN {digits} AND {digits}",
              "{time} IN ({time}, {time})",
              "{time} BETWEEN {time} AND {time}",
              "{BIG} = coalesce({digits}, {BIG})",
              "({exact}, {text}) {operator} ({exact}, {text})",
              "{text} LIKE {text}",
              "{exact} IS TRUE",
              "{time} IS NULL",
              "NOT {condition}",
              "{condition} AND {condition}",
              "{condition} OR {condition}",
              "{condition} XOR {condition}"),
          "exact",
          List.of(
              "{exact} + {exact}",
              "{exact} - {exact}",
              "{exact} * {SMALL}",
              "{PRICE} * {PRICE}",
              "{BIG} % {SMALL}",
              "abs({exact}) % {exact}", // MariaDB has a negative zero that differs from 0.
              "{exact} DIV {exact}",
              "- {BIG}", // MariaDB can drop the sign of -TRUE.
              "- {FINE}",
              "abs({exact})",
              "sign({exact})",
              "ceil({exact})",
              "floor({exact})",
              "round({exact}, {count})",
              "truncate({exact}, {count})",
              "round(({PRICE} + 0.00) / {PRICE}, 7)",
              "round(({PRICE} + 0.00) / {SMALL} * 100, 3)",
              "coalesce({exact}, {exact})",
              "nullif({exact}, {exact})",
              "greatest({exact}, {exact})",
              "if({condition}, {exact}, {exact})",
              "CASE {exact} WHEN {exact} THEN {exact} END",
              "char_length({text})",
              "length({text})",
              "locate({text}, {text})",
              "find_in_set({text}, {text})",
              "strcmp({text}, {text})",
              "datediff({time}, {time})",
              "timestampdiff({unit}, {time}, {time})",
              "extract({unit} FROM {time})",
              "yearweek({time}, 3)",
              "dayofyear({time})",
              "weekday({time})",
              "to_days({time})"),
          "text",
          List.of(
              "concat({text}, {text})",
              "concat({BIG}, {PRICE}, {DAY})",
              "concat_ws({text}, {text}, {SMALL})",
              "substring({text}, {count}, {count})",
              "left({text}, {SMALL})",
              "right({text}, {SMALL})",
              "lpad({text}, {count}, 'xy')",
              "replace({text}, {text}, 'xy')",
              "repeat({text}, {count})",
              "substring_index({text}, {text}, {count})",
              "trim({text})",
              "upper({text})",
              "reverse({text})",
              "hex({text})",
              "coalesce({text}, {BIG}, '')",
              "least({text}, {text})",
              "date_format({time}, '%Y-%m-%d %T.%f %j %U %v %a')"),
          "time",
          List.of(
              "{time} + INTERVAL {SMALL} {unit}",
              "{time} - INTERVAL {SMALL} {unit}",
              "date({time})",
              "last_day({time})",
              "CAST({DATE_TEXT} AS DATETIME(6))",
              "date({DATE_TEXT})",
              "coalesce({time}, {time})",
              "least({time}, {time})",
              "if({condition}, {time}, {time})"));

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  /** Returns a query of the table {@code t} that is ordered by its first column. */
  String generateQuery() {
    String template =
        choices.chooseText(
            "SELECT id, {condition} FROM t",
            "SELECT id, {exact} FROM t",
            "SELECT id, {text} FROM t",
            "SELECT id, {digits} IN (SELECT {exact} FROM t WHERE id < 4) FROM t",
            "SELECT id FROM t WHERE {condition}",
            "SELECT id FROM t WHERE {condition} OR {condition}",
            "SELECT id FROM (SELECT id, {exact} v FROM t) s WHERE v {operator} {digits}",
            "SELECT count(*), min({exact}), sum({exact}) FROM t WHERE {condition}",
            "SELECT count(*) FROM (SELECT {exact} v FROM t) a JOIN t ON v = {exact}",
            "SELECT count(*) FROM (SELECT {exact} v FROM t) a JOIN t ON v {operator} {digits}");
    return expandTemplate(template, 1 + choices.nextInt(3)) + " ORDER BY 1";
  }

  private String expandTemplate(String template, int depth) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> Matcher.quoteReplacement(generateExpression(match.group(1), depth)));
  }

  private String generateExpression(String kind, int depth) {
    List<String> templates = TEMPLATES.get(kind);
    if (templates != null && depth > 0) {
      return "(" + expandTemplate(choices.chooseFrom(templates), choices.nextInt(depth)) + ")";
    }
    return switch (kind) {
      case "operator" -> choices.chooseText("=", "=", "<>", "<", "<=", ">", ">=", "<=>");
      case "unit" ->
          choices.chooseText(
              "MICROSECOND", "MINUTE", "HOUR", "DAY", "WEEK", "MONTH", "QUARTER", "YEAR");
      case "count" -> String.valueOf(choices.literals().nextInt(-2, 5));
      // MariaDB compares text with a DECIMAL as DOUBLEs. Only it executes these comments.
      case "digits" ->
          "/*M! CAST( */ %s /*M! AS DECIMAL(65,25)) */".formatted(generateValue(Column.DIGITS));
      case "condition" -> generateValue(Column.FLAG);
      case "exact" -> generateValue(choices.chooseFrom(EXACT_COLUMNS));
      case "text" -> generateValue(Column.WORD);
      case "time" -> generateValue(choices.nextChance(50) ? Column.DAY : Column.MOMENT);
      default -> generateValue(Column.valueOf(kind));
    };
  }

  private String generateValue(Column column) {
    if (choices.nextChance(55)) {
      return column.name();
    }
    String literal = column.chooseLiteral(choices.literals());
    // An untyped NULL makes MariaDB compare the other operands of BETWEEN as DOUBLEs.
    return literal.equals("NULL") && EXACT_COLUMNS.contains(column)
        ? "(/*M! CAST( */ NULL /*M! AS SIGNED) */)"
        : "(" + literal + ")";
  }
}
