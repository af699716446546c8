package io.yardmaster.engine.function;

import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.expression.ResultRule;
import io.yardmaster.engine.expression.ScalarFunction;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.List;

/** Collects function definitions for a {@link FunctionRegistry}. */
public final class FunctionList {
  private final List<ScalarFunction> functions = new ArrayList<>();

  public void add(
      String name, Signature signature, DataType resultType, Implementation implementation) {
    functions.add(new ScalarFunction(name, signature, resultType, implementation));
  }

  public void add(
      String name, Signature signature, ResultRule resultRule, Implementation implementation) {
    functions.add(new ScalarFunction(name, signature, resultRule, implementation));
  }

  /**
   * Adds a function that returns NULL if any argument is NULL, and otherwise calls {@code body}.
   */
  public void addScalar(
      String name, Signature signature, DataType resultType, ArgumentRow.Body body) {
    add(name, signature, resultType, ArgumentRow.implement(body));
  }

  public List<ScalarFunction> toList() {
    return List.copyOf(functions);
  }
}
