package io.yardmaster.statement.support;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** Writes names and strings so that the parser reads them back unchanged. */
public final class SqlQuoting {
  private SqlQuoting() {}

  public static String quoteIdentifier(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  /** Returns {@code (`a`, `b`)}. */
  public static String quoteIdentifiers(List<String> names) {
    return names.stream().map(SqlQuoting::quoteIdentifier).collect(joining(", ", "(", ")"));
  }

  public static String quoteString(String text) {
    return "'" + escapeControlCharacters(text).replace("'", "''") + "'";
  }

  /** Doris prints properties and partition keys in double quotes. */
  public static String doubleQuoteString(String text) {
    return '"' + escapeControlCharacters(text).replace("\"", "\\\"") + '"';
  }

  private static String escapeControlCharacters(String text) {
    return text.replace("\\", "\\\\")
        .replace("\n", "\\n")
        .replace("\r", "\\r")
        .replace("\0", "\\0");
  }
}
