package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.planner.expression.Expressions.createConjunction;
import static io.yardmaster.planner.expression.Expressions.createConstant;
import static io.yardmaster.planner.expression.Expressions.createDisjunction;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Resolves {@code (a, b) IN ((1, 'x'), ...)} so that a row costs a few hash lookups, and not one
 * comparison for each element. The engine's IN takes single values, so rows are encoded as text.
 */
public record RowLists(Slots slots, FunctionResolver functions) {
  /** A shorter list is an OR of equalities, whose cached plan holds for other values. */
  public static final int MIN_ELEMENT_COUNT = 16;

  /** Each of {@code elements} has as many fields as {@code row}. */
  public Expr resolveInList(List<Expr> row, List<List<Expr>> elements) {
    List<Expr> alternatives = new ArrayList<>();
    // An element's types decide to which types the fields of the row are converted.
    Map<List<Expr>, List<List<Expr>>> constantsByOperands = new LinkedHashMap<>();
    for (List<Expr> element : elements) {
      List<Expr> equalities = new ArrayList<>();
      List<Expr> operands = new ArrayList<>();
      List<Expr> constants = new ArrayList<>();
      for (int index = 0; index < row.size(); index++) {
        Expr equality = functions.resolveCall("=", row.get(index), element.get(index));
        equalities.add(equality);
        if (equality instanceof Expr.Call(String function, _, List<Expr> sides)
            && function.equals("equal")
            && Expressions.isConstant(sides.getLast())
            && slots.pinAndFold(sides.getLast()) instanceof Expr.Constant constant
            && constant.value() != null) {
          operands.add(sides.getFirst().castTo(constant.type()));
          constants.add(constant);
        }
      }
      if (constants.size() == row.size()) {
        constantsByOperands.computeIfAbsent(operands, _ -> new ArrayList<>()).add(constants);
      } else {
        alternatives.add(createConjunction(equalities));
      }
    }
    constantsByOperands.forEach((operands, rows) -> alternatives.add(createLookup(operands, rows)));
    return createDisjunction(alternatives);
  }

  /** The list for each field prunes partitions, and decides a pair that has a NULL. */
  private Expr createLookup(List<Expr> operands, List<List<Expr>> rows) {
    List<Expr> conjuncts = new ArrayList<>();
    for (int index = 0; index < operands.size(); index++) {
      int fieldIndex = index;
      conjuncts.add(
          createInList(operands.get(index), Lists.transform(rows, row -> row.get(fieldIndex))));
    }
    Expr lookup =
        createInList(
            encodeRow(operands), Lists.transform(rows, row -> slots.pinAndFold(encodeRow(row))));
    // With two fields beside a NULL, only the equalities tell FALSE from NULL.
    conjuncts.add(
        operands.size() == 2
            ? lookup
            : createCall(
                "coalesce",
                lookup,
                createDisjunction(Lists.transform(rows, row -> compareRows(operands, row)))));
    return createConjunction(conjuncts);
  }

  private static Expr compareRows(List<Expr> left, List<Expr> right) {
    return createConjunction(
        IntStream.range(0, left.size())
            .mapToObj(index -> createCall("equal", left.get(index), right.get(index)))
            .toList());
  }

  private static Expr createInList(Expr operand, List<Expr> constants) {
    return new Expr.Call(
        "in",
        Types.BOOLEAN,
        Expressions.concatLists(List.of(operand), constants.stream().distinct().toList()));
  }

  /** Returns a text that is equal exactly for equal rows, and NULL if a field is. */
  private static Expr encodeRow(List<Expr> fields) {
    List<Expr> parts = new ArrayList<>();
    for (Expr field : fields) {
      Expr value = field;
      if (Types.isString(field.type())) {
        parts.add(createCall("length", field).castTo(Types.STRING));
        parts.add(createConstant(","));
      } else if (Types.isFloatingPoint(field.type())) {
        // -0 equals 0, but has another text.
        Expr zero = createConstant(0L).castTo(field.type());
        value = createCall("if", createCall("equal", field, zero), zero, field);
      }
      parts.add(value.castTo(Types.STRING));
      parts.add(createConstant(","));
    }
    return new Expr.Call("concat", Types.STRING, parts);
  }
}
