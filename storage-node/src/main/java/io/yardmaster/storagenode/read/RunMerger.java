package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.storagenode.rowset.Batches;
import io.yardmaster.storagenode.rowset.Keys;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import io.yardmaster.storagenode.rowset.RowRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Combines overlapping runs, a chunk at a time. */
final class RunMerger implements BatchReader {
  /** What the merged rows are for. */
  enum Purpose {
    /** The contents, in any order. */
    SCAN,
    /** The contents in key order, with the deleted rows whose sequence values still count. */
    FOLDING_MERGE,
    /** Every row, stably sorted by key. */
    PLAIN_MERGE
  }

  private final ChunkReader chunks;
  private final Projection projection;
  private final ReplicaSchema schema;
  private final Purpose purpose;

  /** The fold so far of the key at which the last chunk ended. */
  private @Nullable RowRange carriedRow;

  RunMerger(List<RunReader> readers, Projection projection, Purpose purpose) {
    this.projection = projection;
    this.purpose = purpose;
    schema = projection.getSchema();
    chunks = new ChunkReader(readers, schema.keyColumnCount());
  }

  @Override
  public @Nullable Batch readBatch() {
    Chunk chunk = chunks.readChunk(carriedRow);
    if (chunk == null) {
      return null;
    }
    Batch rows =
        purpose == Purpose.PLAIN_MERGE || schema.keyModel() == KeyModel.DUPLICATE
            ? chunk.rows()
            : foldCompleteKeys(chunk);
    return projection.selectOutput(
        purpose == Purpose.SCAN ? rows : Keys.sortByKey(rows, schema.keyColumnCount()));
  }

  @Override
  public long getRetainedBytes() {
    return chunks.getRetainedBytes();
  }

  private Batch foldCompleteKeys(Chunk chunk) {
    KeyGroups groups = KeyGroups.findGroups(chunk.rows(), schema.keyColumnCount());
    Batch folded = chunk.rows();
    if (groups.count() < folded.getRowCount()) {
      folded =
          schema.keyModel() == KeyModel.UNIQUE
              ? UniqueFold.foldChunk(chunk, groups, projection)
              : AggregateFold.foldChunk(chunk, groups, projection);
    }
    int openRow = chunk.openRow() < 0 ? -1 : groups.ids()[chunk.openRow()];
    // A reference to the row would keep every earlier chunk reachable.
    carriedRow = openRow < 0 ? null : RowRange.of(folded.slice(openRow, openRow + 1).compact());
    boolean keepsDeletedRows = purpose == Purpose.FOLDING_MERGE && schema.sequenceColumn() != null;
    return Batches.removeRows(
        folded, openRow, keepsDeletedRows ? -1 : projection.getDeleteMarkerIndex());
  }
}
