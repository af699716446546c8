package io.yardmaster.acceptance.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** A file in the format of SQLite's sqllogictest, without the records that exclude MySQL. */
record SqlLogicScript(List<SqlLogicScript.Step> steps) {
  /** A record of the file. */
  sealed interface Step {}

  /** A statement that prepares data. */
  record Statement(String sql) implements Step {}

  /** {@code columnTypes} has the letter I, R or T for each column. */
  record Query(String sql, String columnTypes, String sortMode, List<String> expectedLines)
      implements Step {
    boolean acceptsRows(List<List<Object>> rows) {
      List<String> values = formatValues(rows);
      return expectedLines.equals(values) || expectedLines.equals(List.of(formatHash(values)));
    }

    private List<String> formatValues(List<List<Object>> rows) {
      Stream<String[]> formatted = rows.stream().map(this::formatRow);
      Stream<String> values =
          (sortMode.equals("rowsort") ? formatted.sorted(Arrays::compare) : formatted)
              .flatMap(Arrays::stream);
      return (sortMode.equals("valuesort") ? values.sorted() : values).toList();
    }

    private String[] formatRow(List<Object> row) {
      String[] values = new String[row.size()];
      Arrays.setAll(
          values,
          index -> formatValue(row.get(index), columnTypes.charAt(index % columnTypes.length())));
      return values;
    }

    private static String formatValue(Object value, char type) {
      return switch (value) {
        case null -> "NULL";
        // The corpus declares some columns of words as integers, which SQLite reads as 0.
        case String word when type != 'T' && word.matches("[a-z]+") -> formatValue(0, type);
        case Boolean flag -> formatValue(flag ? 1 : 0, type);
        case Number number when type == 'I' -> String.valueOf(number.longValue());
        case Number number when type == 'R' ->
            new BigDecimal(number.toString()).setScale(3, RoundingMode.HALF_UP).toPlainString();
        default -> value.equals("") ? "(empty)" : value.toString();
      };
    }

    private static String formatHash(List<String> values) {
      try {
        MessageDigest digest = MessageDigest.getInstance("MD5");
        values.forEach(value -> digest.update((value + "\n").getBytes(UTF_8)));
        return values.size() + " values hashing to " + HexFormat.of().formatHex(digest.digest());
      } catch (NoSuchAlgorithmException e) {
        throw new AssertionError(e);
      }
    }
  }

  static SqlLogicScript parse(String text) {
    List<Step> steps = new ArrayList<>();
    for (String paragraph : Splitter.onPattern("\r?\n\r?\n").split(text)) {
      List<String> lines =
          paragraph.lines().filter(line -> !line.isEmpty() && !line.startsWith("#")).toList();
      List<String> body =
          lines.stream()
              .dropWhile(line -> line.startsWith("skipif") || line.startsWith("onlyif"))
              .toList();
      if (body.isEmpty() || lines.stream().anyMatch(SqlLogicScript::excludesMysql)) {
        continue;
      }
      List<String> header = Splitter.on(' ').splitToList(body.getFirst());
      int separator = body.contains("----") ? body.indexOf("----") : body.size();
      String sql = String.join(" ", body.subList(1, separator));
      if (header.getFirst().equals("halt")) {
        break;
      } else if (header.getFirst().equals("query")) {
        steps.add(
            new Query(
                sql, header.get(1), header.get(2), body.stream().skip(separator + 1L).toList()));
      } else if (body.getFirst().startsWith("statement ok")) {
        steps.add(new Statement(sql));
      }
    }
    return new SqlLogicScript(steps);
  }

  private static boolean excludesMysql(String line) {
    return line.startsWith("skipif mysql")
        || (line.startsWith("onlyif") && !line.startsWith("onlyif mysql"));
  }
}
