package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Conversions.convertValue;
import static io.yardmaster.planner.expression.Expressions.createConstant;
import static io.yardmaster.planner.expression.FunctionResolver.checkArgumentCount;
import static io.yardmaster.planner.expression.SqlTypes.MAX_FRACTION_DIGITS;
import static io.yardmaster.planner.expression.SqlTypes.declareFractionDigits;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.TimeZones;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions of dates and times whose result type depends on a unit, format or precision. */
final class TemporalFunctionResolver {
  private static final List<String> UNITS =
      List.of(
          "microsecond",
          "millisecond",
          "second",
          "minute",
          "hour",
          "day",
          "week",
          "month",
          "quarter",
          "year");

  /** Doris accepts these three formats in Java's notation. */
  private static final Map<String, String> FORMAT_ALIASES =
      Map.of(
          "yyyyMMdd", "%Y%m%d",
          "yyyy-MM-dd", "%Y-%m-%d",
          "yyyy-MM-dd HH:mm:ss", "%Y-%m-%d %H:%i:%s");

  private static final Pattern TIME_SPECIFIER = Pattern.compile("%[fHhIiklprSsT]");
  private static final Pattern DATE_SPECIFIER = Pattern.compile("%[abcDdejMmUuVvWwXxYy]");
  private static final int MILLISECOND_DIGITS = 3;
  private static final int UNIX_TIME_DIGITS = 12;

  private final FunctionResolver functions;
  private final Slots slots;

  TemporalFunctionResolver(FunctionResolver functions, Slots slots) {
    this.functions = functions;
    this.slots = slots;
  }

  /** Returns null if {@code name} is not one of these functions. */
  @Nullable Expr tryResolveCall(String name, List<Expr> arguments) {
    return switch (name) {
      case "date literal" -> Coercions.coerce(getOnlyArgument(name, arguments), Types.DATE);
      case "timestamp literal" -> {
        Expr text = getOnlyArgument(name, arguments);
        yield Coercions.coerce(text, convertToDateTime(text).type());
      }
      case "timestamp" -> convertToDateTime(getOnlyArgument(name, arguments));
      case "time" -> convertToTime(getOnlyArgument(name, arguments));
      case "time to microseconds" ->
          convertToTime(getOnlyArgument(name, arguments)).castTo(Types.BIGINT);
      case "sec_to_time" -> {
        Expr seconds = getOnlyArgument(name, arguments);
        yield createTime(convertToMicroseconds(seconds), getFractionDigits(seconds));
      }
      case "timediff" -> resolveTimeDifference(checkArgumentCount(name, arguments, 2, 2));
      case "with fraction digits" ->
          declareFractionDigits(
              checkArgumentCount(name, arguments, 2, 2).getFirst(),
              readDigitCount(arguments.getLast()));
      case "date_add", "date_sub" ->
          resolveAddition(name, checkArgumentCount(name, arguments, 3, 3));
      case "timestampdiff" -> resolveWithUnit(name, checkArgumentCount(name, arguments, 3, 3), 0);
      case "date_trunc" -> resolveTruncation(checkArgumentCount(name, arguments, 2, 2));
      case "convert_tz" -> {
        Expr value = checkArgumentCount(name, arguments, 3, 3).getFirst();
        ZonedTime source = resolveZonedTime(value, resolveZone(arguments.get(1)));
        yield functions.resolveCall(
            "convert between zones",
            source.localTime(),
            source.zone(),
            resolveZone(arguments.getLast()));
      }
      case "convert_tz or fail" ->
          inheritFractionDigits(OverloadResolver.resolveEngineCall("convert_tz", arguments), 0);
      case "add microseconds or fail" ->
          resolveWithUnit(
              "date_add",
              Expressions.concatLists(
                  checkArgumentCount(name, arguments, 2, 2),
                  List.of(createConstant("microsecond"))),
              2);
      case "unix_timestamp" -> resolveZoneOrFormat(checkArgumentCount(name, arguments, 2, 2));
      case "signed unix time" -> resolveUnixTime(checkArgumentCount(name, arguments, 1, 2));
      case "unix seconds" -> OverloadResolver.resolveCall("unix_timestamp", arguments);
      case "from_unixtime" ->
          resolveFromUnixTime(getOnlyArgument(name, arguments), "valid unix time");
      case "from signed unix time" ->
          resolveFromUnixTime(getOnlyArgument(name, arguments), "valid signed unix time");
      case "date_format" ->
          OverloadResolver.resolveCall(
              name,
              List.of(
                  checkArgumentCount(name, arguments, 2, 2).getFirst(),
                  resolveFormat(arguments.getLast())));
      case "str_to_date" ->
          resolveParsing(
              checkArgumentCount(name, arguments, 2, 2).getFirst(),
              resolveFormat(arguments.getLast()));
      case "date_add or fail" ->
          inheritFractionDigits(
              resolveWithUnit("date_add", checkArgumentCount(name, arguments, 3, 3), 2), 0);
      default -> new UnitFunctionResolver(functions, slots).tryResolveCall(name, arguments);
    };
  }

