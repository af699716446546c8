package io.yardmaster.testing.history;

/**
 * An answered query. Times are readings of the one clock that the whole history uses.
 *
 * @param audit whether the query was sent after the traffic had ended, so that a load that it lacks
 *     is lost rather than late
 */
public record QueryRecord(
    Query query,
    String coordinator,
    long startNanos,
    long endNanos,
    Answer answer,
    boolean audit) {}
