package io.yardmaster.storagenode.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.yardmaster.storagenode.rowset.Definition;
import io.yardmaster.storagenode.rowset.Deletion;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.rowset.RowsetPart;
import io.yardmaster.storagenode.rowset.Run;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Encodes changes and rowsets as varints. A schema or layout is written in full on its first use
 * and as a number afterwards, so one {@link StateDecoder} must read all that an encoder has
 * produced, in order. Not thread-safe.
 */
public final class StateEncoder {
  private static final int BUFFER_BYTES = 256;

  private interface ElementWriter<T> {
    void write(T element) throws IOException;
  }

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
  private final IdentityHashMap<Definition, Integer> definitionNumbers = new IdentityHashMap<>();

  /** Returns a self-contained encoding for {@link StateDecoder#decodeRowsets}. */
  public static byte[] encodeRowsets(List<Rowset> rowsets) {
    StateEncoder encoder = new StateEncoder();
    return encoder.encodeList(rowsets, encoder::writeRowset);
  }

  byte[] encodeChanges(List<Change> changes) {
    return encodeList(changes, this::writeChange);
  }

  private <T> byte[] encodeList(List<T> elements, ElementWriter<T> writer) {
    try {
      bytes.reset();
      writeList(elements, writer);
      output.flush();
      return bytes.toByteArray();
    } catch (IOException e) {
      throw new AssertionError("Writing to memory cannot fail", e);
    }
  }

  private void writeChange(Change change) throws IOException {
    switch (change) {
      case Change.SetStoreId(ByteString storeId) -> {
        writeNumbers(ChangeTags.SET_STORE_ID);
        output.writeBytesNoTag(storeId);
      }
      case Change.SetIdentity(NodeIdentity identity) -> {
        writeNumbers(
            ChangeTags.SET_IDENTITY, identity.clusterId(), identity.nodeId(), identity.epoch());
        output.writeStringNoTag(identity.masterAddress());
      }
      case Change.AddReplica(Replica replica) -> {
        writeNumbers(ChangeTags.ADD_REPLICA);
        writeReplica(replica);
      }
      case Change.DropReplica(long tabletId) -> writeNumbers(ChangeTags.DROP_REPLICA, tabletId);
      case Change.StageRowset(long tabletId, StagedRowset rowset) -> {
        writeNumbers(ChangeTags.STAGE_ROWSET, tabletId);
        writeStagedRowset(rowset);
      }
      case Change.DiscardStagedRowset(long tabletId, long txnId) ->
          writeNumbers(ChangeTags.DISCARD_STAGED_ROWSET, tabletId, txnId);
      case Change.PublishRowset(long tabletId, long txnId, long version) ->
          writeNumbers(ChangeTags.PUBLISH_ROWSET, tabletId, txnId, version);
      case Change.ReplaceRowsets(long tabletId, List<Rowset> rowsets) -> {
        writeNumbers(ChangeTags.REPLACE_ROWSETS, tabletId);
        writeList(rowsets, this::writeRowset);
      }
      case Change.AddStaleRowsets(long tabletId, StaleRowsets rowsets) -> {
        writeNumbers(ChangeTags.ADD_STALE_ROWSETS, tabletId);
        writeStaleRowsets(rowsets);
      }
      case Change.ExpireStaleRowsets(long tabletId, int count) ->
          writeNumbers(ChangeTags.EXPIRE_STALE_ROWSETS, tabletId, count);
      case Change.MarkCorrupt(long tabletId) -> writeNumbers(ChangeTags.MARK_CORRUPT, tabletId);
    }
  }

  private void writeReplica(Replica replica) throws IOException {
    ReplicaIds ids = replica.getIds();
    writeNumbers(ids.tableId(), ids.partitionId(), ids.tabletId(), ids.replicaId());
    writeDefinition(replica.getSchema());
    writeList(replica.getLiveRowsets().asList(), this::writeRowset);
    writeList(replica.getStagedRowsets(), this::writeStagedRowset);
    writeList(replica.getStaleRowsets(), this::writeStaleRowsets);
    output.writeBoolNoTag(replica.isCorrupt());
  }

  private void writeRowset(Rowset rowset) throws IOException {
    writeNumbers(rowset.startVersion(), rowset.endVersion(), rowset.txnId());
    writeList(rowset.parts(), this::writePart);
  }

  private void writeStagedRowset(StagedRowset rowset) throws IOException {
    writeNumbers(rowset.txnId(), rowset.sequenceCount());
    writeList(rowset.parts(), this::writePart);
  }

  private void writeStaleRowsets(StaleRowsets stale) throws IOException {
    writeNumbers(
        stale.startVersion(),
        stale.endVersion(),
        stale.replacedAtMillis(),
        stale.listAddress(),
        stale.listLength(),
        stale.segmentIds().length);
    for (int segmentId : stale.segmentIds()) {
      writeNumbers(segmentId);
    }
  }

  private void writePart(RowsetPart part) throws IOException {
    output.writeBoolNoTag(part instanceof Deletion);
    switch (part) {
      case Deletion deletion -> output.writeMessageNoTag(deletion.predicate());
      case Run run -> {
        writeDefinition(run.layout());
        writeList(
            run.blocks(),
            block -> writeNumbers(block.getAddress(), block.getLength(), block.getRowCount()));
        output.writeBoolNoTag(run.hasDistinctKeys());
      }
    }
  }

  private void writeDefinition(Definition definition) throws IOException {
    int nextNumber = definitionNumbers.size();
    Integer number = definitionNumbers.putIfAbsent(definition, nextNumber);
    writeNumbers(number == null ? nextNumber : number);
    output.writeBoolNoTag(number == null);
    if (number == null) {
      output.writeBytesNoTag(definition.encoding());
    }
  }

  private <T> void writeList(List<T> elements, ElementWriter<T> writer) throws IOException {
    writeNumbers(elements.size());
    for (T element : elements) {
      writer.write(element);
    }
  }

  private void writeNumbers(long... numbers) throws IOException {
    for (long number : numbers) {
      output.writeInt64NoTag(number);
    }
  }
}
