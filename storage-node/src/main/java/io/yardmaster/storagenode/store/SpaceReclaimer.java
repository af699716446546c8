package io.yardmaster.storagenode.store;

import io.yardmaster.storagenode.log.DamagedDataException;
import io.yardmaster.storagenode.log.LogAddress;
import io.yardmaster.storagenode.log.SegmentLog;
import io.yardmaster.storagenode.rowset.Block;
import io.yardmaster.storagenode.rowset.RowsetPart;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Expires stale and open rowsets, copies the live blocks out of segments that are mostly garbage,
 * and deletes the segments that a new checkpoint no longer refers to. One thread runs it.
 *
 * <p>Moving a block needs no log record: until the next checkpoint, both copies exist.
 */
public final class SpaceReclaimer {
  /** A checkpoint is due when replay would read this much. */
  private static final long MAX_REPLAY_BYTES = 32 << 20;

  /** A checkpoint must free, or spare replay, this multiple of its own size. */
  private static final long CHECKPOINT_COST_FACTOR = 2;

  /** What the state refers to in one segment. */
  private static final class SegmentUsage {
    final long sizeBytes;
    final List<Block> liveBlocks = new ArrayList<>();
    long liveBytes;
    boolean hasStaleRowsets;

    SegmentUsage(long sizeBytes) {
      this.sizeBytes = sizeBytes;
    }

    boolean isUnused() {
      return liveBlocks.isEmpty() && !hasStaleRowsets;
    }
  }

  private final Store store;
  private final Duration staleRowsetRetention;
  private final Duration openRowsetTimeout;
  private final Map<Integer, Long> firstSeenNanos = new HashMap<>();

  public SpaceReclaimer(Store store, Duration staleRowsetRetention, Duration openRowsetTimeout) {
    this.store = store;
    this.staleRowsetRetention = staleRowsetRetention;
    this.openRowsetTimeout = openRowsetTimeout;
  }

  public void reclaimSpace() throws IOException {
    long previousSequence = store.getChangeSequence();
    store.update(this::expireRowsets);
    if (store.getChangeSequence() > previousSequence) {
      store.commit();
    }
    long reclaimableBytes = 0;
    long replayBytes = 0;
    for (Map.Entry<Integer, SegmentUsage> segment : measureUsage().entrySet()) {
      SegmentUsage usage = segment.getValue();
      if (isWorthEmptying(segment.getKey(), usage)) {
        moveBlocks(usage.liveBlocks);
        reclaimableBytes += usage.hasStaleRowsets ? 0 : usage.sizeBytes;
      }
      replayBytes += segment.getKey() >= store.getCheckpointSegmentId() ? usage.sizeBytes : 0;
    }
    long minGainBytes = CHECKPOINT_COST_FACTOR * store.getCheckpointBytes();
    if (reclaimableBytes >= minGainBytes
        || replayBytes >= Math.max(MAX_REPLAY_BYTES, minGainBytes)) {
      checkpointAndDeleteSegments();
    }
    store.getSegments().closeDeletedSegments();
  }

  private void expireRowsets(Mutation mutation) {
    mutation
        .getState()
        .getOpenRowsets()
        .values()
        .removeIf(rowset -> rowset.isIdleFor(openRowsetTimeout));
    long cutoffMillis = System.currentTimeMillis() - staleRowsetRetention.toMillis();
    for (Replica replica : mutation.getState().getReplicas()) {
      List<StaleRowsets> stale = replica.getStaleRowsets();
      int expiredCount = 0;
      while (expiredCount < stale.size()
          && stale.get(expiredCount).replacedAtMillis() < cutoffMillis) {
        expiredCount++;
      }
      if (expiredCount > 0) {
        mutation.applyChange(new Change.ExpireStaleRowsets(replica.getTabletId(), expiredCount));
      }
    }
  }

  /**
   * Stale rowsets never move, so emptying their segment gains nothing yet, and compaction is likely
   * to replace its other blocks anyway. After one retention period, that likelihood has passed.
   */
  private boolean isWorthEmptying(int segmentId, SegmentUsage usage) {
    long ageNanos =
        System.nanoTime() - firstSeenNanos.computeIfAbsent(segmentId, _ -> System.nanoTime());
    long entryBytes =
        usage.liveBytes + (long) usage.liveBlocks.size() * SegmentLog.ENTRY_OVERHEAD_BYTES;
    return entryBytes < usage.sizeBytes / 2
        && (!usage.hasStaleRowsets || ageNanos > staleRowsetRetention.toNanos());
  }

  private void moveBlocks(List<Block> blocks) {
    if (blocks.isEmpty()) {
      return;
    }
    store.commit(); // The state refers to blocks before they are synced, and so readable.
    try (Store.BlockWriter writer = store.openBlockWriter()) {
      Map<Block, Long> newAddresses = new HashMap<>();
      for (Block block : blocks) {
        newAddresses.put(
            block, writer.writeBlock(readBlock(block), block.getRowCount()).getAddress());
      }
      store.commit();
      store.update(_ -> newAddresses.forEach(Block::setAddress));
    }
  }

  /** Damage moves with the block, whose own checksums reveal it to the next reader. */
  private byte[] readBlock(Block block) {
    try {
      return store.getSegments().readBytes(block.getAddress(), block.getLength());
    } catch (DamagedDataException e) {
      return new byte[block.getLength()];
    }
  }

  private void checkpointAndDeleteSegments() throws IOException {
    Store.Snapshot snapshot;
    Map<Integer, SegmentUsage> usages;
    synchronized (store) {
      snapshot = store.takeSnapshot();
      usages = measureUsage();
    }
    store.writeCheckpoint(snapshot);
    for (Map.Entry<Integer, SegmentUsage> segment : usages.entrySet()) {
      if (segment.getValue().isUnused()) {
        store.getSegments().deleteSegment(segment.getKey());
        firstSeenNanos.remove(segment.getKey());
      }
    }
  }

  /** Covers the segments to which no new reference can appear. */
  private Map<Integer, SegmentUsage> measureUsage() {
    Map<Integer, SegmentUsage> usages = new HashMap<>();
    Consumer<Block> blockCounter =
        block -> {
          SegmentUsage usage = usages.get(LogAddress.getSegmentId(block.getAddress()));
          if (usage != null) {
            usage.liveBlocks.add(block);
            usage.liveBytes += block.getLength();
          }
        };
    List<Replica> replicas;
    synchronized (store) {
      store
          .getSegments()
          .getSegmentSizes(store.getFirstUnsettledSegmentId())
          .forEach((segmentId, sizeBytes) -> usages.put(segmentId, new SegmentUsage(sizeBytes)));
      replicas = List.copyOf(store.getLatestState().getReplicas());
      for (OpenRowset open : store.getLatestState().getOpenRowsets().values()) {
        RowsetPart.forEachBlock(open.getParts(), blockCounter);
      }
    }
    for (Replica replica : replicas) {
      replica
          .getLiveRowsets()
          .asList()
          .forEach(live -> RowsetPart.forEachBlock(live.parts(), blockCounter));
      replica
          .getStagedRowsets()
          .forEach(staged -> RowsetPart.forEachBlock(staged.parts(), blockCounter));
      replica.getStaleRowsets().forEach(stale -> markStaleSegments(stale, usages));
    }
    return usages;
  }

  private static void markStaleSegments(StaleRowsets stale, Map<Integer, SegmentUsage> usages) {
    for (int segmentId : stale.segmentIds()) {
      SegmentUsage usage = usages.get(segmentId);
      if (usage != null) {
        usage.hasStaleRowsets = true;
      }
    }
  }
}
