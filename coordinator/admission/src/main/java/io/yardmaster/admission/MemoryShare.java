package io.yardmaster.admission;

/** The branches of a coordinator's memory tree. {@link MemoryTree} has their sizes. */
public enum MemoryShare {
  /** The input and rows of loads in progress. */
  LOADS,
  /** The chunks that streaming loads have in flight, beyond one each. */
  WRITE_WINDOWS,
  /** The rows of committed loads that only slow replicas still need. */
  LAGGING_WRITES,
  /** The large headers of HTTP connections. */
  HTTP_HEADERS,
  /** The operators and fetched pages of running queries. */
  QUERIES,
  /** The part of {@link #QUERIES} that stays reserved for as long as clients take to read. */
  UNREAD_RESULTS,
  /** Cached plans. */
  PLAN_CACHE,
  /** Cached results. */
  RESULT_CACHE,
  /** The hash tables in which cached results are built and compacted. */
  CACHE_MERGES,

  /** The changed rows that advance cached results to later versions. */
  DELTAS,
  /** The current rows of upserted keys, which are outside the heap and in addition to it. */
  KEY_INDEX,
  /** The packets and tokens of long statements. */
  STATEMENT_TEXT,
  /** Syntax trees, and plans under construction. */
  PARSE_TREES,
  /**
   * The part of {@link #PARSE_TREES} that statements other than queries keep while they run,
   * including the node replies of a listing.
   */
  RETAINED_PARSE_TREES,
  /** The text and long parameters of prepared statements, and user variables. */
  SESSION_STATE
}
