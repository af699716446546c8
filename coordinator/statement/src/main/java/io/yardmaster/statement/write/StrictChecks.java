package io.yardmaster.statement.write;

import static io.yardmaster.planner.expression.Expressions.createCall;

import com.google.common.collect.ImmutableSet;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.binder.CallRewriter;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Applies {@code strict_mode} to the expression of a load. In SQL a failed conversion is NULL, so
 * {@code weight=tmp*2} would load NULL for the text {@code abc}. The checks make that an error,
 * unless the input is empty or the expression handles the NULL. They run only for a NULL result.
 */
final class StrictChecks {
  /** A check repeats a part of the expression, so together they can be much larger than it. */
  private static final int MAX_NODE_COUNT = 200_000;

  private static final ImmutableSet<String> CONDITIONAL_FUNCTIONS =
      ImmutableSet.of("case", "searched case", "if", "nullif", "and", "or");
  private static final ImmutableSet<String> COALESCING_FUNCTIONS =
      ImmutableSet.of("coalesce", "ifnull", "nvl");

  private final Function<SqlExpression, Expr> compiler;
  private final Expr result;

  /** Pairs of a condition and its error. */
  private final List<Expr> branches = new ArrayList<>();

  private long nodeCount;

  private StrictChecks(Expr result, Function<SqlExpression, Expr> compiler) {
    this.result = result;
    this.compiler = compiler;
  }

  static Expr compileWithChecks(SqlExpression expression, Function<SqlExpression, Expr> compiler) {
    Expr result = compiler.apply(expression);
    StrictChecks checks = new StrictChecks(result, compiler);
    checks.checkCasts(result, List.of());
    checks.checkDateFunctions(expression);
    if (checks.branches.isEmpty()) {
      return result;
    }
    checks.branches.add(new Expr.Constant(result.type(), null));
    return createCall("coalesce", result, new Expr.Call("case", result.type(), checks.branches));
  }

  /** Only the bound expression has the implicit casts. */
  private void checkCasts(Expr part, List<Expr> enclosingCoalesces) {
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

  /** Only the syntax tree tells a function's own range check from a condition of the client's. */
  private void checkDateFunctions(SqlExpression part) {
    if (part instanceof SqlExpression.Cast cast) {
      checkDateFunction(part, "CAST", List.of(cast.operand()));
    } else if (part instanceof SqlExpression.Call written
        && !CONDITIONAL_FUNCTIONS.contains(written.name())
        && !COALESCING_FUNCTIONS.contains(written.name())) {
      SqlExpression.Call call = CallRewriter.rewriteCall(written);
      checkDateFunction(call, call.name(), call.arguments());
    }
  }

  private void checkDateFunction(SqlExpression call, String name, List<SqlExpression> arguments) {
    arguments.forEach(this::checkDateFunctions);
    Expr value = compiler.apply(call);
    if (Types.isTemporal(value.type())) {
      addCheck(
          arguments.stream().map(compiler).toList(), List.of(value), name + " gives no valid date");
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
    Expr failure = Expressions.createConjunction(conditions);
    failure.forEachNode(_ -> nodeCount++);
    SqlLimits.checkLimit("the size of the checks of strict_mode", nodeCount, MAX_NODE_COUNT);
    branches.add(failure);
    branches.add(Expressions.createError(message, result.type()));
  }
}
