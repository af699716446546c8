package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Conversions.convertValue;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Parameter;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the overload of an engine function, and converts the arguments to fit it. */
final class OverloadResolver {
  /**
   * The fraction digits that a product or quotient keeps when its exact type would exceed 38
   * digits. Without this limit, a few multiplications would leave no integer digits.
   */
  private static final int MIN_REDUCED_SCALE = 12;

  private OverloadResolver() {}

  static Expr resolveCall(String name, List<Expr> arguments) {
    return Quotients.addGuardDigits(resolveEngineCall(name, arguments));
  }

  static Expr.Call resolveEngineCall(String name, List<Expr> arguments) {
    List<Signature> signatures = CoordinatorFunctions.REGISTRY.getSignatures(name);
    Signature signature =
        signatures.stream()
            .filter(candidate -> candidate.acceptsArgumentCount(arguments.size()))
            .min(Comparator.comparingInt(candidate -> getConversionCost(candidate, arguments)))
            .orElseThrow(() -> FunctionResolver.createMismatchError(name, arguments));
    return limitScale(
        CoordinatorFunctions.REGISTRY.createCall(name, convertArguments(signature, arguments)));
  }

  private static int getConversionCost(Signature signature, List<Expr> arguments) {
    int cost = 0;
    for (int index = 0; index < arguments.size(); index++) {
      Parameter parameter = signature.getParameter(index, arguments.size());
      cost += getConversionCost(arguments.get(index), parameter);
    }
    return cost;
  }

  /** The costs make mixed arithmetic DOUBLE if an operand is inexact or a string, else DECIMAL. */
  private static int getConversionCost(Expr argument, Parameter parameter) {
    DataType type = argument.type();
    if (parameter.accepts(type)) {
      return 0;
    }
    boolean isIntegral =
        Coercions.isIntegral(type)
            || Types.isTemporal(type)
            || type.equals(Coercions.UNKNOWN)
            || HexLiterals.isHexLiteral(argument);
    return switch (parameter) {
      case INTEGER -> isIntegral ? 1 : 10;
      case DECIMAL -> isIntegral ? 2 : 5;
      case DOUBLE -> isIntegral || Types.isDecimal(type) ? 3 : 1;
      default -> 4;
    };
  }

  private static List<Expr> convertArguments(Signature signature, List<Expr> arguments) {
    int argumentCount = arguments.size();
    DataType sharedType =
        Coercions.ensureType(
            Coercions.findCommonType(
                IntStream.range(0, argumentCount)
                    .filter(index -> signature.getParameter(index, argumentCount) == Parameter.T)
                    .mapToObj(index -> arguments.get(index).type())
                    .toList()));
    List<Expr> converted = new ArrayList<>(argumentCount);
    for (Expr argument : arguments) {
      DataType type = argument.type();
      converted.add(
          switch (signature.getParameter(converted.size(), argumentCount)) {
            case T -> Coercions.coerce(argument, sharedType);
            case ANY -> Conversions.convertToResult(argument);
            case BOOLEAN -> convertValue(argument, Types.BOOLEAN);
            case INTEGER -> convertValue(argument, Types.isInteger(type) ? type : Types.BIGINT);
            case DECIMAL ->
                Types.isFloatingPoint(type)
                    ? Conversions.convertOrFail(argument, Coercions.toDecimal(type))
                    : convertValue(argument, Coercions.toDecimal(type));
            case DOUBLE -> convertValue(Quotients.getUnrounded(argument), Types.DOUBLE);
            case STRING -> convertValue(argument, Types.STRING);
            case TEMPORAL -> Coercions.coerceToTemporal(argument);
          });
    }
    return converted;
  }

  private static Expr.Call limitScale(Expr.Call call) {
    boolean isProduct = call.function().equals("multiply");
    if (call.type().getScale() <= MIN_REDUCED_SCALE
        || !(isProduct || call.function().equals("divide"))) {
      return call;
    }
    DataType left = call.arguments().getFirst().type();
    DataType right = call.arguments().getLast().type();
    int integerDigits =
        Coercions.getIntegerDigits(left)
            + (isProduct ? Coercions.getIntegerDigits(right) : right.getScale());
    int minScale = Math.max(MIN_REDUCED_SCALE, Math.max(left.getScale(), right.getScale()));
    int scale =
        Math.min(
            call.type().getScale(),
            Math.max(minScale, Types.MAX_DECIMAL_PRECISION - integerDigits));
    return new Expr.Call(
        call.function(), Coercions.createDecimal(integerDigits, scale), call.arguments());
  }
}
