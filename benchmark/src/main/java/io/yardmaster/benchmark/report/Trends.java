package io.yardmaster.benchmark.report;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Reduces a long series to a few values that show its trend. */
final class Trends {
  static final int PART_COUNT = 8;

  private Trends() {}

  /** Splits {@code samples} into consecutive parts of equal size, and summarizes each. */
  static <T, R> List<R> summarizeParts(
      List<T> samples, int partCount, Function<List<T>, R> summary) {
    return IntStream.range(0, partCount)
        .mapToObj(
            part ->
                samples.subList(
                    part * samples.size() / partCount, (part + 1) * samples.size() / partCount))
        .map(summary)
        .toList();
  }
}
