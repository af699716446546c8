package io.yardmaster.query.dispatch;

import io.yardmaster.metadata.MetadataImage;

/**
 * What all stages of one query share.
 *
 * @param deadlineNanos on the dispatcher's clock
 */
public record DispatchContext(MetadataImage image, long deadlineNanos, ReplicaFailures failures) {}
