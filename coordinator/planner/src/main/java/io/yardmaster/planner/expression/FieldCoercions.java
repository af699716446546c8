package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Conversions.convertValue;
import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.FieldType.Kind;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The implicit conversions in the expressions of a load, whose fields all arrive as text. A query's
 * rules would compare 900 with 1000 as text, and compute with DOUBLEs.
 *
 * <p>A {@link FieldType} passes only through the functions that return one of their arguments, and
 * through TRIM. Any other function gets the field's spelling, and its text is an ordinary STRING.
 */
public final class FieldCoercions {
  /** Makes text that is not constant NULL if it is empty. Returns other values as is. */
  public static final String EMPTY_TO_NULL = "empty to null";

  /** Leaves 20 integer digits, which hold every 64-bit integer. */
  private static final int NUMBER_SCALE = 18;

  private static final List<DataType> NUMBER_TYPES =
      List.of(
          Types.createDecimal(Types.MAX_DECIMAL_PRECISION, NUMBER_SCALE),
          Types.createDecimal(Types.MAX_DECIMAL_PRECISION, 0),
          Types.DOUBLE);
  private static final Expr EMPTY_TEXT = createConstant("");
  private static final Set<Expr> BOOLEAN_DIGITS = Set.of(createConstant(0L), createConstant(1L));
  private static final Set<Expr> BOOLEAN_WORDS =
      Set.of(createConstant("true"), createConstant("false"));

  private final Slots slots;
  private final @Nullable DataType targetType;

  /** Has the rules of a query, and gets no value of a {@link FieldType}. */
  private final FunctionResolver functions;

  /** {@code targetType} is that of the column that stores the result; null for a placeholder. */
  FieldCoercions(Slots slots, @Nullable DataType targetType) {
    this.slots = slots;
    this.targetType = targetType;
    this.functions = new FunctionResolver(slots);
  }

  /** Makes a computed number read 24.5 as text, and not 24.500000000000000000. */
  public static Expr trimFractionZeros(Expr expression) {
    if (!(expression instanceof Expr.Call original)) {
      return expression;
    }
    Expr.Call call = Expressions.mapArguments(original, FieldCoercions::trimFractionZeros);
    if (!call.function().equals("cast")
        || !(Types.isString(call.type()) || Types.isTemporal(call.type()))
        || call.arguments().getFirst().type().getScale() < NUMBER_SCALE) {
      return call;
    }
    Expr text = call.arguments().getFirst().castTo(Types.STRING);
    for (String suffix : List.of("0", ".")) {
      text = createCall("rtrim", text, createConstant(suffix));
    }
    return text.castTo(call.type());
  }

  /** {@code name} is NULLIF, or a function that {@link DerivedFunctions} does not define. */
  Expr resolveCall(String name, List<Expr> arguments) {
    int count = arguments.size();
    return switch (name) {
      case "add",
          "subtract",
          "multiply",
          "divide",
          "int_divide",
          "modulo",
          "negate",
          "abs",
          "ceil",
          "floor",
          "round",
          "truncate" ->
          functions.resolveCall(name, arguments.stream().map(this::convertToNumber).toList());
      case "equal",
          "not_equal",
          "null_safe_equal",
          "less",
          "less_or_equal",
          "greater",
          "greater_or_equal" ->
          resolveComparison(name, FunctionResolver.checkArgumentCount(name, arguments, 2, 2), true);
      case String _ when name.equals("in") && count > 1 -> resolveInList(arguments);
      case String _ when name.equals("nullif") && count == 2 ->
          resolveNullIf(arguments.getFirst(), arguments.getLast());
      case "greatest", "least" -> resolveExtremum(name, arguments);
      case "is_null", "is_not_null" -> functions.resolveCall(name, replaceEmptyFields(arguments));
      case "coalesce" ->
          inheritType(functions.resolveCall(name, replaceEmptyFields(arguments)), arguments, false);
      case "searched case" -> resolveCase(arguments);
      case String _ when Set.of("trim", "ltrim", "rtrim").contains(name) && count == 1 ->
          inheritType(functions.resolveCall(name, eraseTypes(arguments)), arguments, true);
      case String _ when name.equals(EMPTY_TO_NULL) && count == 1 ->
          isVariableText(arguments.getFirst())
              ? resolveNullIf(arguments.getFirst(), EMPTY_TEXT)
              : arguments.getFirst();
      default -> functions.resolveCall(name, eraseTypes(arguments));
    };
  }

