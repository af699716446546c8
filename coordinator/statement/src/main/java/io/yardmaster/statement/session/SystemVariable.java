package io.yardmaster.statement.session;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * The declaration of a system variable. Values are Long, String or null.
 *
 * @param parser converts the text of an assigned value, and throws if the server cannot honor it
 */
public record SystemVariable(String name, Object defaultValue, Parser parser) {
  /** Throws {@link IllegalArgumentException} with the expected form. */
  public interface Parser {
    Object parseValue(String text);
  }

  static SystemVariable ofFlag(String name, boolean defaultValue) {
    return new SystemVariable(name, defaultValue ? 1L : 0L, SystemVariable::parseFlag);
  }

  static SystemVariable ofInteger(String name, long defaultValue, long minimum, long maximum) {
    return new SystemVariable(
        name,
        defaultValue,
        text -> {
          checkArgument(
              text.matches("\\d{1,20}")
                  && new BigInteger(text).compareTo(BigInteger.valueOf(minimum)) >= 0,
              "expected an integer of at least %s",
              minimum);
          return new BigInteger(text)
              .min(BigInteger.valueOf(maximum))
              .longValue(); // MySQL also clamps.
        });
  }

  /** Declares a variable that describes fixed behavior. Only its own value can be assigned. */
  static SystemVariable ofConstant(String name, Object value) {
    return new SystemVariable(
        name,
        value,
        text -> {
          checkArgument(
              text.equalsIgnoreCase(value.toString()) || value.equals(findFlag(text)),
              "only '%s' is supported",
              value);
          return value;
        });
  }

  private static Long parseFlag(String text) {
    Long flag = findFlag(text);
    if (flag == null) {
      throw new IllegalArgumentException("expected ON or OFF");
    }
    return flag;
  }

  private static @Nullable Long findFlag(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "1", "on", "true" -> 1L;
      case "0", "off", "false" -> 0L;
      default -> null;
    };
  }
}
