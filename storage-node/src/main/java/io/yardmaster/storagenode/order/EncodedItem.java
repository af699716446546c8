package io.yardmaster.storagenode.order;

import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.storagenode.rowset.Batches;
import io.yardmaster.storagenode.rowset.Block;
import io.yardmaster.storagenode.rowset.ColumnList;
import io.yardmaster.storagenode.rowset.Deletion;
import io.yardmaster.storagenode.rowset.Keys;
import io.yardmaster.storagenode.rowset.Layout;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import io.yardmaster.storagenode.rowset.RowRange;
import io.yardmaster.storagenode.rowset.RowsetPart;
import io.yardmaster.storagenode.rowset.RunWriter;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.store.Mutation;
import io.yardmaster.storagenode.store.Replica;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a write item, validated, sorted and encoded. This is most of the work of a write,
 * and is done before the store's lock is taken. A refusal is kept until {@link #getParts}, because
 * a repeated sequence is acknowledged whatever it contains (W1).
 */
final class EncodedItem {
  /** A larger batch becomes several runs, so that it is never decoded as a whole. */
  private static final long MAX_SORT_BYTES = 2 << 20;

  private static final long UNASSIGNED_ADDRESS = -1;

  private record PendingBlock(Block block, byte[] bytes) {}

  private final WriteItem item;
  private final @Nullable Replica replica;
  private final List<RowsetPart> parts = new ArrayList<>();
  private final List<PendingBlock> pendingBlocks = new ArrayList<>();
  private @Nullable EngineException refusal;

  /** {@code replica} is the node's replica of the item's tablet, if there is one. */
  EncodedItem(WriteItem item, @Nullable Replica replica, Layout layout) {
    this.item = item;
    this.replica = replica;
    try {
      if (replica != null && item.hasDeletePredicate()) {
        addDeletion(replica.getSchema());
      } else if (replica != null
          && (item.getBatch().getRowCount() != 0 || item.getBatch().getColumnsCount() != 0)) {
        addRows(replica.getSchema(), layout);
      }
    } catch (EngineException e) {
      refusal = e;
    }
  }

  WriteItem getItem() {
    return item;
  }

  /** Returns the item's parts for {@code currentReplica}, or throws its refusal. */
  List<RowsetPart> getParts(Replica currentReplica) {
    if (replica == null
        || !replica.getSchema().encoding().equals(currentReplica.getSchema().encoding())) {
      throw new RequestException(
          Status.REPLICA_NOT_FOUND,
          "The replica of tablet_id=%d was created after the write arrived"
              .formatted(item.getTabletId()));
    }
    if (refusal != null) {
      throw refusal;
    }
    return parts;
  }

  /** Appends the blocks of an accepted item to the log. */
  void appendBlocks(Mutation mutation) {
    for (PendingBlock pending : pendingBlocks) {
      pending.block().setAddress(mutation.appendBlock(pending.bytes()));
    }
  }

  private void addDeletion(ReplicaSchema schema) {
    if (item.getSequence() != 0 || !item.getLast()) {
      throw EngineException.invalidArgument(
          "A delete_predicate has sequence=%d and last=%b, expected 0 and true"
              .formatted(item.getSequence(), item.getLast()));
    }
    try {
      // The copy does not keep the request's buffer reachable.
      Deletion deletion =
          new Deletion(DeletePredicate.parseFrom(item.getDeletePredicate().toByteString()));
      schema.checkDeletion(deletion);
      parts.add(deletion);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Cannot copy a parsed delete_predicate", e);
    }
  }

  private void addRows(ReplicaSchema schema, Layout layout) {

    List<DataType> types = layout.columns().getTypes();
    Iterator<Batch> chunks = BatchCodec.decodeInChunks(item.getBatch(), types);
    schema.checkLayout(layout);
    while (chunks.hasNext()) {
      Batch rows = readSortBuffer(chunks);
      checkNullability(rows, layout.columns());
      RunWriter writer = new RunWriter(layout, schema.keyColumnCount(), this::addPendingBlock);
      writer.writeBatch(Keys.sortByKey(rows, schema.keyColumnCount()));
      parts.addAll(writer.finishRun());
    }
  }

  private static Batch readSortBuffer(Iterator<Batch> chunks) {
    List<RowRange> buffer = new ArrayList<>();
    for (long byteCount = 0; chunks.hasNext() && byteCount < MAX_SORT_BYTES; ) {
      buffer.add(RowRange.of(chunks.next()));
      byteCount += buffer.getLast().batch().getRetainedBytes();
    }
    return Batches.concatenate(buffer);
  }

  private static void checkNullability(Batch rows, ColumnList columns) {
    for (int index = 0; index < columns.size(); index++) {
      if (!columns.get(index).getNullable() && containsNull(rows.getColumn(index))) {
        throw EngineException.invalidData(
            "column_id=%d is not nullable, but has a NULL"
                .formatted(columns.get(index).getColumnId()));
      }
    }
  }

  private static boolean containsNull(Vector column) {
    return column.mayHaveNulls() && IntStream.range(0, column.size()).anyMatch(column::isNull);
  }

  private Block addPendingBlock(byte[] bytes, int rowCount) {
    Block block = new Block(UNASSIGNED_ADDRESS, bytes.length, rowCount);
    pendingBlocks.add(new PendingBlock(block, bytes));
    return block;
  }
}
