package io.yardmaster.ingest.transaction;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.JournaledRows;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.io.UncheckedIOException;

/** Converts a two-phase load to the rows of a journaled pre-commit, and those back to a load. */
public final class JournaledRowsCodec {
  private JournaledRowsCodec() {}

  static ByteString encodeRows(BufferedLoad load) {
    return JournaledRows.newBuilder()
        .addAllColumns(load.schema().columns())
        .setPartial(load.schema().partial())
        .putAllBatchesByPartitionId(load.rows().encodeBatches())
        .build()
        .toByteString();
  }

  /** Returns the load that commits {@code precommit}, without the rows of purged partitions. */
  public static BufferedLoad decodeSecondPhase(
      UnfinishedTransaction precommit, MetadataImage image, long attemptId, long deadlineNanos) {
    TransactionStatus status = precommit.getStatus();
    Table table = image.catalog().getTable(status.getTableId());
    JournaledRows rows = parseRows(precommit);
    WriteSchema schema =
        new WriteSchema(
            table.databaseId(),
            table.id(),
            rows.getColumnsList(),
            rows.getPartial(),
            table.definition().getDistribution().getColumnIdsList());
    return new BufferedLoad(
        schema,
        PartitionedRows.decode(
            schema,
            Maps.filterKeys(rows.getBatchesByPartitionIdMap(), image.partitions()::containsKey)),
        LoadLabel.newBuilder()
            .setLabel(status.getFirstLabel())
            .setAttemptId(attemptId)
            .setPrecommitTxnId(status.getTxnId())
            .build(),
        CommitOptions.UNCONDITIONAL,
        deadlineNanos,
        /* newKeyTime= */ null,
        /* hasConcurrentArrivals= */ false);
  }

  private static JournaledRows parseRows(UnfinishedTransaction precommit) {
    try {
      return JournaledRows.parseFrom(precommit.getRows());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(
          "Cannot parse the rows of txnId=" + precommit.getStatus().getTxnId(), e);
    }
  }
}
