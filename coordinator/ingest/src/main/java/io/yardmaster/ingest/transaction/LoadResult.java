package io.yardmaster.ingest.transaction;

import io.yardmaster.metadata.proto.TransactionState;

/**
 * The outcome of a load that did not fail.
 *
 * @param state {@code VISIBLE}, {@code COMMITTED} after a publish timeout, or {@code PRECOMMITTED}
 * @param duplicate whether the label was taken, so that this load changed nothing and the other
 *     components describe the earlier one
 * @param notice for a duplicate whose rows DDL has removed, how to load them again; otherwise empty
 */
public record LoadResult(
    long txnId, TransactionState state, boolean duplicate, String notice, PhaseTimes times) {

  public LoadResult(long txnId, TransactionState state, boolean duplicate) {
    this(txnId, state, duplicate, "", PhaseTimes.NONE);
  }

  public LoadResult withTimes(PhaseTimes newTimes) {
    return new LoadResult(txnId, state, duplicate, notice, newTimes);
  }

  /** See {@link PhaseTimes#plusRemainder}. */
  public LoadResult withRemainder(LoadPhase phase, long totalNanos) {
    return withTimes(times.plusRemainder(phase, totalNanos));
  }

  /** Describes a duplicate in Doris's words, from which connectors take the txn_id. */
  public String describeDuplicate(String label) {
    return "Label [%s] has already been used, relate to txn [%d], status [%s]. %s"
        .formatted(label, txnId, state, notice)
        .strip();
  }
}
