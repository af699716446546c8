package io.yardmaster.engine.expression;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.type.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** An immutable set of functions. A coordinator extends the built-in one with {@link #with}. */
public final class FunctionRegistry {
  private final List<ScalarFunction> functions;
  private final Map<String, List<ScalarFunction>> overloadsByName = new HashMap<>();

  /** Of overloads that accept the same arguments, the first is used. */
  public FunctionRegistry(List<ScalarFunction> functions) {
    this.functions = List.copyOf(functions);
    for (ScalarFunction function : functions) {
      overloadsByName.computeIfAbsent(function.name(), _ -> new ArrayList<>()).add(function);
    }
  }

  /** Returns a registry that also has {@code additions}, which take precedence. */
  public FunctionRegistry with(List<ScalarFunction> additions) {
    return new FunctionRegistry(Stream.concat(additions.stream(), functions.stream()).toList());
  }

  public List<ScalarFunction> getFunctions() {
    return functions;
  }

  /**
   * Returns the signatures of {@code name}, from which a planner derives casts; empty if unknown.
   */
  public List<Signature> getSignatures(String name) {
    return getOverloads(name).stream().map(ScalarFunction::signature).toList();
  }

  public Optional<ScalarFunction> findFunction(String name, List<? extends Expr> arguments) {
    for (ScalarFunction overload : getOverloads(name)) {
      if (overload.signature().accepts(arguments)) {
        return Optional.of(overload);
      }
    }
    return Optional.empty();
  }

  /** Returns a call with its usual result type. Throws INVALID_ARGUMENT if no overload matches. */
  public Call createCall(String name, List<Expr> arguments) {
    return new Call(
        name, getFunction(name, arguments).resultRule().inferType(arguments), arguments);
  }

  public Call createCall(String name, Expr... arguments) {
    return createCall(name, List.of(arguments));
  }

  /** Returns the overload for the argument and result types of {@code call}. */
  ScalarFunction resolveCall(Call call) {
    ScalarFunction function = getFunction(call.function(), call.arguments());
    if (!function.resultRule().accepts(call.type(), call.arguments())) {
      throw EngineException.invalidArgument(
          "function=%s declares type=%s, expected %s"
              .formatted(
                  call.function(),
                  Types.format(call.type()),
                  Types.format(function.resultRule().inferType(call.arguments()))));
    }
    return function;
  }

  private ScalarFunction getFunction(String name, List<Expr> arguments) {
    return findFunction(name, arguments)
        .orElseThrow(
            () ->
                EngineException.invalidArgument(
                    "No function matches %.100s%.500s"
                        .formatted(name, Types.format(Expr.getTypes(arguments)))));
  }

  private List<ScalarFunction> getOverloads(String name) {
    return overloadsByName.getOrDefault(name, List.of());
  }
}
