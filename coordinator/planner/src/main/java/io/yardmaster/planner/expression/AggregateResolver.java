package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Conversions.convertValue;
import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.planner.expression.Expressions.createConstant;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.plan.AggregateCall.Kind;
import io.yardmaster.planner.plan.FunnelMode;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Reduces one call of a SQL aggregate to an expression over aggregates that the executor
 * implements, preferring those that storage nodes can compute.
 */
public final class AggregateResolver {
  /** Up to this precision, sums of squares times the row count stay within 38 digits. */
  private static final int MAX_PRECISION_FOR_EXACT_VARIANCE = 10;

  private static final int MAX_FUNNEL_EVENT_COUNT = 32;

  /** Distinct terms with more integer digits are added without guard digits. */
  private static final int MAX_DISTINCT_TERM_DIGITS = 16;

  private static final Map<String, Function<AggregateResolver, Expr>> RULES = createRules();

  private final SqlExpression.Call call;
  private final List<Expr> arguments;
  private final boolean aggregatesUntypedNull;
  private final List<SortExpression> orderBy;
  private final Slots slots;
  private final FunctionResolver functions;
  private final Function<AggregateExpression, Expr> columnFactory;

  /** {@code columnFactory} returns a reference to the column that computes a given aggregate. */
  public AggregateResolver(
      SqlExpression.Call call,
      List<Expr> arguments,
      List<SortExpression> orderBy,
      Slots slots,
      Function<AggregateExpression, Expr> columnFactory) {
    this.call = call;
    this.arguments = arguments.stream().map(Coercions::ensureType).toList();
    this.aggregatesUntypedNull =
        !arguments.isEmpty() && arguments.getFirst().type().equals(Coercions.UNKNOWN);
    this.orderBy = orderBy;
    this.slots = slots;
    this.functions = new FunctionResolver(slots);
    this.columnFactory = columnFactory;
  }

  private static Map<String, Function<AggregateResolver, Expr>> createRules() {
    Map<String, Function<AggregateResolver, Expr>> rules = new HashMap<>();
    BiConsumer<List<String>, Function<AggregateResolver, Expr>> addRule =
        (names, rule) -> names.forEach(name -> rules.put(name, rule));
    addRule.accept(List.of("count"), AggregateResolver::resolveCount);
    addRule.accept(List.of("count_if"), AggregateResolver::resolveConditionalCount);
    addRule.accept(
        List.of("approx_count_distinct", "ndv"), AggregateResolver::resolveDistinctCount);
    addRule.accept(List.of("sum"), AggregateResolver::resolveSum);
    addRule.accept(List.of("avg"), AggregateResolver::resolveAverage);
    addRule.accept(List.of("min", "any_value"), self -> self.resolveDirectly(Kind.MIN, 1));
    addRule.accept(List.of("max"), self -> self.resolveDirectly(Kind.MAX, 1));
    addRule.accept(List.of("min_by"), self -> self.resolveDirectly(Kind.MIN_BY, 2));
    addRule.accept(List.of("max_by"), self -> self.resolveDirectly(Kind.MAX_BY, 2));
    addRule.accept(List.of("variance", "var_pop", "variance_pop"), self -> self.resolveVariance(0));
    addRule.accept(List.of("var_samp", "variance_samp"), self -> self.resolveVariance(1));
    addRule.accept(
        List.of("std", "stddev", "stddev_pop"),
        self -> createCall("sqrt", self.resolveVariance(0)));
    addRule.accept(List.of("stddev_samp"), self -> createCall("sqrt", self.resolveVariance(1)));
    addRule.accept(List.of("covar", "covar_pop"), self -> self.resolveCovariance(0));
    addRule.accept(List.of("covar_samp"), self -> self.resolveCovariance(1));
    addRule.accept(List.of("corr"), AggregateResolver::resolveCorrelation);
    addRule.accept(List.of("group_concat"), AggregateResolver::resolveGroupConcat);
    addRule.accept(
        List.of("percentile", "percentile_approx"), AggregateResolver::resolvePercentile);
    addRule.accept(List.of("median"), self -> self.addPercentile(self.getNumber(), 0.5));
    addRule.accept(List.of("window_funnel"), AggregateResolver::resolveFunnel);
    return Map.copyOf(rules);
  }

