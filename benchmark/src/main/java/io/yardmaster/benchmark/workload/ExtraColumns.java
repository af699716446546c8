package io.yardmaster.benchmark.workload;

import io.yardmaster.testing.history.Row;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Columns that only widen the rows, and are never read. Every tenth holds about 100 bytes of text,
 * and the others hold integers.
 */
public record ExtraColumns(int count) {
  private static final String TEXT = "handle with care ".repeat(6);

  static String formatName(int index) {
    return "extra_" + index;
  }

  static void appendValue(StringBuilder body, int index, Row row, String quote) {
    long value = row.weightGrams() + index;
    if (isText(index)) {
      body.append(quote).append(TEXT).append(value).append(quote);
    } else {
      body.append(value);
    }
  }

  /** Returns the definitions for CREATE TABLE, each after a comma. */
  String formatDefinitions(String aggregation) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                ", %s %s %s"
                    .formatted(formatName(index), isText(index) ? "STRING" : "INT", aggregation))
        .collect(Collectors.joining());
  }

  private static boolean isText(int index) {
    return index % 10 == 0;
  }
}
