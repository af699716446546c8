package io.yardmaster.ingest.precommit;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.JournaledRows;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.ColumnBatch;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;

/** Converts a two-phase load to the rows of a journaled pre-commit, and those back to a load. */
public final class JournaledRowsCodec {
  private JournaledRowsCodec() {}

  /** {@code batchesByPartitionId} is empty if the rows are logged. */
  static ByteString encodeRows(WriteSchema schema, Map<Long, ColumnBatch> batchesByPartitionId) {
    return JournaledRows.newBuilder()
        .addAllColumns(schema.columns())
        .setPartial(schema.partial())
        .putAllBatchesByPartitionId(batchesByPartitionId)
        .build()
        .toByteString();
  }

  /**
   * Returns the load that commits {@code precommit}, without the rows of purged partitions. If the
   * rows are logged, it has only their size; see {@link PrecommitStore#createRowLoader}.
   */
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
        precommit.hasLoggedRows()
            ? new PartitionedRows(new TreeMap<>(), precommit.getLoggedRows().getRowBytes())
            : PartitionedRows.decode(
                schema,
                Maps.filterKeys(rows.getBatchesByPartitionIdMap(), image::hasPartitionOrSuccessor)),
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

  /** The result has no batches if the rows are logged. */
  public static JournaledRows parseRows(UnfinishedTransaction precommit) {
    try {
      return JournaledRows.parseFrom(precommit.getRows());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(
          "Cannot parse the rows of txnId=" + precommit.getStatus().getTxnId(), e);
    }
  }
}
