package io.yardmaster.query.plan;

import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.RegexpSize;
import java.util.Arrays;

/** Bounds the length of a function's result by the lengths of its arguments, in bytes. */
final class StringLengths {
  private static final int MAX_CODE_POINT_BYTES = 4;

  /** Covers a number, a time or a digest as text. */
  private static final int MAX_FORMATTED_BYTES = 128;

  /** JSON escapes a control character with six bytes, and no other encoding takes more. */
  private static final int MAX_ENCODING_FACTOR = 6;

  private StringLengths() {}

  /** Returns 0 for a constant that is not a string. */
  static long measureConstant(Expr.Constant constant) {
    return constant.value() instanceof String text ? Utf8.encodedLength(text) : 0;
  }

  /** {@code lengths} has 0 for an argument that is not a string, and so does the result. */
  static long boundResult(Expr.Call call, long[] lengths) {
    return Types.isString(call.type())
        ? Math.min(Types.MAX_STRING_BYTES, boundString(call, lengths))
        : 0;
  }

  private static long boundString(Expr.Call call, long[] lengths) {
    long total = Arrays.stream(lengths).sum();
    return switch (call.function()) {
      case "case", "if", "coalesce", "ifnull", "nullif", "least", "greatest" -> Longs.max(lengths);
      case "concat" -> total;
      case "concat_ws" -> total + lengths[0] * (lengths.length - 2);
      case "left", "right" -> Math.min(lengths[0], MAX_CODE_POINT_BYTES * boundCount(call, 1));
      case "substring" -> Math.min(lengths[0], MAX_CODE_POINT_BYTES * boundCount(call, 2));
      case "repeat" -> lengths[0] * boundCount(call, 1);
      case "lpad", "rpad" -> MAX_CODE_POINT_BYTES * boundCount(call, 1);
      case "replace" -> {
        long matchLength =
            call.arguments().get(1) instanceof Expr.Constant match ? measureConstant(match) : 1;
        yield Math.max(lengths[0], lengths[0] * lengths[2] / Math.max(1, matchLength));
      }
      case "regexp_replace" -> boundRegexpReplace(call, lengths);
      case "json_extract" -> (lengths[0] + 2) * 2 * (lengths.length - 1);
      // Changing the case lengthens a few rare letters by one byte, but not repeatedly.
      case "lower",
          "upper",
          "reverse",
          "trim",
          "ltrim",
          "rtrim",
          "split_part",
          "substring_index",
          "regexp_extract",
          "unhex",
          "from_base64",
          "json_unquote" ->
          lengths[0];
      case "json_value", "json_keys" -> 2 * lengths[0];
      case "cast" -> Math.max(lengths[0], MAX_FORMATTED_BYTES);
      case "md5", "sha1", "sha2", "conv", "json_type", "raise_error" -> MAX_FORMATTED_BYTES;
      default -> MAX_ENCODING_FACTOR * total + (lengths.length + 1L) * MAX_FORMATTED_BYTES;
    };
  }

  private static long boundRegexpReplace(Expr.Call call, long[] lengths) {
    if (call.arguments().get(1) instanceof Expr.Constant(var _, String regexp)
        && call.arguments().get(2) instanceof Expr.Constant(var _, String replacement)) {
      long matchLength = RegexpSize.getMinMatchLength(regexp);
      if (matchLength > 0) {
        // Each reference to a group copies at most its match.
        long referenceCount = replacement.chars().filter(character -> character == '\\').count();
        return Math.max(
            lengths[0], lengths[0] * lengths[2] / matchLength + lengths[0] * referenceCount);
      }
    }
    return lengths[0] + (lengths[0] + 1) * lengths[2];
  }

  private static long boundCount(Expr.Call call, int argumentIndex) {
    return argumentIndex < call.arguments().size()
            && call.arguments().get(argumentIndex) instanceof Expr.Constant(var _, Long count)
        ? Math.clamp(count, 0, Types.MAX_STRING_BYTES)
        : Types.MAX_STRING_BYTES;
  }
}
