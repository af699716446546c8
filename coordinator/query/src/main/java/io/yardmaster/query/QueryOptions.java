package io.yardmaster.query;

import java.time.Duration;

/**
 * What a session decides about one query.
 *
 * @param user admission and the memory of unread results are shared fairly between users
 * @param timeout covers admission, execution and the time that the reader takes
 * @param resultCacheEnabled false makes the query scan everything itself
 */
public record QueryOptions(String user, Duration timeout, boolean resultCacheEnabled) {}
