package io.yardmaster.ingest.group;

import com.google.common.primitives.ImmutableLongArray;
import io.yardmaster.ingest.proto.ForwardReply;
import io.yardmaster.ingest.proto.ForwardedLoad;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.PhaseTimes;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.Objects;

/** Converts loads and their results to and from the messages of a forward. */
final class ForwardedLoads {
  private ForwardedLoads() {}

  static ForwardedLoad encodeLoad(BufferedLoad load, TransactionContext context) {
    WriteSchema schema = load.schema();
    return ForwardedLoad.newBuilder()
        .setDatabaseId(schema.databaseId())
        .setTableId(schema.tableId())
        .addAllColumns(schema.columns())
        .setPartial(schema.partial())
        .addAllDistributionColumnIds(schema.distributionColumnIds())
        .putAllBatchesByPartitionId(load.rows().encodeBatches())
        .setLabel(load.label())
        .setNewKeyTime(Objects.toString(load.newKeyTime(), ""))
        .setTimeoutMillis(context.getRemainingTime(load.deadlineNanos()).toMillis())
        .setHasConcurrentArrivals(load.hasConcurrentArrivals())
        .setJournalIndex(context.getImage().journalIndex())
        .build();
  }

  static BufferedLoad decodeLoad(ForwardedLoad load, TransactionContext context) {
    WriteSchema schema =
        new WriteSchema(
            load.getDatabaseId(),
            load.getTableId(),
            load.getColumnsList(),
            load.getPartial(),
            load.getDistributionColumnIdsList());

    return new BufferedLoad(
        schema,
        PartitionedRows.decode(schema, load.getBatchesByPartitionIdMap()),
        load.getLabel(),
        CommitOptions.UNCONDITIONAL,
        context.createDeadline(Duration.ofMillis(load.getTimeoutMillis())),
        load.getNewKeyTime().isEmpty() ? null : LocalDateTime.parse(load.getNewKeyTime()),
        load.getHasConcurrentArrivals());
  }

  static ForwardReply encodeResult(LoadResult result) {

    return ForwardReply.newBuilder()
        .setTxnId(result.txnId())
        .setState(result.state())
        .setDuplicate(result.duplicate())
        .addAllPhaseNanos(result.times().nanos().asList())
        .build();
  }

  static LoadResult decodeResult(ForwardReply reply) {
    return new LoadResult(reply.getTxnId(), reply.getState(), reply.getDuplicate())
        .withTimes(new PhaseTimes(ImmutableLongArray.copyOf(reply.getPhaseNanosList())));
  }
}
