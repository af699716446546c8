package io.yardmaster.master.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.time.DateTimeException;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses the table properties under one prefix. A null default means that one is required. */
record PropertyReader(Map<String, String> properties, String prefix) {
  boolean hasAny() {
    return properties.keySet().stream().anyMatch(name -> name.startsWith(prefix));
  }

  void checkNames(Set<String> supportedNames) {
    for (String name : properties.keySet()) {
      if (name.startsWith(prefix) && !supportedNames.contains(name.substring(prefix.length()))) {
        throw new YardmasterException(
            ErrorCode.NOT_SUPPORTED, "Unknown property '%s'".formatted(name));
      }
    }
  }

  boolean getBoolean(String name, boolean defaultValue) {
    return get(
        name,
        String.valueOf(defaultValue),
        "true or false",
        text -> {
          checkArgument(text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"));
          return Boolean.parseBoolean(text);
        });
  }

  int getInt(String name, @Nullable Integer defaultValue, int minimum, int maximum) {
    return get(
        name,
        defaultValue == null ? null : defaultValue.toString(),
        "an integer from %d to %d".formatted(minimum, maximum),
        text -> {
          int value = Integer.parseInt(text);
          checkArgument(minimum <= value && value <= maximum);
          return value;
        });
  }

  <T> T get(
      String name, @Nullable String defaultText, String expectedForm, Function<String, T> parser) {
    String text =
        properties.containsKey(prefix + name) ? properties.get(prefix + name) : defaultText;
    if (text == null) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Missing property '%s': expected %s".formatted(prefix + name, expectedForm));
    }
    try {
      return parser.apply(text.strip());
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid property '%s' = '%.300s': expected %s"
              .formatted(prefix + name, text, expectedForm),
          e);
    }
  }
}
