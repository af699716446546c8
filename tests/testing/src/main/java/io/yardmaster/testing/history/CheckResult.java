package io.yardmaster.testing.history;

import java.util.List;
import java.util.stream.Stream;

/**
 * The verdict on a history.
 *
 * @param verifiedCount answers that equal the model's answer on an admissible snapshot
 * @param undecidedCount answers that overlapped too many transactions for an exhaustive search, and
 *     that the bounded search did not explain
 */
public record CheckResult(long verifiedCount, long undecidedCount, List<Violation> violations) {
  public static final CheckResult EMPTY = new CheckResult(0, 0, List.of());

  public CheckResult plus(CheckResult other) {
    return new CheckResult(
        verifiedCount + other.verifiedCount,
        undecidedCount + other.undecidedCount,
        Stream.concat(violations.stream(), other.violations.stream()).toList());
  }
}