  private static Expr convertToDateTime(Expr value) {
    Expr temporal = Coercions.coerceToTemporal(value);
    return temporal.castTo(
        SqlTypes.withFractionDigits(Types.DATETIME, getFractionDigits(temporal)));
  }

  private static Expr convertToTime(Expr value) {
    return convertValue(
        value, SqlTypes.withFractionDigits(SqlTypes.TIME, getFractionDigits(value)));
  }

  private Expr convertToMicroseconds(Expr seconds) {
    Expr product = functions.resolveCall("*", seconds, createConstant(1_000_000L));
    return Conversions.convertOrFail(Expressions.createCall("round", product), Types.BIGINT);
  }

  private static Expr createTime(Expr microseconds, int digitCount) {
    return microseconds.castTo(SqlTypes.withFractionDigits(SqlTypes.TIME, digitCount));
  }

  /** The operands are two dates or two times. Of strings, only the values tell which. */
  private Expr resolveTimeDifference(List<Expr> operands) {
    String definition = "text difference";
    if (Expr.getTypes(operands).stream().anyMatch(Types::isTemporal)) {
      definition = "date difference";
    } else if (Expr.getTypes(operands).stream().anyMatch(SqlTypes::isTime)) {
      definition = "time difference";
    }
    return createTime(
        functions.resolveCall(definition, operands),
        Math.max(getFractionDigits(operands.getFirst()), getFractionDigits(operands.getLast())));
  }

  /** Of the amounts of intervals, only those of seconds keep their fraction. */
  private Expr resolveAddition(String name, List<Expr> arguments) {
    Expr amount = arguments.get(1);
    String unit = readUnit(name, arguments.getLast());
    if (unit.equals("second") && !Types.isInteger(amount.type())) {
      List<Expr> converted =
          List.of(
              arguments.getFirst(), convertToMicroseconds(amount), createConstant("microsecond"));
      return resolveShift(name, converted, getFractionDigits(amount));
    }
    int unitDigitCount =
        switch (unit) {
          case "microsecond" -> MAX_FRACTION_DIGITS;
          case "millisecond" -> MILLISECOND_DIGITS;
          default -> 0;
        };
    return resolveShift(name, arguments, unitDigitCount);
  }

  /** The digits are read before {@link #guardRange}, which can give the moment another type. */
  private Expr resolveShift(String name, List<Expr> arguments, int minDigitCount) {
    Expr.Call shift = resolveWithUnit(name, arguments, 2);
    return declareFractionDigits(
        guardRange(shift),
        Math.max(getFractionDigits(shift.arguments().getFirst()), minDigitCount));
  }

