package io.yardmaster.ingest.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.InputFormat;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses headers that a client has encoded in another character set than UTF-8. */
final class HeaderEncoding {
  /** A constant of SQL, whose content is group 2. An unclosed one matches too, in linear time. */
  private static final Pattern LITERAL = Pattern.compile("(['\"])((?:\\\\.|(?!\\1)[^\\\\])*+)\\1?");

  /** The HTTP libraries of Java send ? for a character that ISO 8859-1 lacks. */
  private static final Pattern JAVA_USER_AGENT = Pattern.compile("Java|Apache-HttpClient");

  private HeaderEncoding() {}

  /**
   * Throws for a constant whose question marks probably replace other characters: two in a row, or
   * from a Java client also one alone.
   */
  static void checkLiterals(HeaderReader headers) {
    for (String name : List.of("columns", "where", "delete")) {
      String sql = headers.findText(name).orElse("");
      Matcher literals = LITERAL.matcher(sql.indexOf('?') < 0 ? "" : sql);
      while (literals.find()) {
        String content = literals.group(2);
        if (content.contains("??")
            || (content.equals("?")
                && JAVA_USER_AGENT.matcher(headers.findText("user-agent").orElse("")).find())) {
          throw createError(
              "The header %s has the constant %s, whose question marks may replace characters that the client could not encode (write \\? for an intended one)"
                  .formatted(name, literals.group()));
        }
      }
    }
  }

  /** Throws if the value had bytes that are not UTF-8, which were decoded to U+FFFD. */
  static void checkValue(String header, String value) {
    if (value.indexOf('\uFFFD') >= 0) {
      throw createError("The header %s:%s has invalid bytes".formatted(header, value));
    }
  }

  /** Throws for a column's name with a ? for each character that the client could not encode. */
  static void checkColumnNames(Table table, StreamLoadOptions options) {
    List<ColumnItem> items = options.mapping().columns();
    items.forEach(item -> checkName("columns", item.name(), table));
    if (options.format() instanceof InputFormat.Json json) {
      json.paths().stream()
          .flatMap(path -> path.getMemberNames().stream())
          .forEach(name -> checkKey(name, table));
    }
  }

  private static void checkKey(String key, Table table) {
    checkName("jsonpaths", key, table);
    if (key.contains("??") && table.findColumn(key).isEmpty()) {
      throw createError("The header jsonpaths has question marks in the key " + key);
    }
  }

  private static void checkName(String header, String name, Table table) {
    if (name.indexOf('?') < 0 || table.findColumn(name).isPresent()) {
      return;
    }
    for (ColumnDefinition column : table.definition().getColumnsList()) {
      if (Stream.of(ISO_8859_1, US_ASCII)
          .map(charset -> new String(column.getName().getBytes(charset), charset))
          .anyMatch(name::equalsIgnoreCase)) {
        throw createError(
            "The header %s has %s instead of %s".formatted(header, name, column.getName()));
      }
    }
  }

  private static YardmasterException createError(String cause) {
    return new YardmasterException(
        ErrorCode.INVALID_ARGUMENT, cause + "; make the client send headers in UTF-8");
  }
}
