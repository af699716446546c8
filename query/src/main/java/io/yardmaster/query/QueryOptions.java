package io.yardmaster.query;

import java.time.Duration;

/**
 * What a session decides about one query.
 *
 * @param user large queries that wait for admission take turns by user
 * @param timeout covers admission, execution and the time that the reader takes
 * @param resultCacheEnabled false makes the query scan everything itself
 */
public record QueryOptions(String user, Duration timeout, boolean resultCacheEnabled) {}