  /** Makes a date_add or date_sub give NULL, and no error, outside the years 0000 to 9999. */
  private Expr.Call guardRange(Expr.Call shift) {
    Expr moment = shift.arguments().getFirst();
    Expr amount = shift.arguments().get(1);
    Expr unit = shift.arguments().getLast();
    Expr isForward =
        functions.resolveCall(
            shift.function().equals("date_add") ? ">" : "<", amount, createConstant(0L));
    if (moment instanceof Expr.Call
        && !Expressions.isConstant(moment)
        && Expressions.isConstant(amount)) {
      // Testing the amount would compute the moment twice, and so 2^n times in n nested shifts.
      amount = functions.resolveCall("valid amount", amount, unit);
      Expr step = createConstant(shift.type().equals(Types.DATE) ? "day" : "microsecond");
      moment =
          functions.resolveCall(
              "valid moment",
              moment.castTo(shift.type()),
              functions.resolveCall("min date").castTo(shift.type()),
              functions.resolveCall("max datetime").castTo(shift.type()),
              functions.resolveCall("abs", amount),
              unit,
              step,
              isForward);
    } else {
      amount = functions.resolveCall("valid amount", moment, amount, unit, isForward);
    }
    return new Expr.Call(shift.function(), shift.type(), List.of(moment, amount, unit));
  }

  private Expr resolveFromUnixTime(Expr value, String rangeFunction) {
    Expr seconds =
        Coercions.isExact(value.type()) ? value : convertValue(value, Coercions.WIDE_DECIMAL);
    Expr zone = functions.resolveCall("session_time_zone");
    Expr validSeconds = functions.resolveCall(rangeFunction, seconds, zone);
    return declareFractionDigits(
        OverloadResolver.resolveCall("from_unixtime", List.of(validSeconds, zone)),
        getFractionDigits(value));
  }

  private Expr resolveZone(Expr name) {
    return ZoneArguments.resolveZone(name, slots, functions);
  }

  /** A text's own offset takes precedence over {@code zone}. */
  private ZonedTime resolveZonedTime(Expr value, Expr zone) {
    if (!Types.isString(value.type()) || value.type().equals(Coercions.UNKNOWN)) {
      return new ZonedTime(Coercions.coerceToTemporal(value), zone);
    }
    Expr text =
        value.type().equals(SqlTypes.JSON) ? functions.resolveCall("json_unquote", value) : value;
    Expr pattern = createConstant(TimeZones.TIME_WITH_OFFSET.pattern());
    return new ZonedTime(
        TemporalCasts.createCast(
            TemporalCasts.UTC_FUNCTION, text, Slots.getShape(value).temporalType()),
        functions.resolveCall(
            "select source zone", Expressions.createCall("regexp_like", text, pattern), zone));
  }

  private record ZonedTime(Expr localTime, Expr zone) {}

  /** Gives {@code call} the digits of its first argument, but at least {@code minDigitCount}. */
  private static Expr inheritFractionDigits(Expr.Call call, int minDigitCount) {
    return declareFractionDigits(
        call, Math.max(getFractionDigits(call.arguments().getFirst()), minDigitCount));
  }

  /** Doris accepts the unit on either side. */
  private Expr resolveTruncation(List<Expr> arguments) {
    Expr last = arguments.getLast();
    boolean isUnitLast =
        !Types.isString(arguments.getFirst().type())
            || (Types.isString(last.type())
                && Expressions.isConstant(last)
                && UNITS.contains(readUnit("date_trunc", last)));
    Expr.Call call =
        resolveWithUnit("date_trunc", isUnitLast ? arguments : arguments.reversed(), 1);
    Expr truncated = inheritFractionDigits(call, 0);
    return call.arguments().getLast().equals(createConstant("week"))
        ? functions.resolveCall("if week in range", call.arguments().getFirst(), truncated)
        : truncated;
  }

  private Expr.Call resolveWithUnit(String name, List<Expr> arguments, int unitIndex) {
    String unit = readUnit(name, arguments.get(unitIndex));
    if (!UNITS.contains(unit)) {
      throw new YardmasterException(
          ErrorCode.NOT_SUPPORTED,
          "Unit '%.100s' of %s is not supported, expected one of %s".formatted(unit, name, UNITS));
    }
    List<Expr> resolved = new ArrayList<>(arguments);
    resolved.set(unitIndex, createConstant(unit));
    return OverloadResolver.resolveEngineCall(name, resolved);
  }