  public static boolean isAggregate(String name) {
    return RULES.containsKey(name);
  }

  public Expr resolveCall() {
    if (!orderBy.isEmpty() && !call.name().equals("group_concat")) {
      throw Syntax.createUnsupportedError("ORDER BY in " + call.name());
    }
    return requireNonNull(RULES.get(call.name())).apply(this);
  }

  private Expr resolveCount() {
    checkArgumentCount(0, call.distinct() ? Integer.MAX_VALUE : 1);
    return addAggregate(Kind.COUNT, arguments.toArray(Expr[]::new));
  }

  private Expr resolveConditionalCount() {
    Expr condition = convertValue(getOnlyArgument(), Types.BOOLEAN);
    return addAggregate(Kind.COUNT, createCall("nullif", condition, Expressions.FALSE));
  }

  /** The count is exact: the nodes have no sketches. */
  private Expr resolveDistinctCount() {
    return columnFactory.apply(
        new AggregateExpression(Kind.COUNT, List.of(getOnlyArgument()), true, List.of()));
  }

  private Expr resolveDirectly(Kind kind, int argumentCount) {
    checkArgumentCount(argumentCount, argumentCount);
    return aggregatesUntypedNull
        ? Expressions.UNTYPED_NULL
        : Quotients.selectInBothForms(
            arguments.subList(0, 1),
            values ->
                columnFactory.apply(
                    new AggregateExpression(
                        kind,
                        Expressions.concatLists(values, arguments.subList(1, argumentCount)),
                        false,
                        List.of())));
  }

  private Expr resolveSum() {
    Expr value = NumericText.convertOperands(List.of(getOnlyArgument()), functions).getFirst();
    // As a DOUBLE, the sum of NULLs would round the integers that it is combined with.
    return addSum(
        aggregatesUntypedNull ? new Expr.Constant(Types.BIGINT, null) : convertToNumber(value));
  }

  private Expr addSum(Expr value) {
    if (!Quotients.hasGuardDigits(value)) {
      return addAggregate(Kind.SUM, value);
    }
    DataType type = getSumType(value);
    if (!mayLackGuardDigits(value)) {
      return Quotients.declareType(addAggregate(Kind.SUM, convertToTerm(value)), type);
    }
    DataType wideType = Quotients.widenType(type);
    List<Expr> partialSums =
        splitTerm(value).stream().map(part -> addAggregate(Kind.SUM, part)).toList();
    Expr sum = Quotients.declareType(new Expr.Call("add", wideType, partialSums), type);
    return GuardColumns.readQuotient(
        GuardColumns.writeValue(sum, wideType),
        Quotients.roundToType(Quotients.getUnrounded(sum), type));
  }

  private static boolean mayLackGuardDigits(Expr value) {
    return Quotients.hasGuardDigits(value)
        && GuardColumns.readsGuardColumn(Quotients.getUnrounded(value));
  }

  /** Splits a quotient into an addend without guard digits, and a small one with them. */
  private List<Expr> splitTerm(Expr quotient) {
    DataType type = getSumType(quotient);
    DataType wideType = Quotients.widenType(type);
    Expr rounded = quotient.castTo(type);
    Expr unrounded = GuardColumns.writeValue(quotient, wideType);
    Expr zero = createConstant(0L);
    if (call.distinct()) {
      // Distinct terms need distinct addends, so each term is entirely in one of them.
      Expr isLarge =
          createCall(
              "or",
              Quotients.createMagnitudeTest(rounded, MAX_DISTINCT_TERM_DIGITS),
              createCall("is_null", unrounded));
      return List.of(
          createCall("if", isLarge, rounded, zero.castTo(type)),
          createCall("if", isLarge, zero.castTo(wideType), unrounded));
    }
    Expr remainder = new Expr.Call("subtract", wideType, List.of(unrounded, rounded));
    return List.of(rounded, createCall("ifnull", remainder, zero.castTo(wideType)));
  }

