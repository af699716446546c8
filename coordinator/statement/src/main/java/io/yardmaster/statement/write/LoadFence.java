package io.yardmaster.statement.write;

import static java.util.stream.Collectors.toSet;

import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.LoadFenceLease;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.statement.session.StatementContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Has the master reject loads into some partitions while a statement runs. It renews a short lease,
 * so loads resume soon after this coordinator dies.
 */
final class LoadFence {
  private static final Duration LEASE_DURATION = Duration.ofSeconds(10);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(20);

  private final StatementContext context;
  private final Set<Long> partitionIds;
  private final long fencedTableId;
  private final CompletableFuture<Boolean> hasEnded = new CompletableFuture<>();

  /** Without {@code partitionNames}, the fence also covers partitions that are added later. */
  LoadFence(StatementContext context, Table table, List<String> partitionNames) {
    this.context = context;
    this.partitionIds =
        table.selectPartitions(partitionNames).stream()
            .map(PartitionIndex.Entry::id)
            .collect(toSet());
    this.fencedTableId = partitionNames.isEmpty() ? table.id() : 0;
  }

  /** Runs {@code action} at a new snapshot, which has every load that preceded the fence. */
  <T> T runFenced(Supplier<T> action) {
    CompletableFuture<Void> firstLease = requestLease(LEASE_DURATION);
    CompletableFuture<Void> release = renewUntilEnd(firstLease);
    try {
      var _ = context.awaitResult(firstLease);
      drainLoads();
      return action.get();
    } finally {
      hasEnded.complete(true);
      var _ = release.exceptionally(_ -> null).join(); // After a failure, the lease expires.
    }
  }

  private CompletableFuture<Void> renewUntilEnd(CompletableFuture<Void> previousLease) {
    return previousLease
        .exceptionally(_ -> null)
        .thenCompose(_ -> awaitEnd(RENEWAL_INTERVAL))
        .thenCompose(
            ended ->
                ended ? requestLease(Duration.ZERO) : renewUntilEnd(requestLease(LEASE_DURATION)));
  }

  /** Waits until the committed loads are visible, and the pre-committed ones have finished. */
  private void drainLoads() {
    while (true) {
      context.discardImage();
      Optional<TransactionStatus> load = findUnfinishedLoad();
      if (load.isEmpty()) {
        return;
      }
      if (context.getElapsedTime().compareTo(DRAIN_TIMEOUT) > 0) {
        throw new YardmasterException(
            ErrorCode.CONFLICT,
            "Nothing was replaced: the load with label=%s still has state=%s after %d s"
                .formatted(
                    load.get().getFirstLabel(), load.get().getState(), DRAIN_TIMEOUT.toSeconds()));
      }
      var _ = context.awaitResult(awaitEnd(DRAIN_POLL_INTERVAL));
    }
  }

  private Optional<TransactionStatus> findUnfinishedLoad() {
    return context.getImage().unfinishedTransactions().values().stream()
        .map(UnfinishedTransaction::getStatus)
        .filter(
            status ->
                status.getPartitionsList().stream()
                    .anyMatch(
                        write ->
                            partitionIds.contains(write.getPartitionId())
                                || (context.getImage().isRegularPartition(write.getPartitionId())
                                    && context
                                            .getImage()
                                            .getPartition(write.getPartitionId())
                                            .tableId()
                                        == fencedTableId)))
        .findFirst();
  }

  private CompletableFuture<Boolean> awaitEnd(Duration timeout) {
    return hasEnded.copy().completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private CompletableFuture<Void> requestLease(Duration duration) {
    LoadFenceLease.Builder lease =
        LoadFenceLease.newBuilder()
            .addAllPartitionIds(partitionIds)
            .setTableId(fencedTableId)
            .setDurationMillis(duration.toMillis());
    return context
        .getCluster()
        .master()
        .executeAdminRequest(AdminRequest.newBuilder().setLoadFence(lease).build());
  }
}
