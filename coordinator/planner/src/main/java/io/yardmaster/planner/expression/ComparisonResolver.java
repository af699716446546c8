package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Conversions.convertValue;
import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Comparisons and IN lists. Exact numbers are compared exactly, with each other and with text. */
final class ComparisonResolver {
  private static final Set<String> EQUALITY_TESTS =
      Set.of("equal", "not_equal", "null_safe_equal", "in");

  private final FunctionResolver functions;
  private final JsonFunctionResolver jsonFunctions;

  ComparisonResolver(FunctionResolver functions, JsonFunctionResolver jsonFunctions) {
    this.functions = functions;
    this.jsonFunctions = jsonFunctions;
  }

  /** Splits the list so that each element is compared with the operand as "=" compares it. */
  Expr resolveInList(Expr operand, List<Expr> elements) {
    boolean isExact = Coercions.isExact(operand.type());
    List<Expr> converted =
        isExact && !operand.type().equals(Types.BOOLEAN)
            ? elements.stream().map(NumericText::convertLiteral).toList()
            : elements;
    List<Expr> arguments = Expressions.concatLists(List.of(operand), converted);
    if ((isExact ? fitCommonType(arguments) : !Types.isString(operand.type()))
        && arguments.stream().noneMatch(Quotients::hasGuardDigits)) {
      return resolveComparison("in", arguments);
    }
    Map<DataType, List<Expr>> lists = new LinkedHashMap<>();
    for (Expr element : converted) {
      DataType type = element.type().equals(Coercions.UNKNOWN) ? operand.type() : element.type();
      lists.computeIfAbsent(type, _ -> new ArrayList<>(List.of(operand))).add(element);
    }
    return Expressions.createDisjunction(
        lists.values().stream().map(list -> resolveComparison("in", list)).toList());
  }

  /** {@code function} is the engine's name of a comparison, or "in". */
  Expr resolveComparison(String function, List<Expr> arguments) {
    List<Expr> operands =
        convertBooleanText(
            jsonFunctions.convertForComparison(
                Quotients.roundForComparison(arguments, !EQUALITY_TESTS.contains(function))));
    if (!NumericText.areExactOrText(operands)
        || findExactType(operands).equals(Coercions.UNKNOWN)) {
      return compareInCommonType(
          function,
          EQUALITY_TESTS.contains(function) ? refuseAmbiguousDoubles(operands) : operands);
    }
    DataType textType = findTextType(operands);
    List<Expr> converted =
        operands.stream().map(value -> convertConstant(value, textType)).toList();
    if (fitCommonType(converted)) {
      return compareInCommonType(function, converted);
    }
    return EQUALITY_TESTS.contains(function)
        ? compareKeys(function, converted)
        : compareInTwoSteps(function, converted);
  }

  /** Text that is compared with a BOOLEAN may spell one, as in a CAST. Other text is a number. */
  private List<Expr> convertBooleanText(List<Expr> operands) {
    if (!findExactType(operands).equals(Types.BOOLEAN)) {
      return operands;
    }
    return operands.stream()
        .map(
            value ->
                Types.isString(value.type()) && !HexLiterals.isHexLiteral(value)
                    ? functions.resolveCall("boolean text to number", value)
                    : value)
        .toList();
  }

  /** A DOUBLE from 2^53, such as a JavaScript number, would match several neighboring keys. */
  private List<Expr> refuseAmbiguousDoubles(List<Expr> operands) {
    Predicate<Expr> isDoubleConstant =
        value -> Types.isFloatingPoint(value.type()) && Expressions.isConstant(value);
    List<Expr> others = operands.stream().filter(isDoubleConstant.negate()).toList();
    if (!NumericText.areExactOrText(others) || others.stream().allMatch(Expressions::isConstant)) {
      return operands;
    }
    return operands.stream()
        .map(
            value ->
                isDoubleConstant.test(value)
                    ? functions.resolveCall("check unambiguous", value)
                    : value)
        .toList();
  }

  /** Only a plain comparison of a column with a constant seeks and prunes. */
  private Expr convertConstant(Expr value, DataType textType) {
    boolean isComputedText =
        Types.isString(value.type()) && !Slots.isLiteral(value) && Expressions.isConstant(value);
    return isComputedText
        ? NumericText.convertExactly(value, textType, functions)
        : NumericText.convertLiteral(value);
  }

  /**
   * Tests numbers that no one type holds for equality, with one key for each operand, so that a
   * join can hash it. A value that the exact type cannot represent gets a key outside that type's
   * range.
   */
  private Expr compareKeys(String function, List<Expr> operands) {
    DataType type = Coercions.toDecimal(findExactType(operands));
    int integerDigits = Coercions.getIntegerDigits(type);
    DataType keyType =
        type.getPrecision() < Types.MAX_DECIMAL_PRECISION
            ? Coercions.createDecimal(integerDigits + 1, type.getScale())
            : Types.STRING;
    Expr sentinel = createConstant("1e" + integerDigits).castTo(keyType);
    List<Expr> keys = new ArrayList<>();
    for (Expr operand : operands) {
      Expr number = convertValue(operand, type);
      keys.add(
          fitsType(operand, type)
              ? number.castTo(keyType)
              : createCall(
                  "if",
                  functions.resolveCall("loses digits", number, operand),
                  sentinel,
                  number.castTo(keyType)));
    }
    return compareInCommonType(function, keys);
  }

  /**
   * Orders numbers that no one type holds. Rounding to DOUBLE preserves order, so different DOUBLEs
   * decide. Operands whose DOUBLEs tie have the same magnitude, and fit one DECIMAL.
   */
  private Expr compareInTwoSteps(String function, List<Expr> operands) {
    DataType textType = findTextType(operands);
    List<Expr> doubles = Coercions.coerceAll(operands, Types.DOUBLE);
    List<Expr> decimals = new ArrayList<>(operands);
    decimals.replaceAll(
        value ->
            Types.isString(value.type())
                ? NumericText.convertExactly(value, textType, functions)
                : value);
    return createCall(
        "if",
        compareInCommonType("equal", doubles),
        compareInCommonType(function, decimals),
        compareInCommonType(function, doubles));
  }

  private static Expr compareInCommonType(String function, List<Expr> operands) {
    return OverloadResolver.resolveCall(function, Coercions.coerceForComparison(operands));
  }

  /** A constant counts as fitting, because its value is checked when it is folded. */
  private static boolean fitCommonType(List<Expr> values) {
    DataType type = Coercions.findCommonType(Expr.getTypes(values));
    return Coercions.isExact(type)
        && values.stream()
            .allMatch(value -> fitsType(value, type) || Expressions.isConstant(value));
  }

  private static boolean fitsType(Expr value, DataType commonType) {
    return !Types.isString(value.type())
        && Coercions.getIntegerDigits(value.type()) <= Coercions.getIntegerDigits(commonType);
  }

  /** Returns the common type of the exact numbers among {@code values}; UNKNOWN without any. */
  private static DataType findExactType(List<Expr> values) {
    return Coercions.findCommonType(
        values.stream().map(Expr::type).filter(Coercions::isExact).toList());
  }

  /** Returns the DECIMAL for text that is compared with the exact numbers among {@code values}. */
  private static DataType findTextType(List<Expr> values) {
    DataType type = findExactType(values);
    int integerDigits =
        Math.max(Coercions.getIntegerDigits(type), Coercions.getIntegerDigits(Types.BIGINT));
    return Coercions.createDecimal(
        integerDigits, Math.max(type.getScale(), Types.MAX_DECIMAL_PRECISION - integerDigits));
  }
}