  /** Returns a quotient with the guard digits of its sum, and any other {@code value} as is. */
  private static Expr convertToTerm(Expr value) {
    return Quotients.hasGuardDigits(value)
        ? Coercions.coerce(Quotients.getUnrounded(value), Quotients.widenType(getSumType(value)))
        : value;
  }

  private static DataType getSumType(Expr value) {
    return new AggregateExpression(Kind.SUM, value).getType();
  }

  /** The sum of BIGINTs, such as timestamps, can overflow although their average cannot. */
  private Expr resolveAverage() {
    Expr value = getNumber();
    boolean isBigint = value.type().equals(Types.BIGINT);
    Expr sum =
        isBigint
            ? addAggregate(Kind.SUM, value.castTo(Coercions.toDecimal(Types.BIGINT)))
                .castTo(Types.DOUBLE)
            : addSum(value);
    return functions.resolveCall("/", sum, countTerms(value));
  }

  /** Sums read the guard digits of a quotient, so these decide which terms are distinct. */
  private Expr countTerms(Expr value) {
    if (call.distinct() && mayLackGuardDigits(value)) {
      return addAggregate(Kind.COUNT, splitTerm(value).toArray(Expr[]::new));
    }
    return addAggregate(Kind.COUNT, call.distinct() ? convertToTerm(value) : value);
  }

  /**
   * Nodes can only add up values and their squares. That is exact in decimal arithmetic, but loses
   * all digits in floating point when the mean is large, so other types are left to the
   * coordinator.
   */
  private Expr resolveVariance(long lostDegreesOfFreedom) {
    Expr value = getNumber();
    Expr count = countTerms(value);
    DataType decimalType = Coercions.toDecimal(value.type());
    Expr squaredDeviations;
    if (call.distinct()
        || Quotients.hasGuardDigits(value)
        || decimalType.getPrecision() > MAX_PRECISION_FOR_EXACT_VARIANCE) {
      squaredDeviations = addAggregate(Kind.SQUARED_DEVIATIONS, convertToDouble(value));
    } else {
      Expr decimal = value.castTo(decimalType);
      Expr sum = addAggregate(Kind.SUM, decimal);
      Expr sumOfSquares = addAggregate(Kind.SUM, createCall("multiply", decimal, decimal));
      Expr decimalCount = count.castTo(Coercions.toDecimal(count.type()));
      Expr scaledDeviations =
          createCall(
              "subtract",
              createCall("multiply", decimalCount, sumOfSquares),
              createCall("multiply", sum, sum));
      squaredDeviations = functions.resolveCall("/", scaledDeviations.castTo(Types.DOUBLE), count);
    }
    return functions.resolveCall(
        "/",
        squaredDeviations,
        createCall("subtract", count, createConstant(lostDegreesOfFreedom)));
  }

  private Expr resolveCovariance(long lostDegreesOfFreedom) {
    Expr x = getPairedValue(0);
    return functions.resolveCall(
        "/",
        addAggregate(Kind.SQUARED_DEVIATIONS, x, getPairedValue(1)),
        createCall("subtract", addAggregate(Kind.COUNT, x), createConstant(lostDegreesOfFreedom)));
  }

  private Expr resolveCorrelation() {
    Expr x = getPairedValue(0);
    Expr y = getPairedValue(1);
    Expr variances =
        createCall(
            "multiply",
            addAggregate(Kind.SQUARED_DEVIATIONS, x),
            addAggregate(Kind.SQUARED_DEVIATIONS, y));
    return functions.resolveCall(
        "/", addAggregate(Kind.SQUARED_DEVIATIONS, x, y), createCall("sqrt", variances));
  }

  /** Returns one of two arguments, or NULL in a row where the other is no number. */
  private Expr getPairedValue(int index) {
    checkArgumentCount(2, 2);
    refuseDistinct();
    return functions.resolveCall(
        "if",
        functions.resolveCall("is_null", convertToDouble(arguments.get(1 - index))),
        Expressions.UNTYPED_NULL,
        convertToDouble(arguments.get(index)));
  }

