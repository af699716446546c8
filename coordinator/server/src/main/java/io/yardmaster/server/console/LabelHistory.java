package io.yardmaster.server.console;

import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.Futures;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.statement.diagnostics.Incidents;
import io.yardmaster.statement.proto.ListIncidentsReply;
import io.yardmaster.statement.proto.ListIncidentsRequest;
import org.jspecify.annotations.Nullable;

/**
 * What happened to a label.
 *
 * @param state that of its transaction; or, if the label is free, RUNNING or FAILED
 */
record LabelHistory(
    String state,
    long txnId,
    String table,
    long timeMillis,
    int partitionCount,
    String abortReason,
    @Nullable FailedLoad lastFailure) {
  static LabelHistory collect(
      MetadataView metadata, Incidents incidents, Database database, String label) {
    // First, so that a load which ends meanwhile is not missed by both lookups.
    ListIncidentsReply attempts =
        incidents
            .listIncidents(
                ListIncidentsRequest.newBuilder()
                    .setDatabase(database.name())
                    .setId(label)
                    .setMaxCount(1)
                    .build())
            .join();
    MetadataImage image = Futures.await(metadata.awaitReadBarrier());
    TransactionStatus status =
        metadata
            .findLabel(database.id(), label)
            .map(taken -> metadata.getTransaction(taken.getTxnId()))
            .orElse(TransactionStatus.getDefaultInstance());
    boolean isFree =
        status.getState() == TransactionState.UNKNOWN
            || status.getState() == TransactionState.ABORTED;
    String state = status.getState().name();
    if (isFree && attempts.getLoadRunning()) {
      state = "RUNNING";
    } else if (status.getState() == TransactionState.UNKNOWN && attempts.getIncidentsCount() > 0) {
      state = "FAILED";
    }
    return new LabelHistory(
        state,
        status.getTxnId(),
        image.catalog().findTable(status.getTableId()).map(Table::name).orElse("(dropped)"),
        status.getTimeMillis(),
        status.getPartitionsCount(),
        status.getAbortReason(),
        attempts.getIncidentsCount() == 0
            ? null
            : FailedLoad.fromIncident(attempts.getIncidents(0)));
  }
}
