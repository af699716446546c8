package io.yardmaster.engine.function;

import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.expression.FunctionRegistry;

/** The functions that every storage node has. */
public final class BuiltInFunctions {
  public static final FunctionRegistry REGISTRY = createRegistry();
  public static final ExpressionCompiler COMPILER = new ExpressionCompiler(REGISTRY);

  private BuiltInFunctions() {}

  private static FunctionRegistry createRegistry() {
    FunctionList functions = new FunctionList();
    LogicFunctions.register(functions);
    ComparisonFunctions.register(functions);
    ConditionalFunctions.register(functions);
    CastFunction.register(functions);
    IntegerFunctions.register(functions);
    DoubleFunctions.register(functions);
    DecimalFunctions.register(functions);
    StringFunctions.register(functions);
    PatternFunctions.register(functions);
    EncodingFunctions.register(functions);
    DateFieldFunctions.register(functions);
    DateArithmeticFunctions.register(functions);
    TimeZoneFunctions.register(functions);
    JsonFunctions.register(functions);
    return new FunctionRegistry(functions.toList());
  }
}
