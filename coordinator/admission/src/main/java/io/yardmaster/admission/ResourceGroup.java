package io.yardmaster.admission;

/** The kinds of work that queue separately, so that none waits behind another kind. */
public enum ResourceGroup {
  /** Cached queries at their start on their owner. {@link OwnedQueryLimiter} adapts the permits. */
  OWNED_QUERIES,
  /** Queries that compute for long on the coordinator, and have no permit for their scans. */
  CPU_INTENSIVE_QUERIES,
  /** Queries that are not large, but would delay loads and small queries if many ran at once. */
  MEDIUM_QUERIES,
  /** Queries that scan many tablets or rows. */
  LARGE_QUERIES,
  /** Queries that are certain to return many rows. */
  EXPORTS,
  /** Scans that build maintained results. Its permits are the fragments that run at once. */
  CACHE_BUILDS,
  /**
   * The running fragments of large scans. {@link ScanConcurrencyLimiter} adapts the number of
   * permits.
   */
  PACED_FRAGMENTS,
  /** Queries that need much of {@link MemoryShare#QUERIES}, and so run one at a time. */
  MEMORY_INTENSIVE_QUERIES,
  /** Queries with costly expressions. Its permits are the bytes that they may need on one node. */
  EXPRESSION_MEMORY,
  /**
   * Function calls that may take long and cannot yield; see {@link RequestControl#callIsolated}.
   */
  ISOLATED_CALLS,
  /** Its permits are bytes of {@link MemoryShare#STATEMENT_TEXT}. */
  STATEMENT_TEXT,
  /** Its permits are bytes of {@link MemoryShare#PARSE_TREES}. */
  PARSE_TREES,
  /** Its permits are bytes of {@link MemoryShare#RETAINED_PARSE_TREES}. */
  RETAINED_PARSE_TREES
}
