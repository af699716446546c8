package io.yardmaster.ingest.transaction;

import io.yardmaster.metadata.proto.TransactionState;

/**
 * The outcome of a load that did not fail.
 *
 * @param state {@code VISIBLE}, {@code COMMITTED} after a publish timeout, or {@code PRECOMMITTED}
 * @param duplicate whether the label was taken, so that this load changed nothing and the other
 *     components describe the earlier one
 */
public record LoadResult(long txnId, TransactionState state, boolean duplicate) {}
