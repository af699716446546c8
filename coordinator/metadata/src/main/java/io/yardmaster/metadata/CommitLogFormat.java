package io.yardmaster.metadata;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ColumnVector;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.TypeKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The rows of the {@link CommitLogs}, which are part of the stored format. */
public final class CommitLogFormat {
  private static final List<ColumnDefinition> COLUMN_DEFINITIONS =
      List.of(
          PrecommitRedoLogFormat.defineColumn(0, "precommit_txn_id", TypeKind.BIGINT),
          PrecommitRedoLogFormat.defineColumn(1, "shared_txn_id", TypeKind.BIGINT));

  public static final List<Column> COLUMNS =
      Lists.transform(COLUMN_DEFINITIONS, ColumnDefinition::getColumn);

  /** The transaction {@code sharedTxnId} has the rows of {@code precommitTxnId}. */
  public record Entry(long precommitTxnId, long sharedTxnId) {}

  private CommitLogFormat() {}

  /** Returns the internal table of the commit logs of {@code base}. It has the same id. */
  public static Table createTable(Table base) {
    TableDefinition.Builder definition =
        TableDefinition.newBuilder()
            .setKeyModel(KeyModel.DUPLICATE)
            .setKeyColumnCount(1)
            .addAllColumns(COLUMN_DEFINITIONS)
            .setReplicationFactor(base.definition().getReplicationFactor());
    return new Table(
        base.id(),
        base.databaseId(),
        base.name() + " (commit log)",
        definition.build(),
        PartitionIndex.EMPTY);
  }

  public static ColumnBatch encodeEntries(List<Long> precommitTxnIds, long sharedTxnId) {
    int byteCount = precommitTxnIds.size() * Long.BYTES;
    ByteBuffer precommitIds = PrecommitRedoLogFormat.allocateBuffer(byteCount);
    ByteBuffer sharedIds = PrecommitRedoLogFormat.allocateBuffer(byteCount);
    for (long precommitTxnId : precommitTxnIds) {
      precommitIds.putLong(precommitTxnId);
      sharedIds.putLong(sharedTxnId);
    }
    return ColumnBatch.newBuilder()
        .setRowCount(precommitTxnIds.size())
        .addColumns(ColumnVector.newBuilder().setValues(ByteString.copyFrom(precommitIds.flip())))
        .addColumns(ColumnVector.newBuilder().setValues(ByteString.copyFrom(sharedIds.flip())))
        .build();
  }

  public static List<Entry> decodeEntries(ColumnBatch batch) {
    ByteBuffer precommitIds = PrecommitRedoLogFormat.wrapBytes(batch.getColumns(0).getValues());
    ByteBuffer sharedIds = PrecommitRedoLogFormat.wrapBytes(batch.getColumns(1).getValues());
    List<Entry> entries = new ArrayList<>();
    for (int row = 0; row < batch.getRowCount(); row++) {
      entries.add(new Entry(precommitIds.getLong(), sharedIds.getLong()));
    }
    return entries;
  }

  /** Returns a scan of the entries of the pre-commits in {@code [startTxnId, endTxnId)}. */
  public static PlanNode.Scan createScan(long startTxnId, long endTxnId) {
    return PlanNode.Scan.newBuilder()
        .addAllColumns(COLUMNS)
        .setPredicate(
            PrecommitRedoLogFormat.createConjunction(
                new PrecommitRedoLogFormat.Comparison(0, "greater_or_equal", startTxnId),
                new PrecommitRedoLogFormat.Comparison(0, "less", endTxnId)))
        .build();
  }
}
