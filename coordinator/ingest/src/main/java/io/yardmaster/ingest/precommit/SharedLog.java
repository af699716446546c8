package io.yardmaster.ingest.precommit;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.CommitDecision;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.LoadTransaction;
import io.yardmaster.ingest.transaction.PartitionGuard;
import io.yardmaster.ingest.transaction.PrecommitRedoLogPlacement;
import io.yardmaster.ingest.transaction.PrecommitRedoLogWriter;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogFormat;
import io.yardmaster.metadata.PrecommitRedoLogFormat.Segment;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.TransactionState;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One of the {@link SharedRedoLogs} that this coordinator writes, from its creation until it is
 * sealed. It has one write in flight, and ends with a failed one, so its versions have no gap. Runs
 * on the event loop.
 */
final class SharedLog {

  /** The size of a row, before Base64. {@link SurvivorRelocator} counts a log's size in rows. */
  static final int MAX_ROW_BYTES = 48 << 10;

  private static final long MAX_BYTES = 64 << 20;

  /** A scan checks each rowset. The nodes' default max_rowset_count is 1,000. */
  private static final int MAX_VERSION = 192;

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SEAL_TIMEOUT = Duration.ofHours(1);

  private static final WriteSchema SCHEMA =
      WriteSchema.ofAllColumns(PrecommitRedoLogs.createTable(/* replicationFactor= */ 1));

  private final TransactionContext context;
  private final CompletableFuture<Long> txnId;
  private final CompletableFuture<Long> partitionId;
  private long version = Partition.INITIAL_VERSION;
  private long byteCount;
  private int userCount;
  private boolean isWriting;
  private boolean isRetired;
  private EventLoop.@Nullable Cancellable idleTimer;

  /** Starts to create a log on the nodes of one tablet of {@code placement}. */
  SharedLog(TransactionContext context, Partition placement) {
    this.context = context;
    txnId = LoadTransaction.allocateTxnId(context);
    partitionId =
        txnId.thenCompose(
            id ->
                PrecommitRedoLogPlacement.createRedoLog(
                    context, id, placement.id(), placement.layout(), /* isShared= */ true));
  }

  /** Returns the last of the partitions with the most replicas, whose rows a log must outlast. */
  static Partition choosePlacement(MetadataImage image, Collection<Long> partitionIds) {
    return partitionIds.stream()
        .map(id -> PartitionGuard.getPartitionOrSuccessor(image, id))
        .reduce((first, second) -> getFactor(first) > getFactor(second) ? first : second)
        .orElseThrow();
  }

  private static int getFactor(Partition partition) {
    return partition.layout().getReplicationFactor();
  }

  boolean isWriting() {
    return isWriting;
  }

  /** Returns whether it takes no more writes. */
  boolean isRetired() {
    return isRetired;
  }

  /**
   * Retires an idle log that is full. An urgent write may fill it twice, so that a checkpoint
   * rarely waits for the creation of the next one.
   */
  void retireIfFull(boolean isUrgent) {
    long factor = isUrgent ? 2 : 1;
    if (!isWriting && (version >= factor * MAX_VERSION || byteCount >= factor * MAX_BYTES)) {
      retire();
    }
  }

  /** Completes on the event loop. On success, it has completed the result of each part. */
  CompletableFuture<Void> writeParts(List<LogPart> parts) {
    isWriting = true;
    userCount++;
    cancelIdleTimer();
    long writeBytes = parts.stream().mapToLong(part -> part.bytes().size()).sum();
    long deadlineNanos = context.createDeadline(WRITE_TIMEOUT);
    CompletableFuture<LoadResult> write =
        partitionId
            .thenComposeAsync(
                id -> commitParts(id, parts, deadlineNanos), context.getRowExecutor(writeBytes))
            .thenCompose(
                decision -> decision.findSharedResult().orElseThrow(decision::createFailure));
    EventLoop.Cancellable timer =
        context
            .loop()
            .schedule(
                context.getRemainingTime(deadlineNanos),
                () -> write.completeExceptionally(createTimeout()));
    return write
        .thenAcceptAsync(result -> recordWrite(parts, writeBytes, result), context.loop())
        .whenCompleteAsync(
            (_, failure) -> {
              timer.cancel();
              isWriting = false;
              isRetired |= failure != null;
              if (!isRetired) {
                idleTimer = context.loop().schedule(IDLE_TIMEOUT, this::retire);
              }
              removeUser();
            },
            context.loop());
  }

  private CompletableFuture<CommitDecision> commitParts(
      long logPartitionId, List<LogPart> parts, long deadlineNanos) {
    checkReplicationFactor(logPartitionId, parts);
    // A node keeps a rowset in key order, so this order saves it a sort.
    List<Segment> rows =
        parts.stream()
            .sorted(
                Comparator.comparingLong(LogPart::streamId).thenComparingLong(LogPart::byteOffset))
            .flatMap(
                part ->
                    PrecommitRedoLogFormat.splitIntoSegments(
                        part.streamId(), part.byteOffset(), part.bytes(), MAX_ROW_BYTES)
                        .stream())
            .toList();
    return LoadTransaction.commitRows(
        context,
        SCHEMA,
        PrecommitRedoLogWriter.createChunk(logPartitionId, rows),
        List.of(),
        CommitOptions.UNCONDITIONAL,
        CompletableFuture.allOf(),
        deadlineNanos);
  }

  /** The factor of the partition that placed the log may have fallen before the log was created. */
  private void checkReplicationFactor(long logPartitionId, List<LogPart> parts) {
    Map<Long, Partition> partitions = context.getImage().partitions();
    Partition log = partitions.get(logPartitionId);
    for (LogPart part : parts) {
      Partition partition = partitions.get(part.partitionId());
      if (log != null && partition != null && getFactor(partition) > getFactor(log)) {
        throw new YardmasterException(
            ErrorCode.REPLICA_UNAVAILABLE,
            "its replication_num=%d is below that of partitionId=%d"
                .formatted(getFactor(log), partition.id()));
      }
    }
  }

  private void recordWrite(List<LogPart> parts, long writeBytes, LoadResult result) {
    if (result.state() != TransactionState.VISIBLE) {
      throw createTimeout();
    }
    version++;
    byteCount += writeBytes;
    for (LogPart part : parts) {
      userCount++;
      part.released().thenRunAsync(this::removeUser, context.loop());
      part.result()
          .complete(
              LoggedRows.Extent.newBuilder()
                  .setRedoLogTxnId(txnId.join())
                  .setVersion(version)
                  .setByteCount(part.bytes().size())
                  .build());
    }
  }

  private void retire() {
    if (!isRetired) {
      isRetired = true;
      cancelIdleTimer();
      sealIfUnused();
    }
  }

  private void removeUser() {
    userCount--;
    sealIfUnused();
  }

  /**
   * An open load has parts in it that no pre-commit names yet, and a sealed log could lose them.
   */
  private void sealIfUnused() {
    if (isRetired && userCount == 0) {
      txnId.thenAccept(
          id ->
              context
                  .cluster()
                  .master()
                  .abort(
                      Abort.newBuilder().setTxnId(id).setReason("its redo log is sealed").build(),
                      SEAL_TIMEOUT));
    }
  }

  private void cancelIdleTimer() {
    if (idleTimer != null) {
      idleTimer.cancel();
    }
  }

  private static YardmasterException createTimeout() {
    return new YardmasterException(ErrorCode.TIMEOUT, "its write did not become visible in time");
  }
}
