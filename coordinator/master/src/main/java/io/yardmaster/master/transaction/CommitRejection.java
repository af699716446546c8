package io.yardmaster.master.transaction;

import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;
import java.util.Optional;

/**
 * Why the master journals an abort instead of a commit. The record has no cause, so the master adds
 * it to the reply, and the writer then acts as if replay had refused the commit.
 */
record CommitRejection(AbortCause cause, String reason, List<LabelStatus> takenLabels) {
  static CommitRejection ofReason(String reason) {
    return new CommitRejection(AbortCause.REQUESTED, reason, List.of());
  }

  static CommitRejection ofConflict(String reason) {
    return new CommitRejection(AbortCause.READ_CONFLICT, reason, List.of());
  }

  /**
   * Refuses the loads that another transaction has committed, as after a forward without a reply.
   * Below {@link Feature#COMMIT_PRECONDITIONS}, replay detects a repeated attempt only until its
   * label is released.
   */
  static Optional<CommitRejection> findRepeatedAttempts(
      Commit commit, TransactionStore transactionStore) {
    Table table = transactionStore.image().catalog().tables().get(commit.getTableId());
    if (table == null) {
      return Optional.empty();
    }
    List<LabelStatus> labels =
        commit.getLabelsList().stream()
            .flatMap(
                label -> transactionStore.findCommittedAttempt(table.databaseId(), label).stream())
            .filter(label -> label.getTxnId() != commit.getTxnId())
            .toList();
    return labels.stream()
        .findFirst()
        .map(
            first ->
                new CommitRejection(
                    AbortCause.LABEL_TAKEN,
                    "txnId=%d has committed the load with label=%s"
                        .formatted(first.getTxnId(), first.getLabel()),
                    labels));
  }

  /**
   * Returns the abort's {@code outcome} with this cause, unless an earlier decision prevailed.
   * Replay records no abort of a txn_id in a closed block, which can never commit either (S5).
   */
  Outcome describeOutcome(Outcome outcome) {
    Outcome.Builder result = outcome.toBuilder();
    TransactionStatus.Builder status = result.getTransactionBuilder();
    if (status.getState() == TransactionState.UNKNOWN) {
      status.setState(TransactionState.ABORTED).setAbortReason(reason);
    } else if (status.getState() != TransactionState.ABORTED || cause == AbortCause.REQUESTED) {
      return outcome;
    }
    status.setAbortCause(cause);
    return result.addAllTakenLabels(takenLabels).build();
  }
}
