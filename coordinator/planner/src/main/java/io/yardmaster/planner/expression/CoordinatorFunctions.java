package io.yardmaster.planner.expression;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.FunctionRegistry;
import io.yardmaster.engine.expression.ScalarFunction;
import io.yardmaster.engine.function.BuiltInFunctions;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The scalar functions that storage nodes lack, and that cannot be written in terms of theirs. An
 * operator that calls one runs on the coordinator.
 */
public final class CoordinatorFunctions {
  private static final ImmutableList<ScalarFunction> FUNCTIONS =
      Stream.concat(
              Arrays.stream(JsonModification.values()).map(JsonModification::createFunction),
              Stream.of(RegexpFunctions.REWRITE_PATTERN))
          .collect(ImmutableList.toImmutableList());

  private static final ImmutableSet<String> NAMES =
      FUNCTIONS.stream().map(ScalarFunction::name).collect(toImmutableSet());

  /** These functions and the engine's. */
  static final FunctionRegistry REGISTRY = BuiltInFunctions.REGISTRY.with(FUNCTIONS);

  private CoordinatorFunctions() {}

  public static boolean needsCoordinator(@Nullable Expr expression) {
    return expression != null
        && Expressions.containsNode(
            expression,
            node ->
                node instanceof Expr.Call call
                    && (NAMES.contains(call.function())
                        || ExpressionGuards.isUncheckableSearch(call)));
  }
}