  private static Expr convertToDouble(Expr value) {
    return convertValue(Quotients.getUnrounded(value), Types.DOUBLE);
  }

  private Expr resolveGroupConcat() {
    checkArgumentCount(1, 2);
    Expr separator = arguments.size() == 2 ? arguments.getLast() : createConstant(",");
    return addAggregate(
        Kind.GROUP_CONCAT,
        convertValue(arguments.getFirst(), Types.STRING),
        slots.evaluateConstant(
            convertValue(separator, Types.STRING), "The separator of group_concat"));
  }

  /** The compression argument of percentile_approx has no effect. */
  private Expr resolvePercentile() {
    checkArgumentCount(2, call.name().equals("percentile_approx") ? 3 : 2);
    String description = "The fraction of " + call.name();
    Object value =
        slots.evaluateConstant(convertValue(arguments.get(1), Types.DOUBLE), description).value();
    if (!(value instanceof Double fraction && fraction >= 0 && fraction <= 1)) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT, "%s is %s, expected 0 to 1".formatted(description, value));
    }
    return addPercentile(arguments.getFirst(), fraction);
  }

  private Expr addPercentile(Expr value, double fraction) {
    Kind kind =
        call.name().equals("percentile_approx") ? Kind.APPROXIMATE_PERCENTILE : Kind.PERCENTILE;
    return addAggregate(kind, convertToDouble(value), createConstant(fraction));
  }

  /** The arguments are the window's seconds, the mode, the time, and each event's condition. */
  private Expr resolveFunnel() {
    checkArgumentCount(4, 3 + MAX_FUNNEL_EVENT_COUNT);
    refuseDistinct();
    Expr.Constant window =
        slots.evaluateConstant(
            convertValue(arguments.getFirst(), Types.BIGINT), "The window of window_funnel");
    if (!(window.value() instanceof Long seconds && seconds >= 0)) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "The window of window_funnel is %s, expected at least 0".formatted(window.value()));
    }
    Expr noEvent = new Expr.Constant(Types.BIGINT, 0L);
    Expr events = noEvent;
    for (int index = 3; index < arguments.size(); index++) {
      Expr bit = new Expr.Constant(Types.BIGINT, 1L << (index - 3));
      events =
          createCall(
              "bit_or", events, functions.resolveCall("if", arguments.get(index), bit, noEvent));
    }
    return addAggregate(
        Kind.WINDOW_FUNNEL,
        Coercions.coerce(arguments.get(2), Types.DATETIME),
        events,
        window,
        createConstant(evaluateFunnelMode().name()));
  }

  private FunnelMode evaluateFunnelMode() {
    Object name =
        slots
            .evaluateConstant(
                convertValue(arguments.get(1), Types.STRING), "The mode of window_funnel")
            .value();
    return Enums.getIfPresent(FunnelMode.class, Ascii.toUpperCase(String.valueOf(name)))
        .toJavaUtil()
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.INVALID_ARGUMENT,
                    "The mode of window_funnel is '%.100s', expected one of %s"
                        .formatted(name, List.of(FunnelMode.values()))));
  }

  private void refuseDistinct() {
    if (call.distinct()) {
      throw Syntax.createUnsupportedError("DISTINCT in " + call.name());
    }
  }

  private Expr addAggregate(Kind kind, Expr... operands) {
    return columnFactory.apply(
        new AggregateExpression(kind, List.of(operands), call.distinct(), orderBy));
  }

  private Expr getNumber() {
    return convertToNumber(getOnlyArgument());
  }

  private static Expr convertToNumber(Expr value) {
    return Coercions.isExact(value.type()) ? value : convertValue(value, Types.DOUBLE);
  }

  private Expr getOnlyArgument() {
    checkArgumentCount(1, 1);
    return arguments.getFirst();
  }

  private void checkArgumentCount(int minCount, int maxCount) {
    FunctionResolver.checkArgumentCount(call.name(), arguments, minCount, maxCount);
  }
}