  private Expr convertToNumber(Expr value) {
    if (!isText(value)) {
      return value;
    }
    Expr approximation = convertValue(eraseType(value), Types.DOUBLE);
    if (targetType != null && Types.isFloatingPoint(targetType)) {
      return approximation;
    }
    int scale = Math.max(NUMBER_SCALE, targetType == null ? 0 : targetType.getScale());
    return functions.resolveCall(
        "fail if null",
        convertValue(eraseType(value), Types.createDecimal(Types.MAX_DECIMAL_PRECISION, scale)),
        createCall("is_not_null", approximation),
        createConstant(
            "a number exceeds DECIMAL(38,%d); CAST it to LARGEINT or DOUBLE".formatted(scale)));
  }

  private Expr resolveCase(List<Expr> arguments) {
    List<Expr> results =
        IntStream.range(0, arguments.size())
            .filter(index -> index % 2 == 1 || index == arguments.size() - 1)
            .mapToObj(arguments::get)
            .toList();
    return inheritType(
        functions.resolveCall("searched case", eraseTypes(arguments)), results, true);
  }

  /**
   * A nested NULLIF adds a branch to the inner one, so that the size is linear in the depth. It
   * returns its first argument, so it does not take the text 0 for {@code 'false'}.
   */
  private Expr resolveNullIf(Expr value, Expr excluded) {
    List<Expr> branches = new ArrayList<>();
    Expr result = value;
    if (FieldType.decodeType(value.type()) != null
        && value instanceof Expr.Call(String function, _, List<Expr> operands)
        && function.equals("cast")
        && operands.getFirst() instanceof Expr.Call inner
        && returnsLastArgumentOrNull(inner)) {
      branches.addAll(inner.arguments());
      result = branches.removeLast().castTo(value.type());
    }
    branches.add(resolveComparison("equal", List.of(result, excluded), false));
    branches.add(Expressions.UNTYPED_NULL);
    branches.add(result);
    return resolveCase(branches);
  }

  private static boolean returnsLastArgumentOrNull(Expr.Call call) {
    Expr nullValue = new Expr.Constant(call.type(), null);
    return call.function().equals("case")
        && IntStream.range(0, call.arguments().size() / 2)
            .allMatch(index -> call.arguments().get(2 * index + 1).equals(nullValue));
  }

  /** Compares each element as "=" does. Constants that are converted alike share one list. */
  private Expr resolveInList(List<Expr> arguments) {
    Expr operand = arguments.getFirst();
    if (arguments.stream().noneMatch(FieldCoercions::isVariableText)) {
      return functions.resolveCall("in", arguments);
    }
    Map<Object, List<Expr>> lists = new LinkedHashMap<>();
    for (Expr element : arguments.subList(1, arguments.size())) {
      List<Expr> pair = List.of(operand, element);
      Object key =
          Expressions.isConstant(element)
              ? List.of(
                  element.type(),
                  element.equals(EMPTY_TEXT),
                  comparesBooleans(pair),
                  findComparisonTypes(findCommonKind(pair), false, pair))
              : element;
      lists.computeIfAbsent(key, _ -> new ArrayList<>(List.of(operand))).add(element);
    }
    return Expressions.createDisjunction(
        lists.values().stream().map(list -> resolveComparison("in", list, true)).toList());
  }

