package io.yardmaster.planner.expression;

import static io.yardmaster.engine.expression.Parameter.STRING;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ScalarFunction;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.function.ArgumentRow;
import io.yardmaster.engine.type.Types;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes each pattern through {@link RegexpCaseFolding} before the engine compiles it. A constant
 * pattern is folded, so nodes can evaluate the call; any other keeps it on the coordinator.
 */
final class RegexpFunctions {
  /** The engine refuses a pattern of over 10,000 code points without compiling it. */
  private static final int MAX_PATTERN_LENGTH = 20_000;

  /** Has only the patterns that the rewriting changes, which takes milliseconds. */
  private static final Cache<String, String> REWRITTEN_PATTERNS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(1 << 19)
          .<String, String>weigher((pattern, rewritten) -> pattern.length() + rewritten.length())
          .build();

  static final ScalarFunction REWRITE_PATTERN =
      new ScalarFunction(
          "rewrite pattern",
          Signature.of(STRING),
          Types.STRING,
          ArgumentRow.implement(row -> rewritePattern(row.getString(0))));

  private RegexpFunctions() {}

  static Expr resolveCall(String name, List<Expr> arguments) {
    Expr.Call call = OverloadResolver.resolveEngineCall(name, arguments);
    List<Expr> rewritten = new ArrayList<>(call.arguments());
    rewritten.set(
        1, new Expr.Call(REWRITE_PATTERN.name(), Types.STRING, List.of(rewritten.get(1))));
    return new Expr.Call(name, call.type(), rewritten);
  }

  private static String rewritePattern(String pattern) {
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      return pattern;
    }
    String rewritten = REWRITTEN_PATTERNS.getIfPresent(pattern);
    if (rewritten == null) {
      rewritten = RegexpCaseFolding.rewritePattern(pattern);
      if (!rewritten.equals(pattern)) {
        REWRITTEN_PATTERNS.put(pattern, rewritten);
      }
    }
    return rewritten;
  }
}
