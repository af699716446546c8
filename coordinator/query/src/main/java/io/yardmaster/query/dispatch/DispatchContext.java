package io.yardmaster.query.dispatch;

import io.yardmaster.metadata.MetadataImage;

/**
 * What all stages of one query share.
 *
 * @param deadlineNanos on the dispatcher's clock
 * @param memoryLimitBytes for each fragment; 0 leaves the limit to the node
 * @param hedgingAllowed false if the fragments are too costly to run on two replicas at once
 */
public record DispatchContext(
    MetadataImage image,
    long deadlineNanos,
    long memoryLimitBytes,
    boolean hedgingAllowed,
    ReplicaFailures failures) {}
