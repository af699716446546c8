package io.yardmaster.storagenode.query;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Draws values, and expressions together with their equivalent in DuckDB's SQL. */
final class RandomExpressions {
  static final DataType DECIMAL = Types.createDecimal(38, 2);
  static final List<DataType> TYPES =
      List.of(Types.BIGINT, Types.STRING, DECIMAL, Types.DOUBLE, Types.DATE, Types.BOOLEAN);

  record Scalar(Term term, String sql) {}

  /** A function, a format string for its SQL, and the types of its arguments. */
  private record Form(String function, String sqlFormat, DataType... argumentTypes) {}

  private final Random random;

  RandomExpressions(Random random) {
    this.random = random;
  }

  <E> E drawElement(List<E> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Domains are small so that keys collide, and sums of the doubles are exact in any order. */
  Object drawValue(DataType type) {
    long number = random.nextLong(-3, 6);
    if (number == 5) {
      return null;
    }
    return switch (type.getKind()) {
      case BOOLEAN -> number > 0;
      case DOUBLE -> number == 4 ? Double.NaN : number * -0.25;
      case DECIMAL ->
          BigDecimal.valueOf(number * 75, 2)
              .multiply(BigDecimal.TEN.pow(Math.abs(number) == 3 ? 20 : 0));
      case DATE -> LocalDate.of(2024, 2, 29).plusDays(number * 160);
      case STRING ->
          drawElement(
              List.of("", "a", "A", "ab", "a%", "_b", "é😀", "a key of more than sixteen bytes"));
      default -> number;
    };
  }

  Scalar drawExpression(PlanTree input, DataType type, int depth) {
    if (depth == 0 || random.nextInt(5) == 0) {
      return drawLeaf(input, type);
    }
    Form form = drawElement(random.nextInt(4) == 0 ? listGenericForms(type) : listForms(type));
    List<Scalar> arguments =
        Stream.of(form.argumentTypes())
            .map(argumentType -> drawExpression(input, argumentType, depth - 1))
            .toList();
    String sql = form.sqlFormat().formatted(arguments.stream().map(Scalar::sql).toArray());
    return new Scalar(
        Term.call(form.function(), arguments.stream().map(Scalar::term).toArray(Term[]::new))
            .castTo(type),
        "(%s)::%s".formatted(sql, Types.format(type)));
  }

  private Scalar drawLeaf(PlanTree input, DataType type) {
    List<String> names =
        input.names().stream().filter(name -> input.getType(name).equals(type)).toList();
    if (!names.isEmpty() && random.nextInt(4) > 0) {
      String name = drawElement(names);
      return new Scalar(Term.column(name), name);
    }
    Object value = drawValue(type);
    return new Scalar(
        Term.literal(type, value),
        (value == null ? "NULL" : "'" + value + "'") + "::" + Types.format(type));
  }

  private static List<Form> listGenericForms(DataType type) {
    return List.of(
        new Form(
            "case",
            "CASE WHEN %s THEN %s WHEN %s THEN %s ELSE %s END",
            Types.BOOLEAN,
            type,
            Types.BOOLEAN,
            type,
            type),
        new Form("coalesce", "coalesce(%s, %s, %s)", type, type, type),
        new Form("nullif", "nullif(%s, %s)", type, type));
  }

  private List<Form> listForms(DataType type) {
    DataType any = drawElement(TYPES);
    return switch (type.getKind()) {
      case BOOLEAN ->
          List.of(
              new Form("and", "%s AND %s", type, type),
              new Form("or", "%s OR %s OR %s", type, type, type),
              new Form("not", "NOT %s", type),
              new Form("equal", "%s = %s", any, any),
              new Form("not_equal", "%s <> %s", any, any),
              new Form("less", "%s < %s", any, any),
              new Form("greater_or_equal", "%s >= %s", any, any),
              new Form("null_safe_equal", "%s IS NOT DISTINCT FROM %s", any, any),
              new Form("is_not_null", "%s IS NOT NULL", any),
              new Form("in", "%s IN (%s, %s, %s)", any, any, any, any),
              new Form("like", "%s LIKE %s", Types.STRING, Types.STRING));
      case STRING ->
          List.of(
              new Form("concat", "%s || %s", type, type),
              new Form("upper", "upper(%s)", type),
              new Form("replace", "replace(%s, %s, %s)", type, type, type));
      case DATE -> List.of(new Form("last_day", "last_day(%s)", type));
      case BIGINT ->
          List.of(
              new Form("add", "%s + %s", type, type),
              new Form("modulo", "%s %% %s", type, type),
              new Form("int_divide", "%s // %s", type, type),
              new Form("char_length", "length(%s)", Types.STRING),
              new Form("quarter", "quarter(%s)", Types.DATE));
      default ->
          List.of(
              new Form("add", "%s + %s", type, type),
              new Form("subtract", "%s - %s", type, type),
              new Form("abs", "abs(%s)", type));
    };
  }
}
