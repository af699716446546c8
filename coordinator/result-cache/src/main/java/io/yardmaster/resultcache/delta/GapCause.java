package io.yardmaster.resultcache.delta;

/** What a coordinator itself has of a version whose delta no peer has supplied either. */
enum GapCause {
  /** Nothing: the version was evicted, expired without a subscriber, or precedes this process. */
  EVICTED,
  /** Not all written rows: a push was lost, or they were evicted before their commit. */
  MISSING_ROWS,
  /** The rows or the delta without a requested column. */
  MISSING_COLUMNS,
  /** A read of the replaced rows has failed. */
  FAILED_READ,
  /** The written rows, but too many reads would precede theirs, or an earlier one has failed. */
  UNREAD
}
