package io.yardmaster.storagenode.order;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsReply;
import io.yardmaster.protocol.WriteRowsRequest;
import io.yardmaster.storagenode.rowset.Layout;
import io.yardmaster.storagenode.rowset.RowsetPart;
import io.yardmaster.storagenode.rowset.Run;
import io.yardmaster.storagenode.rpc.Call;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.store.Change;
import io.yardmaster.storagenode.store.DiskSpace;
import io.yardmaster.storagenode.store.Mutation;
import io.yardmaster.storagenode.store.OpenRowset;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.StagedRowset;
import io.yardmaster.storagenode.store.Store;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Opens, stages and aborts rowsets (section 6). */
public final class WriteService {
  private final Store store;
  private final DiskSpace diskSpace;
  private final int maxRowsetCount;

  public WriteService(Store store, DiskSpace diskSpace, int maxRowsetCount) {
    this.store = store;
    this.diskSpace = diskSpace;
    this.maxRowsetCount = maxRowsetCount;
  }

  public void writeRows(Call call) {
    WriteRowsRequest request = call.getRequest().getWriteRows();
    Layout layout;
    try {
      RequestException.checkAtLeast("txn_id", request.getTxnId(), 1);
      layout = store.getDefinitions().internLayout(request.getColumnsList(), request.getPartial());
    } catch (EngineException refusal) {
      store.refuseOrder(call, refusal);
      return;
    }
    List<EncodedItem> items = new ArrayList<>(request.getItemsCount());
    for (WriteItem item : request.getItemsList()) {
      items.add(
          new EncodedItem(item, store.getLatestState().findReplica(item.getTabletId()), layout));
    }
    store.executeOrder(
        call,
        (mutation, reply) -> {
          WriteRowsReply.Builder results = WriteRowsReply.newBuilder();
          for (EncodedItem encoded : items) {
            WriteItem item = encoded.getItem();
            results.addResults(
                ItemResults.executeItem(
                    mutation,
                    item.getTabletId(),
                    item.getReplicaId(),
                    () -> writeItem(mutation, request.getTxnId(), encoded)));
          }
          reply.setWriteRows(results);
        });
  }

  public void abortTransactions(Call call) {
    Set<Long> txnIds = new HashSet<>(call.getRequest().getAbortTransactions().getTxnIdsList());
    store.executeOrder(
        call,
        (mutation, _) -> {
          mutation
              .getState()
              .getOpenRowsets()
              .keySet()
              .removeIf(key -> txnIds.contains(key.txnId()));
          for (Replica replica : mutation.getState().getReplicas()) {
            for (StagedRowset staged : replica.getStagedRowsets()) {
              if (txnIds.contains(staged.txnId())) {
                mutation.applyChange(
                    new Change.DiscardStagedRowset(replica.getTabletId(), staged.txnId()));
              }
            }
          }
        });
  }

  private void writeItem(Mutation mutation, long txnId, EncodedItem encoded) {
    WriteItem item = encoded.getItem();
    long tabletId = item.getTabletId();
    Replica replica =
        Replica.checkUsable(
            mutation.getState().findReplica(tabletId), tabletId, item.getReplicaId());
    Map<OpenRowset.Key, OpenRowset> openRowsets = mutation.getState().getOpenRowsets();
    OpenRowset.Key key = new OpenRowset.Key(txnId, tabletId);
    OpenRowset rowset = Objects.requireNonNullElseGet(openRowsets.get(key), OpenRowset::new);
    if (isRepeated(item, rowset, replica.findStagedRowset(txnId))) {
      return;
    }
    if (item.getSequence() == 0 && replica.getRowsetCount() >= maxRowsetCount) {
      throw new RequestException(
          Status.TOO_MANY_VERSIONS,
          "tablet_id=%d has reached max_rowset_count".formatted(tabletId));
    }
    diskSpace.checkRoomFor(0);
    List<RowsetPart> parts = encoded.getParts(replica);
    checkContinuation(rowset, item, parts);

    encoded.appendBlocks(mutation);
    rowset.appendItem(parts, item.getBatch().getRowCount());
    if (item.getLast()) {
      openRowsets.remove(key);
      mutation.applyChange(
          new Change.StageRowset(
              tabletId, new StagedRowset(txnId, rowset.getSequenceCount(), rowset.getParts())));
    } else {
      openRowsets.put(key, rowset);
    }
  }

  /** Returns false if {@code item} has the next sequence, and throws if it is neither (W1, W2). */
  private static boolean isRepeated(
      WriteItem item, OpenRowset open, @Nullable StagedRowset staged) {
    int sequence = item.getSequence();
    RequestException.checkAtLeast("sequence", sequence, 0);
    if (staged != null) {
      if (sequence >= staged.sequenceCount()) {
        throw EngineException.invalidArgument(
            "sequence=%d follows the last item of a staged rowset".formatted(sequence));
      }
      return true;
    }
    int expectedSequence = open.getSequenceCount();
    if (sequence > expectedSequence) {
      throw new RequestException(
          Status.SEQUENCE_GAP, "sequence=%d, expected %d".formatted(sequence, expectedSequence));
    }
    if (sequence < expectedSequence && item.getLast()) {
      throw EngineException.invalidArgument(
          "sequence=%d was already received without last".formatted(sequence));
    }
    return sequence < expectedSequence;
  }

  private static void checkContinuation(OpenRowset rowset, WriteItem item, List<RowsetPart> parts) {
    if (!parts.isEmpty()
        && !rowset.getParts().isEmpty()
        && parts.getFirst() instanceof Run run
        && rowset.getParts().getFirst() instanceof Run firstRun
        && !run.layout().encoding().equals(firstRun.layout().encoding())) {
      throw EngineException.invalidArgument(
          "columns or partial of sequence=%d differ from those of the rowset's earlier batches"
              .formatted(item.getSequence()));
    }
    long rowCount = rowset.getRowCount() + item.getBatch().getRowCount();
    if (item.getLast() && item.getTotalRowCount() != rowCount) {
      throw new RequestException(
          Status.ROW_COUNT_MISMATCH,
          "total_row_count=%d, but the rowset has %d rows"
              .formatted(item.getTotalRowCount(), rowCount));
    }
  }
}
