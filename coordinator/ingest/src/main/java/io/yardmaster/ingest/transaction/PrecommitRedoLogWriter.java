package io.yardmaster.ingest.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogFormat;
import io.yardmaster.metadata.PrecommitRedoLogFormat.Segment;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Loads the write requests of a two-phase load into one of the {@link PrecommitRedoLogs}, in a
 * transaction of its own. Runs on the event loop.
 */
public final class PrecommitRedoLogWriter {
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private record Target(long partitionId, LoadTransaction transaction) {}

  private record QueuedMessage(long streamId, MessageLite message) {}

  private final TransactionContext context;
  private final LoadTransaction.Kind kind;
  private final long txnId;

  /** The items share their rows with the load's own requests, until they are serialized. */
  private final Queue<QueuedMessage> messages = new ArrayDeque<>();

  private final Queue<Segment> segments = new ArrayDeque<>();
  private final Map<Long, Long> sizesByStreamId = new HashMap<>();
  private @Nullable CompletableFuture<Target> target;

  PrecommitRedoLogWriter(
      TransactionContext context, WriteRowsRequest header, LoadTransaction.Kind kind) {
    this.context = context;
    this.kind = kind;
    txnId = header.getTxnId();
    messages.add(new QueuedMessage(PrecommitRedoLogFormat.HEADER_STREAM_ID, header));
  }

  /** Returns {@code rows} as a write to the redo log with {@code partitionId}. */
  public static Chunk createChunk(long partitionId, List<Segment> rows) {
    @Nullable EncodedBatch[] batches = {
      EncodedBatch.serializeMessage(PrecommitRedoLogFormat.encodeSegments(rows))
    };
    Map<Long, @Nullable EncodedBatch[]> batchesByPartitionId = new HashMap<>();
    batchesByPartitionId.put(partitionId, batches);
    return new Chunk.Rows(Map.of(), batchesByPartitionId, WriteEffects.NONE);
  }

  /** Queues an item of the load. The first one starts the creation of the redo log. */
  void addItem(long partitionId, TabletLayout layout, WriteItem item) {
    messages.add(new QueuedMessage(item.getTabletId(), item));
    if (target == null) {
      target = createTarget(partitionId, layout);
    }
  }

  /** Writes the queued items, after the previous call's future has completed normally. */
  CompletableFuture<Void> writeItems(long deadlineNanos) {
    return target == null
        ? CompletableFuture.allOf()
        : awaitStep(target.thenCompose(open -> writeChunks(open, deadlineNanos)), deadlineNanos);
  }

  /** Completes once the redo log is visible, or with the journal's refusal of its commit. */
  CompletableFuture<Optional<CommitDecision>> commitItems(long deadlineNanos) {
    return target == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : awaitStep(target.thenCompose(open -> commitChunks(open, deadlineNanos)), deadlineNanos);
  }

  void abort(String reason) {
    if (target != null) {
      target.thenAccept(open -> open.transaction().abort(reason));
    }
  }

  private CompletableFuture<Target> createTarget(long partitionId, TabletLayout layout) {
    WriteSchema schema =
        WriteSchema.ofAllColumns(PrecommitRedoLogs.createTable(/* replicationFactor= */ 1));
    return PrecommitRedoLogPlacement.createRedoLog(
            context, txnId, partitionId, layout, /* isShared= */ false)
        .thenCombineAsync(
            LoadTransaction.begin(context, kind, schema, /* twoPhase= */ false),
            Target::new,
            context.loop());
  }

  private CompletableFuture<Void> writeChunks(Target open, long deadlineNanos) {
    return isDrained()
        ? CompletableFuture.allOf()
        : encodeNextChunk(open)
            .thenComposeAsync(
                chunk -> open.transaction().writeChunk(chunk, deadlineNanos), context.loop())
            .thenComposeAsync(_ -> writeChunks(open, deadlineNanos), context.loop());
  }

  private CompletableFuture<Optional<CommitDecision>> commitChunks(
      Target open, long deadlineNanos) {
    LoadTransaction transaction = open.transaction();
    return encodeNextChunk(open)
        .thenComposeAsync(
            chunk ->
                isDrained()
                    ? transaction
                        .commit(chunk, List.of(), CommitOptions.UNCONDITIONAL, deadlineNanos)
                        .thenCompose(decision -> awaitVisible(open, decision, deadlineNanos))
                    : transaction
                        .writeChunk(chunk, deadlineNanos)
                        .thenComposeAsync(_ -> commitChunks(open, deadlineNanos), context.loop()),
            context.loop());
  }

  private CompletableFuture<Optional<CommitDecision>> awaitVisible(
      Target open, CommitDecision decision, long deadlineNanos) {
    if (decision.findSharedResult().isEmpty()) {
      return CompletableFuture.completedFuture(Optional.of(decision));
    }
    // If the partition is purged, replay refuses the pre-commit too, and names the cause.
    return context
        .cluster()
        .metadata()
        .awaitImage(
            image -> {
              Partition partition = image.partitions().get(open.partitionId());
              return partition == null || partition.visibleVersion() == PrecommitRedoLogs.VERSION;
            },
            context.getRemainingTime(deadlineNanos))
        .thenApply(_ -> Optional.empty());
  }

  private boolean isDrained() {
    return messages.isEmpty() && segments.isEmpty();
  }

  private CompletableFuture<Chunk> encodeNextChunk(Target open) {
    List<Segment> rows = new ArrayList<>();
    int byteCount = 0;
    while (byteCount < MAX_CHUNK_BYTES && !isDrained()) {
      if (segments.isEmpty()) {
        splitMessage(messages.remove());
      }
      rows.add(segments.remove());
      byteCount += rows.getLast().data().size();
    }
    return CompletableFuture.supplyAsync(
        () -> createChunk(open.partitionId(), rows), context.getRowExecutor(byteCount));
  }

  private void splitMessage(QueuedMessage queued) {
    ByteString bytes = PrecommitRedoLogFormat.encodeMessage(queued.message());
    long streamSize = sizesByStreamId.getOrDefault(queued.streamId(), 0L);
    segments.addAll(
        PrecommitRedoLogFormat.splitIntoSegments(
            queued.streamId(), streamSize, bytes, PrecommitRedoLogFormat.MAX_SEGMENT_BYTES));
    sizesByStreamId.put(queued.streamId(), streamSize + bytes.size());
  }

  /**
   * Completes on the event loop, by the deadline. The load's own commit has not been sent, so its
   * outcome is known even if that of {@code step} is not.
   */
  private <T> CompletableFuture<T> awaitStep(CompletableFuture<T> step, long deadlineNanos) {
    YardmasterException timeout =
        new YardmasterException(ErrorCode.UNAVAILABLE, "no reply before the timeout");
    EventLoop.Cancellable timer =
        context
            .loop()
            .schedule(
                context.getRemainingTime(deadlineNanos), () -> step.completeExceptionally(timeout));
    return step.handleAsync(
        (result, failure) -> {
          timer.cancel();
          if (failure == null) {
            return result;
          }
          YardmasterException cause = YardmasterException.from(failure);
          throw new YardmasterException(
              cause.getCode() == ErrorCode.OUTCOME_UNKNOWN
                  ? ErrorCode.UNAVAILABLE
                  : cause.getCode(),
              "Cannot back up the rows of txnId=%d: %s".formatted(txnId, cause.getMessage()),
              cause);
        },
        context.loop());
  }
}