  /** The second argument of unix_timestamp is a zone for the engine, and a format for Doris. */
  private Expr resolveZoneOrFormat(List<Expr> arguments) {
    Expr second = resolveFormat(arguments.getLast());
    if (!(second instanceof Constant(_, String text))) {
      // Both alternatives get the result type of the one for a zone.
      Expr moment = arguments.getFirst();
      long digitCount =
          Math.min(getFractionDigits(Coercions.coerceToTemporal(moment)), MAX_FRACTION_DIGITS);
      return functions.resolveCall(
          "unix time by zone or format", moment, arguments.getLast(), createConstant(digitCount));
    }
    return text.contains("%")
        ? functions.resolveCall("unix_timestamp", resolveParsing(arguments.getFirst(), second))
        : resolveUnixTime(arguments);
  }

  /** The result is a DECIMAL if the time may have a fraction. */
  private Expr resolveUnixTime(List<Expr> arguments) {
    Expr zone =
        arguments.size() == 1
            ? functions.resolveCall("session_time_zone")
            : resolveZone(arguments.getLast());
    ZonedTime source = resolveZonedTime(arguments.getFirst(), zone);
    Expr moment = source.localTime();
    Expr seconds = OverloadResolver.resolveCall("unix_timestamp", List.of(moment, source.zone()));
    int digitCount = Math.min(getFractionDigits(moment), MAX_FRACTION_DIGITS);
    if (digitCount == 0) {
      return seconds;
    }
    Expr fraction =
        functions.resolveCall(
            "*",
            functions.resolveCall("microsecond", moment),
            createConstant(BigDecimal.ONE.movePointLeft(MAX_FRACTION_DIGITS)));
    return functions
        .resolveCall("+", seconds, fraction)
        .castTo(Coercions.createDecimal(UNIX_TIME_DIGITS, digitCount));
  }

  private Expr resolveFormat(Expr format) {
    return Expressions.isConstant(format)
            && slots.pinAndFold(format) instanceof Constant(_, String text)
        ? createConstant(FORMAT_ALIASES.getOrDefault(text, text))
        : format;
  }

  /** A constant format without a time of day gives a DATE, and one without a date a TIME. */
  private Expr resolveParsing(Expr text, Expr format) {
    Expr dateTime = OverloadResolver.resolveCall("str_to_date", List.of(text, format));
    if (!(format instanceof Constant(_, String specifiers))) {
      return dateTime;
    }
    if (!TIME_SPECIFIER.matcher(specifiers).find()) {
      return dateTime.castTo(Types.DATE);
    }
    return DATE_SPECIFIER.matcher(specifiers).find()
        ? declareFractionDigits(dateTime, specifiers.contains("%f") ? MAX_FRACTION_DIGITS : 0)
        : functions.resolveCall("parse time", text, format);
  }

  private String readUnit(String function, Expr unit) {
    return String.valueOf(slots.evaluateConstant(unit, "The unit of " + function).value())
        .toLowerCase(Locale.ROOT);
  }

  private int readDigitCount(Expr digits) {
    String description = "The number of fraction digits";
    Object value = slots.evaluateConstant(digits, description).value();
    if (!(value instanceof Long count && count >= 0 && count <= MAX_FRACTION_DIGITS)) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "%s is %.100s, expected 0 to %d".formatted(description, value, MAX_FRACTION_DIGITS));
    }
    return count.intValue();
  }

  private static int getFractionDigits(Expr value) {
    return SqlTypes.getFractionDigits(value.type());
  }

  private static Expr getOnlyArgument(String name, List<Expr> arguments) {
    return checkArgumentCount(name, arguments, 1, 1).getFirst();
  }
}
