package io.yardmaster.ingest.transaction;

import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Outcome;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Chooses the tablet whose nodes get the redo log of a pre-commit. Any tablet of a written
 * partition qualifies, because the load needs each to be available.
 */
public final class PrecommitRedoLogPlacement {
  /** More free space is no advantage, so that larger disks do not get all the writes. */
  private static final long MAX_RELEVANT_FREE_BYTES = 64L << 30;

  private PrecommitRedoLogPlacement() {}

  /** Creates the redo log of {@code txnId} beside a partition, and returns its own partition id. */
  public static CompletableFuture<Long> createRedoLog(
      TransactionContext context,
      long txnId,
      long partitionId,
      TabletLayout layout,
      boolean isShared) {
    Command.Builder command = Command.newBuilder();
    command
        .getCreatePrecommitRedoLogBuilder()
        .setTxnId(txnId)
        .setPartitionId(partitionId)
        .setBucket(
            chooseBucket(layout, txnId, context.cluster().health().getStatus().getNodesList()))
        .setIsShared(isShared);
    return context.cluster().master().execute(command.build()).thenApply(Outcome::getObjectId);
  }

  /** Hashes {@code txnId} over the tablets with at least half the free space of the best one. */
  static int chooseBucket(TabletLayout layout, long txnId, List<NodeStatus> nodes) {
    Long2LongMap freeBytesByNodeId = new Long2LongOpenHashMap(nodes.size());
    nodes.forEach(node -> freeBytesByNodeId.put(node.getNodeId(), node.getDiskAvailableBytes()));
    long[] freeBytes = new long[layout.getBucketCount()];
    for (int bucket = 0; bucket < freeBytes.length; bucket++) {
      freeBytes[bucket] = MAX_RELEVANT_FREE_BYTES;
      for (int slot = layout.getFirstReplicaIndex(bucket);
          slot < layout.getEndSlot(bucket);
          slot++) {
        freeBytes[bucket] =
            Math.min(freeBytes[bucket], freeBytesByNodeId.get(layout.getNodeId(slot)));
      }
    }
    long minFreeBytes = LongStream.of(freeBytes).max().orElseThrow() / 2;
    int[] buckets =
        IntStream.range(0, freeBytes.length)
            .filter(bucket -> freeBytes[bucket] >= minFreeBytes)
            .toArray();
    return buckets[Math.floorMod(HashCommon.murmurHash3(txnId), buckets.length)];
  }
}
