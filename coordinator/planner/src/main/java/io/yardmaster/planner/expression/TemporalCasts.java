package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.TimeZones;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;

/**
 * Casts to DATE and DATETIME that, as a load does, convert a time with an offset to the session's
 * zone. A plan holds a placeholder for each, so that sessions in different zones can share it.
 */
final class TemporalCasts {
  /** {@link ConstantFolder} replaces it. */
  static final String FUNCTION = "$temporal_cast";

  /** Like {@link #FUNCTION}, but converts a time with an offset to UTC. */
  static final String UTC_FUNCTION = "$utc_temporal_cast";

  private TemporalCasts() {}

  /**
   * Returns the placeholder {@code function} inside the check for unsupported formats. It has
   * {@code value} as often as its replacement does, so that the size limits apply.
   */
  static Expr createCast(String function, Expr value, DataType type) {
    return Conversions.callDefinition(
        "check date format",
        new Expr.Call(function, type, List.of(value, value, value)),
        Conversions.convertToString(value));
  }

  /** Returns an engine expression, which is a constant if {@code value} is one. */
  static Expr castValue(Expr value, DataType type, ZoneId timeZone) {
    if (value instanceof Constant(_, String text)) {
      LocalDateTime time =
          TimeZones.parseTime(text, timeZone, local -> TextCodec.parse(local, Types.DATETIME));
      return ConstantFolder.castConstant(new Constant(Types.DATETIME, time), type);
    }
    if (value instanceof Constant constant) {
      return ConstantFolder.castConstant(constant, type);
    }
    if (!Types.isString(value.type())) {
      return value.castTo(type);
    }
    Expr shifted =
        createCall(
            "convert_tz",
            extractGroup(value, 1).castTo(Types.DATETIME),
            extractGroup(value, 2),
            createConstant(timeZone.getId()));
    return createCall("coalesce", value.castTo(type), shifted.castTo(type));
  }

  /** Like {@link #castValue}, for a constant expression that must be a date. */
  static Expr castOrFail(Expr value, DataType type, ZoneId timeZone) {
    if (!(value instanceof Constant constant)) {
      return value.castTo(type); // Only an evaluation error keeps a constant expression a call.
    }
    Expr result = castValue(constant, type, timeZone);
    if (constant.value() != null && result.equals(new Constant(type, null))) {
      throw new YardmasterException(
          ErrorCode.TYPE_MISMATCH,
          "Incorrect %s value: '%.100s'".formatted(Types.format(type), constant.value()));
    }
    return result;
  }

  private static Expr extractGroup(Expr text, long groupIndex) {
    return createCall(
        "regexp_extract",
        text,
        createConstant(TimeZones.TIME_WITH_OFFSET.pattern()),
        createConstant(groupIndex));
  }
}
