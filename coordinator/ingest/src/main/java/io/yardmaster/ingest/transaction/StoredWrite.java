package io.yardmaster.ingest.transaction;

import com.google.protobuf.UnsafeByteOperations;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's write as the nodes get it: its columns' {@link StoredColumns}, followed by the
 * markers of the widened ones. Runs on the event loop.
 */
final class StoredWrite {
  private final long tableId;
  private final List<Column> columns = new ArrayList<>();
  private final List<Byte> markerValues = new ArrayList<>();
  private final List<Integer> unmarkedIds = new ArrayList<>();

  /** {@code schema} may be older than {@code image}, as that of a pre-commit is. */
  StoredWrite(WriteSchema schema, MetadataImage image) {
    tableId = schema.tableId();
    schema.columns().forEach(column -> columns.add(StoredColumns.getLastGeneration(column)));
    Table table = schema.partial() ? image.catalog().tables().get(tableId) : null;
    Map<Integer, Column> widenedByOriginalId = new HashMap<>();
    if (table != null) {
      table.getColumns().stream()
          .filter(StoredColumns::isWidened)
          .forEach(column -> widenedByOriginalId.put(StoredColumns.getOriginalId(column), column));
    }
    for (Column column : schema.columns()) {
      // Without the marker, a partial update would keep that of the stored row (R6).
      Column marker =
          StoredColumns.findMarker(widenedByOriginalId.getOrDefault(column.getColumnId(), column))
              .orElse(null);
      if (marker != null) {
        columns.add(marker);
        markerValues.add((byte) StoredColumns.getLineage(column).getEarlierColumnsCount());
      } else if (schema.partial()) {
        unmarkedIds.add(column.getColumnId());
      }
    }
  }

  List<Column> getColumns() {
    return columns;
  }

  /** Returns {@code chunk} with the values of {@link #getColumns}. Call it for each chunk. */
  Chunk convertChunk(Chunk chunk) {
    if (chunk instanceof Chunk.Deletion deletion) {
      deletion
          .predicate()
          .getConditionsList()
          .forEach(condition -> unmarkedIds.add(condition.getColumn().getColumnId()));
    }
    if (markerValues.isEmpty() || !(chunk instanceof Chunk.Rows rows)) {
      return chunk;
    }
    Map<Long, @Nullable EncodedBatch[]> batches = new TreeMap<>();
    rows.batches().forEach((partitionId, buckets) -> batches.put(partitionId, addMarkers(buckets)));
    return new Chunk.Rows(rows.sourceBatches(), batches, rows.effects(), rows.indexWrites());
  }

  void describeCommit(Commit.Builder commit, MetadataImage image) {
    if (image.supports(Feature.WIDENED_COLUMNS)
        && (!unmarkedIds.isEmpty() || commit.getPrecommitTimeoutMillis() > 0)) {
      commit.addUnmarkedColumnsBuilder().setTableId(tableId).addAllColumnIds(unmarkedIds);
    }
  }

  private @Nullable EncodedBatch[] addMarkers(@Nullable EncodedBatch[] buckets) {
    @Nullable EncodedBatch[] marked = new EncodedBatch[buckets.length];
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      EncodedBatch batch = buckets[bucket];
      if (batch != null) {
        ColumnBatch.Builder builder = ColumnBatch.newBuilder();
        for (byte generation : markerValues) {
          byte[] values = new byte[batch.rowCount()];
          Arrays.fill(values, generation);
          builder.addColumns(
              ColumnVector.newBuilder().setValues(UnsafeByteOperations.unsafeWrap(values)));
        }
        marked[bucket] = batch.appendColumns(builder.build());
      }
    }
    return marked;
  }
}
