package io.yardmaster.storagenode.compaction;

import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.storagenode.log.DamagedDataException;
import io.yardmaster.storagenode.log.SegmentSet;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.rowset.RowsetPart;
import io.yardmaster.storagenode.store.Change;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.ReplicaIds;
import io.yardmaster.storagenode.store.Store;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The replacement of adjacent live rowsets with one. With a single input it only rewrites that
 * rowset into fewer runs, which the protocol cannot observe.
 *
 * @param dueNanos the earliest time at which it may end (P6)
 */
record Merge(ReplicaIds ids, List<Rowset> inputs, long dueNanos) {
  /**
   * Returns false if a drop, a clone or damage made the merge obsolete. The inputs must be durable;
   * the result becomes durable with the next commit.
   */
  boolean execute(Store store, ExpressionCompiler compiler) {
    try (SegmentSet.Lease _ = store.getSegments().acquireLease();
        Store.BlockWriter writer = store.openBlockWriter()) {
      Replica replica = findUnchangedReplica(store);
      if (replica == null) {
        return false;
      }
      PartMerger merger = new PartMerger(store, compiler, replica.getSchema(), writer);
      List<RowsetPart> parts = Rowset.concatenateParts(inputs);
      return installParts(
          store,
          getStartVersion() == 1 ? merger.foldParts(parts) : merger.mergeAdjacentRuns(parts));
    } catch (DamagedDataException damage) {
      store.markCorrupt(ids, damage);
      return false;
    }
  }

  private boolean installParts(Store store, List<RowsetPart> parts) {
    boolean isRewrite = inputs.size() == 1;
    List<Rowset> output =
        List.of(
            new Rowset(
                getStartVersion(),
                inputs.getLast().endVersion(),
                isRewrite ? inputs.getFirst().txnId() : 0,
                parts));
    AtomicBoolean installed = new AtomicBoolean();
    store.update(
        mutation -> {
          installed.set(findUnchangedReplica(store) != null);
          if (installed.get() && isRewrite) {
            mutation.applyChange(new Change.ReplaceRowsets(ids.tabletId(), output));
          } else if (installed.get()) {
            mutation.replaceRowsets(ids.tabletId(), output);
          }
        });
    return installed.get();
  }

  private @Nullable Replica findUnchangedReplica(Store store) {
    Replica replica = store.getLatestState().findReplica(ids.tabletId());
    boolean isUnchanged =
        replica != null
            && replica.getIds().equals(ids)
            && !replica.isCorrupt()
            && replica
                .getLiveRowsets()
                .getRowsetsEndingIn(getStartVersion(), inputs.getLast().endVersion())
                .equals(inputs);
    return isUnchanged ? replica : null;
  }

  private long getStartVersion() {
    return inputs.getFirst().startVersion();
  }
}