  /** Compares in the first type that holds all {@code operands}, and otherwise as text. */
  private Expr resolveComparison(String name, List<Expr> operands, boolean acceptsBooleanWords) {
    Kind kind = findCommonKind(operands);
    boolean isOrdering = name.startsWith("less") || name.startsWith("greater");
    List<Expr> values =
        operands.contains(EMPTY_TEXT) ? eraseTypes(operands) : replaceEmptyFields(operands);
    if (kind == Kind.TEMPORAL && hasNumber(values)) {
      if (isOrdering) {
        return functions.resolveCall(name, convertTextToTimes(values));
      }
      // A number that is no date may mark a missing one, as in nullif(seen, 0).
      values = values.stream().map(value -> convertValue(value, Types.STRING)).toList();
    } else if (kind == Kind.BOOLEAN
        || (!isOrdering && acceptsBooleanWords && comparesBooleans(operands))) {
      values = values.stream().map(this::replaceBooleanWord).toList();
    }
    List<Expr> branches = new ArrayList<>();
    for (DataType type : findComparisonTypes(kind, isOrdering, values)) {
      List<Expr> converted = values.stream().map(value -> convertValue(value, type)).toList();
      branches.add(
          Expressions.createConjunction(
              converted.stream().map(value -> createCall("is_not_null", value)).toList()));
      branches.add(functions.resolveCall(name, converted));
    }
    branches.add(functions.resolveCall(name, values));
    return selectBranch(branches);
  }

  /** Returns the spelling of the field that has the greatest or least value. */
  private Expr resolveExtremum(String name, List<Expr> operands) {
    Kind kind = findCommonKind(operands);
    if (hasNumber(operands)) {
      return functions.resolveCall(
          name,
          kind == Kind.TEMPORAL
              ? convertTextToTimes(eraseTypes(operands))
              : operands.stream().map(this::convertToNumber).toList());
    }
    // In a sequence column, NULL for greatest(created, updated) would discard the row.
    boolean skipsEmptyFields =
        name.equals("greatest")
            && operands.stream().filter(FieldCoercions::isVariableText).count() > 1;
    List<Expr> values = skipsEmptyFields ? eraseTypes(operands) : replaceEmptyFields(operands);
    String comparison = name.equals("greatest") ? "greater_or_equal" : "less_or_equal";
    List<Expr> branches = new ArrayList<>();
    for (DataType type : findComparisonTypes(kind, true, values)) {
      List<Expr> converted = values.stream().map(value -> convertValue(value, type)).toList();
      for (int index = 0; index < values.size(); index++) {
        List<Expr> conditions = new ArrayList<>();
        for (int otherIndex = 0; otherIndex < values.size(); otherIndex++) {
          if (otherIndex != index) {
            Expr test = createCall(comparison, converted.get(index), converted.get(otherIndex));
            conditions.add(
                skipsEmptyFields
                    ? createCall(
                        "or", functions.resolveCall("=", values.get(otherIndex), EMPTY_TEXT), test)
                    : test);
          }
        }
        branches.add(Expressions.createConjunction(conditions));
        branches.add(values.get(index));
      }
    }
    branches.add(functions.resolveCall(name, values));
    return inheritType(selectBranch(branches), operands, true);
  }

  private Expr selectBranch(List<Expr> branches) {
    return branches.size() == 1
        ? branches.getFirst()
        : functions.resolveCall("searched case", branches);
  }

  /** Returns the types to try for {@code operands}, without those that a constant rules out. */
  private List<DataType> findComparisonTypes(Kind kind, boolean isOrdering, List<Expr> operands) {
    if (!operands.stream().allMatch(FieldCoercions::isText)) {
      return List.of();
    }
    List<DataType> types = new ArrayList<>();
    switch (kind) {
      case TEMPORAL -> types.add(Types.DATETIME);
      case FLOATING_POINT -> types.add(Types.DOUBLE);
      case BOOLEAN, EXACT_NUMBER -> types.addAll(NUMBER_TYPES);
      // Placeholders are equal only as text, since 007 and 7 may be codes.
      case PLACEHOLDER -> {
        if (isOrdering) {
          types.addAll(NUMBER_TYPES);
          if (targetType != null && Types.isTemporal(targetType)) {
            types.add(Types.DATETIME);
          }
        }
      }
      case TEXT -> {}
    }
    for (Expr operand : operands) {
      if (Expressions.isConstant(operand)) {
        types.removeIf(
            type ->
                slots
                    .pinAndFold(convertValue(operand, type))
                    .equals(new Expr.Constant(type, null)));
      }
    }
    return types;
  }

