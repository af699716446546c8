package io.yardmaster.planner.expression;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static io.yardmaster.planner.expression.Conversions.convertValue;
import static io.yardmaster.planner.expression.Expressions.createConstant;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import io.yardmaster.common.TimeZones;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import java.time.ZoneId;
import java.util.Map;
import java.util.stream.Stream;

/** The zone arguments of date functions. The engine fails for an unknown zone; SQL gives NULL. */
final class ZoneArguments {
  /** The zones of the tz database that Java omits. */
  private static final Map<String, String> FIXED_ZONE_IDS =
      Map.of("EST", "Etc/GMT+5", "MST", "Etc/GMT+7", "HST", "Etc/GMT+10");

  private static final ImmutableMap<String, String> IDS_BY_LOWER_CASE_NAME =
      Streams.concat(
              ZoneId.getAvailableZoneIds().stream(),
              FIXED_ZONE_IDS.keySet().stream(),
              Stream.of("CST", "SYSTEM", "UT", "Z"))
          .sorted()
          .collect(
              toImmutableMap(
                  Ascii::toLowerCase,
                  name ->
                      requireNonNull(TimeZones.parseZone(FIXED_ZONE_IDS.getOrDefault(name, name)))
                          .getId()));

  private ZoneArguments() {}

  /** Returns the engine's name for the zone {@code name}, or NULL if there is no such zone. */
  static Expr resolveZone(Expr name, Slots slots, FunctionResolver functions) {
    Expr text = convertValue(name, Types.STRING);
    if (Expressions.isConstant(text)
        && slots.pinAndFold(text) instanceof Constant(_, String value)) {
      ZoneId zone =
          TimeZones.parseZone(IDS_BY_LOWER_CASE_NAME.getOrDefault(Ascii.toLowerCase(value), value));
      return new Constant(Types.STRING, zone == null ? null : zone.getId());
    }
    Stream<Expr> ids = IDS_BY_LOWER_CASE_NAME.values().stream().map(Expressions::createConstant);
    return functions.resolveCall(
        "find zone",
        text,
        new Expr.Call("in", Types.BOOLEAN, Stream.concat(Stream.of(text), ids).toList()),
        createConstant(String.join(",", IDS_BY_LOWER_CASE_NAME.keySet())),
        createConstant(String.join(",", IDS_BY_LOWER_CASE_NAME.values())));
  }
}
