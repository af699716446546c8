package io.yardmaster.planner.expression;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.expression.FunctionRegistry;
import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.expression.ScalarFunction;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The engine's functions as a coordinator evaluates them: with the same results, but the request
 * yields and checks its deadline after each call.
 *
 * <p>A single search of one string in another can take quadratic time, and the engine cannot
 * interrupt it. So a search that may be long runs isolated from the threads of other requests.
 */
public final class InterruptibleFunctions {
  /** A step compares one pair of bytes, in about a nanosecond. */
  private static final double MAX_INLINE_STEP_COUNT = 1 << 26;

  private static final double MAX_STEP_COUNT = 1L << 37;
  private static final int STEPS_PER_REGEXP_STATE = 16;
  private static final int STEPS_PER_JSON_BYTE = 16;

  /** Their first two arguments are a text and a pattern, in either order. */
  private static final ImmutableSet<String> SEARCH_FUNCTIONS =
      ImmutableSet.of(
          "locate",
          "replace",
          "split_part",
          "substring_index",
          "like",
          "json_contains",
          "regexp_like",
          "regexp_extract",
          "regexp_replace");

  public static final ExpressionCompiler COMPILER =
      new ExpressionCompiler(
          new FunctionRegistry(
              Lists.transform(
                  CoordinatorFunctions.REGISTRY.getFunctions(),
                  InterruptibleFunctions::wrapFunction)));

  private InterruptibleFunctions() {}

  private static ScalarFunction wrapFunction(ScalarFunction function) {
    Implementation original = function.implementation();
    boolean isSearch = SEARCH_FUNCTIONS.contains(function.name());
    return new ScalarFunction(
        function.name(),
        function.signature(),
        function.resultRule(),
        (call, arguments) -> {
          Evaluator evaluator =
              isSearch ? bindSearch(original, call, arguments) : original.bind(call, arguments);
          return batch -> {
            Vector result = evaluator.evaluate(batch);
            RequestControl.checkCurrent();
            return result;
          };
        });
  }

  private static Evaluator bindSearch(
      Implementation original, Expr.Call call, List<Evaluator> arguments) {
    Evaluator search =
        original.bind(
            call,
            IntStream.range(0, arguments.size())
                .<Evaluator>mapToObj(index -> values -> values.getColumn(index))
                .toList());
    return batch ->
        evaluateSearch(
            call, search, Batch.of(batch.getRowCount(), Evaluator.evaluateAll(arguments, batch)));
  }

  /** Halves {@code arguments} until a part is short or is one row. */
  private static Vector evaluateSearch(Expr.Call call, Evaluator search, Batch arguments) {
    RequestControl.checkCurrent();
    int rowCount = arguments.getRowCount();
    double stepCount = 0;
    for (int row = 0; row < rowCount && stepCount <= MAX_INLINE_STEP_COUNT; row++) {
      stepCount +=
          arguments.hasNull(row) ? 0 : estimateMaxStepCount(call.function(), arguments, row);
    }
    if (stepCount <= MAX_INLINE_STEP_COUNT) {
      return search.evaluate(arguments);
    }
    if (rowCount == 1) {
      if (call.function().startsWith("regexp_")) {
        RegexpDryRun.runSlowSearch(
            call.function(),
            arguments.getColumn(0).getString(0),
            arguments.getColumn(1).getString(0));
      }
      return RequestControl.callIsolated(() -> search.evaluate(arguments));
    }
    VectorBuilder result = VectorBuilder.createBounded(call.type(), rowCount);
    result.appendAll(evaluateSearch(call, search, arguments.slice(0, rowCount / 2)));
    result.appendAll(evaluateSearch(call, search, arguments.slice(rowCount / 2, rowCount)));
    return result.build();
  }

  /** Throws {@code LIMIT_EXCEEDED} if one pass over the text could take minutes. */
  private static double estimateMaxStepCount(String function, Batch arguments, int row) {
    int firstBytes = arguments.getColumn(0).getStringLength(row);
    int secondBytes = arguments.getColumn(1).getStringLength(row);
    long stepsPerByte =
        switch (function) {
          case "regexp_like", "regexp_extract", "regexp_replace" ->
              STEPS_PER_REGEXP_STATE
                  * RegexpSize.boundStateCount(arguments.getColumn(1).getString(row));
          case "json_contains" -> (long) STEPS_PER_JSON_BYTE * secondBytes;
          default -> secondBytes;
        };
    double stepCount = (double) firstBytes * stepsPerByte;
    if (stepCount > MAX_STEP_COUNT) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "function=%s with arguments of %d and %d bytes may exceed maxStepCount=%.0f; use a shorter pattern"
              .formatted(function, firstBytes, secondBytes, MAX_STEP_COUNT));
    }
    // Each match of regexp_replace may read the rest of the text.
    return function.equals("regexp_replace")
        ? stepCount + (double) firstBytes * firstBytes
        : stepCount;
  }
}
