package io.yardmaster.query.pruning;

/** For which rows of a partition a predicate is TRUE. */
enum Match {
  NONE,
  UNKNOWN,
  ALL;

  Match and(Match other) {
    return compareTo(other) <= 0 ? this : other;
  }

  Match or(Match other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
