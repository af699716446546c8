package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;

/**
 * Why a transaction is aborted instead of committed.
 *
 * @param labels the loads that caused it, if the others could commit without them
 * @param jobId unless 0, the job whose update caused it
 */
public record CommitRefusal(AbortCause cause, String reason, List<String> labels, long jobId) {
  public CommitRefusal(AbortCause cause, String reason) {
    this(cause, reason, List.of(), /* jobId= */ 0);
  }

  /** Adds this refusal to the status of an aborted transaction. */
  public void describeAbort(TransactionStatus.Builder status) {
    status
        .setAbortCause(cause)
        .setAbortReason(reason)
        .clearRefusedLabels()
        .addAllRefusedLabels(labels)
        .setRefusedJobId(jobId);
  }
}
