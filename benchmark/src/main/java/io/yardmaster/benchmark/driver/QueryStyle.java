package io.yardmaster.benchmark.driver;

/** How a query is sent. Its answer is the same in every style. */
public enum QueryStyle {
  /** As text with literals, on a pooled connection. */
  TEXT,
  /** With an alias and a predicate that no other query has, so that it hits no cache. */
  UNIQUE_TEXT,
  /** As a server-side prepared statement, which Connector/J caches in each connection. */
  PREPARED,
  /** As text, on a connection that is opened for this query and closed after it. */
  CONNECTION_PER_QUERY
}
