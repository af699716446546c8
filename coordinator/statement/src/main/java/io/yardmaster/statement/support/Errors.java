package io.yardmaster.statement.support;

import com.google.errorprone.annotations.FormatMethod;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Shorthands for the errors of statements. */
public final class Errors {
  private Errors() {}

  @FormatMethod
  public static YardmasterException createError(
      ErrorCode code, String format, @Nullable Object... arguments) {
    return new YardmasterException(code, String.format(Locale.ROOT, format, arguments));
  }

  /** Throws {@code INVALID_ARGUMENT} unless {@code condition} holds. */
  @FormatMethod
  public static void checkValid(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw createError(ErrorCode.INVALID_ARGUMENT, format, arguments);
    }
  }

  /** Runs {@code action}. IF EXISTS and IF NOT EXISTS work this way, which has no race. */
  public static void ignoreErrorsIf(boolean condition, Runnable action, ErrorCode... ignoredCodes) {
    try {
      action.run();
    } catch (YardmasterException e) {
      if (!condition || !Arrays.asList(ignoredCodes).contains(e.getCode())) {
        throw e;
      }
    }
  }
}
