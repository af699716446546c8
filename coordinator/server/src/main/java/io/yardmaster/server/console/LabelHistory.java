package io.yardmaster.server.console;

import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.Futures;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.LabelLineageResolver;
import io.yardmaster.metadata.history.LabelRowState;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.statement.diagnostics.Incidents;
import io.yardmaster.statement.proto.ListIncidentsReply;
import io.yardmaster.statement.proto.ListIncidentsRequest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What happened to a label.
 *
 * @param state that of its transaction; or, if the label is free, RUNNING or FAILED
 * @param rowState whether DDL has removed the rows of a visible load
 */
record LabelHistory(
    String state,
    LabelRowState rowState,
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
    Optional<LabelStatus> labelStatus = metadata.findLabel(database.id(), label);
    TransactionStatus status =
        labelStatus
            .map(
                taken ->
                    LabelLineageResolver.restrictToLabel(
                        metadata.getTransaction(taken.getTxnId()), taken))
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
        status.getState() == TransactionState.VISIBLE
            ? findRowState(metadata, image, status, labelStatus.orElseThrow())
            : LabelRowState.PRESENT,
        status.getTxnId(),
        image.catalog().findTable(status.getTableId()).map(Table::name).orElse("(dropped)"),
        status.getTimeMillis(),
        Companions.removeSegmentWrites(status).getPartitionsCount(),
        status.getAbortReason(),
        attempts.getIncidentsCount() == 0
            ? null
            : FailedLoad.fromIncident(attempts.getIncidents(0)));
  }

  private static LabelRowState findRowState(
      MetadataView metadata, MetadataImage image, TransactionStatus load, LabelStatus label) {
    if (metadata.createRemovedLoadFilter().test(load)) {
      return LabelRowState.REMOVED;
    }
    LabelRowState state =
        image
            .catalog()
            .findTable(load.getTableId())
            .map(table -> metadata.getLabelRowState(load, table))
            .orElse(LabelRowState.OTHER_TABLE);
    return state == LabelRowState.PRESENT && label.getPossiblyRemoved()
        ? LabelRowState.POSSIBLY_REMOVED
        : state;
  }
}
