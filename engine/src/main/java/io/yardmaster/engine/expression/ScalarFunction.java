package io.yardmaster.engine.expression;

import io.yardmaster.protocol.DataType;

/** One overload of a function. */
public record ScalarFunction(
    String name, Signature signature, ResultRule resultRule, Implementation implementation) {

  /** A function whose result always has {@code resultType}. */
  public ScalarFunction(
      String name, Signature signature, DataType resultType, Implementation implementation) {
    this(name, signature, ResultRule.of(resultType), implementation);
  }
}