  /** JSON gives a boolean as 1 or 0, CSV in either way, and conditions are written for both. */
  private static boolean comparesBooleans(List<Expr> operands) {
    DataType textColumnType = FieldType.forColumn(Types.STRING);
    return operands.stream().anyMatch(BOOLEAN_DIGITS::contains)
        || (operands.stream().anyMatch(BOOLEAN_WORDS::contains)
            && operands.stream()
                .noneMatch(
                    operand ->
                        Expressions.containsNode(
                            operand, node -> node.type().equals(textColumnType))));
  }

  private Expr replaceBooleanWord(Expr value) {
    return isText(value) ? functions.resolveCall("boolean text to number", value) : value;
  }

  private static List<Expr> convertTextToTimes(List<Expr> values) {
    return values.stream()
        .map(value -> isText(value) ? convertValue(value, Types.DATETIME) : value)
        .toList();
  }

  /** Erases the types of {@code values}, and makes the empty text NULL where it stands for NULL. */
  private List<Expr> replaceEmptyFields(List<Expr> values) {
    return values.stream()
        .map(
            value ->
                isNullIfEmpty(value)
                    ? functions.resolveCall("nullif", eraseType(value), EMPTY_TEXT)
                    : eraseType(value))
        .toList();
  }

  /** Gives {@code result}, which is one of {@code sources}, the type of the fields among them. */
  private static Expr inheritType(Expr result, List<Expr> sources, boolean keepsEmptyFields) {
    List<Expr> texts = sources.stream().filter(FieldCoercions::isVariableText).toList();
    if (!isText(result)
        || texts.isEmpty()
        || texts.stream().anyMatch(text -> FieldType.decodeType(text.type()) == null)) {
      return result;
    }
    boolean hasTextField = texts.stream().anyMatch(text -> getKind(text) == Kind.TEXT);
    boolean emptyIsNull =
        keepsEmptyFields
            && !sources.contains(EMPTY_TEXT)
            && texts.stream().allMatch(FieldCoercions::isNullIfEmpty);
    return result.castTo(
        new FieldType(hasTextField ? Kind.TEXT : findCommonKind(texts), emptyIsNull).encodeType());
  }

  private static Kind findCommonKind(List<Expr> values) {
    return values.stream()
        .filter(FieldCoercions::isVariableText)
        .map(FieldCoercions::getKind)
        .min(Comparator.naturalOrder())
        .orElse(Kind.TEXT);
  }

  private static Kind getKind(Expr text) {
    FieldType type = FieldType.decodeType(text.type());
    return type == null ? Kind.TEXT : type.kind();
  }

  private static boolean isNullIfEmpty(Expr value) {
    FieldType type = FieldType.decodeType(value.type());
    return type != null && type.emptyIsNull();
  }

  private static List<Expr> eraseTypes(List<Expr> values) {
    return values.stream().map(FieldCoercions::eraseType).toList();
  }

  private static Expr eraseType(Expr value) {
    return FieldType.decodeType(value.type()) == null ? value : value.castTo(Types.STRING);
  }

  private static boolean hasNumber(List<Expr> values) {
    return Expr.getTypes(values).stream().anyMatch(Coercions::isNumeric);
  }

  private static boolean isText(Expr value) {
    return Types.isString(value.type()) && !HexLiterals.isHexLiteral(value);
  }

  private static boolean isVariableText(Expr value) {
    return isText(value) && !Expressions.isConstant(value);
  }
}
