package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofRows;
import static io.yardmaster.engine.expression.Implementation.specialize;
import static io.yardmaster.engine.expression.Parameter.DECIMAL;
import static io.yardmaster.engine.expression.Parameter.INTEGER;
import static io.yardmaster.engine.expression.Parameter.STRING;
import static io.yardmaster.engine.expression.Parameter.TEMPORAL;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Types;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;

/** The functions that convert between local times and instants. */
final class TimeZoneFunctions {
  private TimeZoneFunctions() {}

  static void register(FunctionList functions) {
    functions.add(
        "unix_timestamp",
        Signature.of(TEMPORAL, STRING),
        Types.BIGINT,
        specialize(_ -> createUnixTimestamp()));
    functions.add(
        "from_unixtime",
        Signature.of(INTEGER, STRING),
        Types.DATETIME,
        specialize(_ -> createFromUnixTime()));
    functions.add(
        "from_unixtime",
        Signature.of(DECIMAL, STRING),
        Types.DATETIME,
        specialize(_ -> createFromUnixTime()));
    functions.add(
        "convert_tz",
        Signature.of(TEMPORAL, STRING, STRING),
        Types.DATETIME,
        specialize(_ -> createConversion()));
  }

  private static Implementation createUnixTimestamp() {
    ParsedArgument<ZoneId> zone = new ParsedArgument<>(TimeZoneFunctions::parseZone);
    return ofRows(
        (arguments, row, output) -> {
          long utcMicros = toUtc(arguments[0].getMicros(row), zone.get(arguments[1], row));
          output.appendLong(Math.floorDiv(utcMicros, Dates.MICROS_PER_SECOND));
        });
  }

  private static Implementation createFromUnixTime() {
    ParsedArgument<ZoneId> zone = new ParsedArgument<>(TimeZoneFunctions::parseZone);
    return DateArithmeticFunctions.ofMicros(
        (arguments, row) -> {
          long utcMicros =
              arguments[0]
                  .getDecimal(row)
                  .movePointRight(6)
                  .setScale(0, RoundingMode.FLOOR)
                  .longValueExact();
          return toLocal(utcMicros, zone.get(arguments[1], row));
        });
  }

  private static Implementation createConversion() {
    ParsedArgument<ZoneId> fromZone = new ParsedArgument<>(TimeZoneFunctions::parseZone);
    ParsedArgument<ZoneId> toZone = new ParsedArgument<>(TimeZoneFunctions::parseZone);
    return DateArithmeticFunctions.ofMicros(
        (arguments, row) ->
            toLocal(
                toUtc(arguments[0].getMicros(row), fromZone.get(arguments[1], row)),
                toZone.get(arguments[2], row)));
  }

  private static ZoneId parseZone(String name) {
    try {
      return ZoneId.of(name).normalized();
    } catch (DateTimeException _) {
      throw EngineException.evaluationError("Unknown zone='%.100s'".formatted(name));
    }
  }

  private static long toUtc(long localMicros, ZoneId zone) {
    if (zone instanceof ZoneOffset offset) {
      return localMicros - toMicros(offset);
    }
    LocalDateTime localTime = Dates.toDateTime(localMicros);
    ZoneOffsetTransition transition = zone.getRules().getTransition(localTime);
    return transition != null && transition.isGap()
        ? transition.toEpochSecond() * Dates.MICROS_PER_SECOND
        : localMicros - toMicros(zone.getRules().getOffset(localTime));
  }

  private static long toLocal(long utcMicros, ZoneId zone) {
    Instant instant = Instant.ofEpochSecond(Math.floorDiv(utcMicros, Dates.MICROS_PER_SECOND));
    return Math.addExact(utcMicros, toMicros(zone.getRules().getOffset(instant)));
  }

  private static long toMicros(ZoneOffset offset) {
    return offset.getTotalSeconds() * Dates.MICROS_PER_SECOND;
  }
}
