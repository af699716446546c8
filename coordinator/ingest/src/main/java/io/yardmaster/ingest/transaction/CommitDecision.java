package io.yardmaster.ingest.transaction;

import com.google.common.collect.Maps;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the journal's decision on a transaction means for each load in it (S4, S7). */
public final class CommitDecision {
  private final TransactionContext context;
  private final TransactionStatus status;
  private final Map<String, LabelStatus> takenLabels;
  private final @Nullable CompletableFuture<LoadResult> sharedResult;

  /** {@code sharedResult} is null if the transaction was aborted. */
  public CommitDecision(
      TransactionContext context,
      Outcome outcome,
      @Nullable CompletableFuture<LoadResult> sharedResult) {
    this.context = context;
    status = outcome.getTransaction();
    takenLabels = Maps.uniqueIndex(outcome.getTakenLabelsList(), LabelStatus::getLabel);
    this.sharedResult = sharedResult;
  }

  /** Returns the result of all loads, unless the transaction was aborted. */
  public Optional<CompletableFuture<LoadResult>> findSharedResult() {
    return Optional.ofNullable(sharedResult);
  }

  /**
   * Returns the load's result, unless the transaction was aborted for no cause that names this
   * load.
   */
  public Optional<CompletableFuture<LoadResult>> findResult(LoadLabel label) {
    if (sharedResult != null) {
      return Optional.of(sharedResult);
    }
    if (status.getRefusedLabelsList().contains(label.getLabel())) {
      return Optional.of(CompletableFuture.failedFuture(createFailure()));
    }
    return Optional.ofNullable(takenLabels.get(label.getLabel()))
        .map(taken -> context.awaitLabelResult(taken, label));
  }

  /** Returns whether the rows of an aborted transaction can succeed under a new txn_id. */
  public boolean isRetryable() {
    return switch (status.getAbortCause()) {
      case LABEL_TAKEN, NO_REPLICA_MAJORITY, ID_BLOCK_CLOSED, JOURNALED_ROWS_LIMIT -> true;
      case NOT_ABORTED,
          REQUESTED,
          TARGET_DROPPED,
          READ_CONFLICT,
          TABLE_NAME_CHANGED,
          PREDECESSOR_NOT_COMMITTED,
          JOB_CHANGED,
          UNRECOGNIZED ->
          false;
    };
  }

  /** Describes why the transaction was aborted. */
  public YardmasterException createFailure() {
    return new YardmasterException(
        status.getAbortCause() == AbortCause.READ_CONFLICT
            ? ErrorCode.CONFLICT
            : ErrorCode.TRANSACTION_ABORTED,
        "txnId=%d was aborted: %s".formatted(status.getTxnId(), status.getAbortReason()));
  }
}
