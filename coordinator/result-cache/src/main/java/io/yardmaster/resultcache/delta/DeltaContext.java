package io.yardmaster.resultcache.delta;

import io.yardmaster.admission.Budget;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of a {@link DeltaStore} share.
 *
 * @param workers encodes, decodes and folds rows, which would hold up {@code loop}
 */
record DeltaContext(ClusterContext cluster, EventLoop loop, Executor workers, Budget memory) {
  /** The rows of the largest group fit, and the message fits a frame. */
  static final long MAX_MESSAGE_BYTES = 56 << 20;

  /** Fewer bytes of rows take less time to process than to hand to another thread. */
  private static final long MIN_WORKER_BYTES = 64 << 10;

  MetadataImage getImage() {
    return cluster.metadata().getImage();
  }

  /** Returns null if the partition has been purged. */
  @Nullable Table findTable(long partitionId) {
    MetadataImage image = getImage();
    Partition partition = image.partitions().get(partitionId);
    return partition == null ? null : image.getTableOf(partition);
  }

  /** Returns the size above which a write or a delta is not kept. The largest group fits. */
  long getMaxDeltaBytes() {
    return memory.getLimit() / 2;
  }

  Executor getRowExecutor(long byteCount) {
    return byteCount < MIN_WORKER_BYTES ? loop : workers;
  }

  /** Holds {@code byteCount} bytes until {@code task} ends. Fails at once if they are not free. */
  <T> CompletableFuture<T> runWithMemory(long byteCount, Supplier<CompletableFuture<T>> task) {
    if (!memory.tryReserve(byteCount)) {
      return CompletableFuture.failedFuture(memory.rejectAmount(byteCount));
    }
    return CompletableFuture.supplyAsync(task, getRowExecutor(byteCount))
        .thenCompose(future -> future)
        .whenComplete((_, _) -> memory.release(byteCount));
  }

  /** The result completes on the event loop. */
  CompletableFuture<Void> awaitDelay(Duration delay) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    loop.schedule(delay, () -> end.complete(null));
    return end;
  }

  String getOwnAddress() {
    return cluster.settings().get(CoordinatorSettings.RPC_ADDRESS);
  }

  /**
   * Returns the peer that computes the partition's deltas for all coordinators, if it is a peer.
   */
  Optional<String> findRemoteOwner(long partitionId) {
    Table table = findTable(partitionId);
    return table != null
        ? Optional.ofNullable(cluster.ownership().findDeltaOwner(table.id(), partitionId))
        : Optional.empty();
  }
}
