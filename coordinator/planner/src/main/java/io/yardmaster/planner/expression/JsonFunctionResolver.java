package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import java.util.ArrayList;
import java.util.List;

/** The functions that return JSON. To the engine a document is text, which it would quote. */
final class JsonFunctionResolver {
  private final FunctionResolver functions;

  JsonFunctionResolver(FunctionResolver functions) {
    this.functions = functions;
  }

  /** Resolves a function that selects from a document, whether that is JSON or text. */
  static Expr resolveExtraction(String name, List<Expr> arguments) {
    return OverloadResolver.resolveCall(name, arguments).castTo(SqlTypes.JSON);
  }

  /** As text, a BOOLEAN argument would be the number 0 or 1. */
  static Expr resolveContainment(List<Expr> arguments) {
    return OverloadResolver.resolveCall(
        "json_contains",
        arguments.stream()
            .map(
                value ->
                    value.type().equals(Types.BOOLEAN)
                        ? Conversions.convertValue(value, SqlTypes.JSON)
                        : value)
            .toList());
  }

  /** Resolves json_array or json_object. */
  Expr resolveConstructor(String name, List<Expr> arguments) {
    Expr engineCall = OverloadResolver.resolveCall(name, arguments).castTo(SqlTypes.JSON);
    if (arguments.stream().noneMatch(JsonFunctionResolver::isJson)) {
      return engineCall;
    }
    boolean isObject = name.equals("json_object");
    List<Expr> parts = new ArrayList<>(List.of(createConstant(isObject ? "{" : "[")));
    for (int index = 0; index < arguments.size(); index++) {
      boolean isKey = isObject && index % 2 == 0;
      Expr argument = arguments.get(index);
      parts.add(isKey ? functions.resolveCall("json_quote", argument) : formatValue(argument));
      parts.add(createConstant(isKey ? ":" : ","));
    }
    parts.set(parts.size() - 1, createConstant(isObject ? "}" : "]"));
    return functions.resolveCall("normalize json", functions.resolveCall("concat", parts));
  }

  /** Resolves a function of a document and of pairs of a path and a value. */
  Expr resolveModification(String name, List<Expr> arguments) {
    List<Expr> converted = new ArrayList<>(arguments);
    for (int index = 2; index < arguments.size(); index += 2) {
      converted.set(index, formatValue(arguments.get(index)));
    }
    return resolveExtraction(name, converted);
  }

  private Expr formatValue(Expr value) {
    return isJson(value)
        ? functions.resolveCall("coalesce", value, createConstant("null"))
        : functions.resolveCall(
            "json_extract", functions.resolveCall("json_array", value), createConstant("$[0]"));
  }

  /**
   * Replaces the documents among {@code operands} with their scalar values, if they are compared
   * with numbers, dates or text. Text that is a quoted JSON string also stands for its content.
   */
  List<Expr> convertForComparison(List<Expr> operands) {
    if (operands.stream().noneMatch(JsonFunctionResolver::isJson)) {
      return operands;
    }
    if (operands.stream().allMatch(JsonFunctionResolver::isJson)) {
      // A stored document keeps its white space.
      return operands.stream()
          .map(value -> functions.resolveCall("json_extract", value, createConstant("$")))
          .toList();
    }
    if (Expr.getTypes(operands).stream().anyMatch(Coercions::isNumeric)) {
      return convertToNumbers(operands);
    }
    return operands.stream()
        .map(
            value ->
                Types.isString(value.type()) ? functions.resolveCall("json_unquote", value) : value)
        .toList();
  }

  private List<Expr> convertToNumbers(List<Expr> operands) {
    return operands.stream()
        .map(value -> isJson(value) ? functions.resolveCall("json to number", value) : value)
        .toList();
  }

  private static boolean isJson(Expr value) {
    return value.type().equals(SqlTypes.JSON);
  }
}
