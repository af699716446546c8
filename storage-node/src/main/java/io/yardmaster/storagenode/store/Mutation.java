package io.yardmaster.storagenode.store;

import static java.util.Objects.requireNonNull;

import io.yardmaster.storagenode.log.Checksums;
import io.yardmaster.storagenode.log.LogAddress;
import io.yardmaster.storagenode.log.SegmentLog;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.rowset.RowsetPart;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Exclusive access to the latest state. All its changes become one log record, so a crash keeps all
 * of them or none (O4). It is valid only inside the callback that received it.
 */
public final class Mutation {
  private final LatestState state;
  private final DurableState durableState;
  private final SegmentLog log;
  private final long startSequence;
  private final List<Change> changes = new ArrayList<>();
  private final List<Runnable> commitActions = new ArrayList<>();

  Mutation(LatestState state, DurableState durableState, SegmentLog log, long startSequence) {
    this.state = state;
    this.durableState = durableState;
    this.log = log;
    this.startSequence = startSequence;
  }

  public LatestState getState() {
    return state;
  }

  /** Changes the latest state now, and the durable state after the commit. */
  public void applyChange(Change change) {
    Consumer<DurableState> effect = state.applyChange(change);
    changes.add(change);
    commitActions.add(() -> effect.accept(durableState));
  }

  /**
   * Substitutes adjacent {@code rowsets} for the live ones in their range, which become stale. The
   * range must be {@linkplain LiveRowsets#isAligned aligned}.
   */
  public void replaceRowsets(long tabletId, List<Rowset> rowsets) {
    LiveRowsets live = requireNonNull(state.findReplica(tabletId)).getLiveRowsets();
    List<Rowset> replaced =
        live.getRowsetsEndingIn(rowsets.getFirst().startVersion(), rowsets.getLast().endVersion());
    if (!replaced.isEmpty()) {
      // This comes first, so that no scan finds the rowsets neither live nor stale.
      applyChange(new Change.AddStaleRowsets(tabletId, writeStaleRowsets(replaced)));
    }
    applyChange(new Change.ReplaceRowsets(tabletId, rowsets));
  }

  /** Returns the block's address. Its space is reclaimed unless the state comes to refer to it. */
  public long appendBlock(byte[] bytes) {
    return log.appendBlock(bytes);
  }

  long getChangeSequence() {
    return startSequence + changes.size();
  }

  List<Change> getChanges() {
    return changes;
  }

  /** Must be called once the changes are synced, and in the order of the log. */
  void updateDurableState() {
    commitActions.forEach(Runnable::run);
    durableState.advanceTo(getChangeSequence());
  }

  private StaleRowsets writeStaleRowsets(List<Rowset> rowsets) {
    byte[] list = Checksums.appendChecksum(StateEncoder.encodeRowsets(rowsets));
    long listAddress = appendBlock(list);
    Set<Integer> segmentIds = new HashSet<>();
    segmentIds.add(LogAddress.getSegmentId(listAddress));
    RowsetPart.forEachBlock(
        Rowset.concatenateParts(rowsets),
        block -> segmentIds.add(LogAddress.getSegmentId(block.getAddress())));
    return new StaleRowsets(
        rowsets.getFirst().startVersion(),
        rowsets.getLast().endVersion(),
        System.currentTimeMillis(),
        listAddress,
        list.length,
        segmentIds.stream().mapToInt(Integer::intValue).toArray());
  }
}
