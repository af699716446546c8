package io.yardmaster.statement.write;

import static io.yardmaster.planner.expression.Expressions.createCall;

import com.google.common.collect.ImmutableSet;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.binder.CallRewriter;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Applies {@code strict_mode} to the expression of a load. In SQL a failed conversion is NULL, so
 * {@code weight=tmp*2} would load NULL for the text {@code abc}. The checks make that an error,
 * unless the input is empty or the expression handles the NULL. They run only for a NULL result.
 */
final class StrictChecks {
  /** A check repeats a part of the expression, so together they can be much larger than it. */
  private static final int MAX_NODE_COUNT = 200_000;

  private static final ImmutableSet<String> BRANCHING_FUNCTIONS =
      ImmutableSet.of("case", "searched case", "if");
  private static final ImmutableSet<String> CONDITIONAL_FUNCTIONS =
      ImmutableSet.of("nullif", "and", "or");
  static final ImmutableSet<String> COALESCING_FUNCTIONS =
      ImmutableSet.of("coalesce", "ifnull", "nvl");

  /** These convert their input to a date, but can return text or a number. */
  private static final ImmutableSet<String> DATE_CONVERSIONS =
      ImmutableSet.of("from_unixtime", "unix_timestamp", "str_to_date");

  private final Function<SqlExpression, Expr> compiler;
  private final DataType resultType;

  /** Each is NULL or raises an error. */
  private List<Expr> checks = new ArrayList<>();

  private long nodeCount;

  private StrictChecks(DataType resultType, Function<SqlExpression, Expr> compiler) {
    this.resultType = resultType;
    this.compiler = compiler;
  }

  static Expr compileWithChecks(SqlExpression expression, Function<SqlExpression, Expr> compiler) {
    Expr result = compiler.apply(expression);
    StrictChecks builder = new StrictChecks(result.type(), compiler);
    builder.checkCasts(result, List.of());
    builder.checkCalls(expression, List.of());
    return builder.combineChecks(result, builder.checks);
  }

  private Expr combineChecks(Expr first, List<Expr> others) {
    return others.isEmpty()
        ? first
        : new Expr.Call("coalesce", resultType, Expressions.concatLists(List.of(first), others));
  }

  /** Checks each result of an IF or CASE with {@code arguments}, for the rows that choose it. */
  private <T> void checkBranches(
      List<T> arguments, Function<T, Expr> conditionCompiler, Consumer<T> checker) {
    List<Expr> outerChecks = checks;
    Expr none = new Expr.Constant(resultType, null);
    Map<Integer, Expr> checksByIndex = new HashMap<>();
    for (int index = 0; index < arguments.size(); index++) {
      if (index % 2 == 1 || index == arguments.size() - 1) {
        checks = new ArrayList<>();
        checker.accept(arguments.get(index));
        checksByIndex.put(index, combineChecks(none, checks));
      }
    }
    checks = outerChecks;
    if (checksByIndex.values().stream().allMatch(none::equals)) {
      return;
    }
    List<Expr> branches = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      Expr check = checksByIndex.get(index);
      branches.add(
          check == null ? countNodes(conditionCompiler.apply(arguments.get(index))) : check);
    }
    if (branches.size() % 2 == 0) {
      branches.add(none);
    }
    checks.add(new Expr.Call("case", resultType, branches));
  }

  /** Only the bound expression has the implicit casts. */
  private void checkCasts(Expr part, List<Expr> enclosingCoalesces) {
    if (part instanceof Expr.Call call && BRANCHING_FUNCTIONS.contains(call.function())) {
      checkBranches(
          call.arguments(),
          condition -> condition,
          branch -> checkCasts(branch, enclosingCoalesces));
      return;
    }
    if (!(part instanceof Expr.Call call) || CONDITIONAL_FUNCTIONS.contains(call.function())) {
      return;
    }
    List<Expr> outputs = Expressions.concatLists(enclosingCoalesces, List.of(call));
    if (call.function().equals("cast") && Types.isString(call.arguments().getFirst().type())) {
      addCheck(call.arguments(), outputs, "expected " + call.type().getKind());
    }
    for (Expr argument : call.arguments()) {
      checkCasts(
          argument, COALESCING_FUNCTIONS.contains(call.function()) ? outputs : enclosingCoalesces);
    }
  }

  /**
   * Checks date functions and explicit casts. Only the syntax tree tells a function's own range
   * check from a condition of the client's.
   */
  private void checkCalls(SqlExpression part, List<Expr> enclosingCoalesces) {
    if (part instanceof SqlExpression.Cast cast) {
      checkCall(part, "CAST", List.of(cast.operand()), enclosingCoalesces);
    }
    if (!(part instanceof SqlExpression.Call call)) {
      return;
    }
    if (BRANCHING_FUNCTIONS.contains(call.name())) {
      checkBranches(
          call.arguments(),
          condition ->
              compiler.apply(
                  new SqlExpression.Call("not", new SqlExpression.Call("not", condition))),
          branch -> checkCalls(branch, enclosingCoalesces));
    } else if (COALESCING_FUNCTIONS.contains(call.name())) {
      List<Expr> outputs =
          Expressions.concatLists(enclosingCoalesces, List.of(compiler.apply(call)));
      call.arguments().forEach(argument -> checkCalls(argument, outputs));
    } else if (call.name().equals("nullif")) {
      checkCalls(call.arguments().getFirst(), enclosingCoalesces);
    } else if (!CONDITIONAL_FUNCTIONS.contains(call.name())) {
      SqlExpression.Call rewritten = CallRewriter.rewriteCall(call);
      checkCall(rewritten, rewritten.name(), rewritten.arguments(), enclosingCoalesces);
    }
  }

  private void checkCall(
      SqlExpression call,
      String name,
      List<SqlExpression> arguments,
      List<Expr> enclosingCoalesces) {
    arguments.forEach(argument -> checkCalls(argument, enclosingCoalesces));
    Expr value = compiler.apply(call);
    boolean isDateFunction = Types.isTemporal(value.type()) || DATE_CONVERSIONS.contains(name);
    if (!isDateFunction
        && (!(call instanceof SqlExpression.Cast) || Types.isString(value.type()))) {
      return;
    }
    List<Expr> inputs = arguments.stream().map(compiler).toList();
    List<Expr> outputs = Expressions.concatLists(enclosingCoalesces, List.of(value));
    if (isDateFunction) {
      addCheck(inputs, outputs, name + " gives no valid date");
    } else if (!Types.isString(inputs.getFirst().type())) {
      // checkCasts covers the casts of text.
      addCheck(inputs, outputs, "expected " + value.type().getKind());
    }
  }

  /** Adds an error for the rows in which no input is empty, and yet every output is NULL. */
  private void addCheck(List<Expr> inputs, List<Expr> outputs, String message) {
    List<Expr> conditions = new ArrayList<>();
    for (Expr input : inputs) {
      conditions.add(
          createCall("not_equal", input.castTo(Types.STRING), Expressions.createConstant("")));
    }
    outputs.forEach(output -> conditions.add(createCall("is_null", output)));
    checks.add(
        new Expr.Call(
            "case",
            resultType,
            List.of(
                countNodes(Expressions.createConjunction(conditions)),
                Expressions.createError(message, resultType),
                new Expr.Constant(resultType, null))));
  }

  private Expr countNodes(Expr condition) {
    condition.forEachNode(_ -> nodeCount++);
    SqlLimits.checkLimit("the size of the checks of strict_mode", nodeCount, MAX_NODE_COUNT);
    return condition;
  }
}
