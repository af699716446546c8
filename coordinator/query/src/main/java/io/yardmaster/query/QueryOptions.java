package io.yardmaster.query;

import java.time.Duration;

/**
 * What a session decides about one query.
 *
 * @param user admission and the memory of unread results are shared fairly between users
 * @param timeout covers admission, execution and the time that the reader takes
 * @param resultCacheEnabled false makes the query scan everything itself
 * @param memoryLimitBytes {@code exec_mem_limit}, for the coordinator and for each fragment. It can
 *     only lower their own limits, and 0 leaves them unchanged.
 */
public record QueryOptions(
    String user, Duration timeout, boolean resultCacheEnabled, long memoryLimitBytes) {
  public QueryOptions withTimeout(Duration newTimeout) {
    return new QueryOptions(user, newTimeout, resultCacheEnabled, memoryLimitBytes);
  }
}
