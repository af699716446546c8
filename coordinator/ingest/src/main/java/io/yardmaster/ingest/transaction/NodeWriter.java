package io.yardmaster.ingest.transaction;

import com.google.protobuf.ByteString;
import io.yardmaster.common.Backoff;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.TabletWrite.ReplicaWrite;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends one transaction's items to one node, a request at a time and in order. Writes are
 * idempotent (W1), so a request is repeated across lost connections, epoch changes and a new
 * registration, for as long as the master considers the node alive.
 */
final class NodeWriter {
  /** With one more item of at most a chunk, a request stays below the frame limit (N4). */
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  /** Keeps the reply, which may have a message for each item, below the frame limit too. */
  private static final int MAX_REQUEST_ITEMS = 20_000;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Backoff BACKOFF =
      new Backoff(Duration.ofMillis(5), 2, Duration.ofMillis(160));

  /** Told after each reply and after the node's failure. */
  interface Listener {
    void handleProgress(boolean replicaFailed);
  }

  private record QueuedItem(WriteItem item, ReplicaWrite replica, int chunkIndex) {}

  private final TransactionContext context;
  private final long nodeId;
  private final WriteRowsRequest requestTemplate;
  private final Listener listener;
  private final List<ReplicaWrite> replicas = new ArrayList<>(2);

  /** The items of the request in flight, followed by the unsent ones. */
  private final Queue<QueuedItem> queue = new ArrayDeque<>(2);

  private ByteString incarnationId = ByteString.EMPTY;
  private int retryCount;
  private boolean sending;
  private @Nullable YardmasterException failure;

  NodeWriter(
      TransactionContext context,
      long nodeId,
      WriteRowsRequest requestTemplate,
      Listener listener) {
    this.context = context;
    this.nodeId = nodeId;
    this.requestTemplate = requestTemplate;
    this.listener = listener;
  }

  void addItem(WriteItem item, ReplicaWrite replica, int chunkIndex) {
    if (failure != null) {
      replica.failure = failure;
      return;
    }
    if (item.getSequence() == 0) {
      replicas.add(replica);
    }
    queue.add(new QueuedItem(item, replica, chunkIndex));
  }

  /** Sends the queued items, unless a request is in flight. Never calls the listener itself. */
  void sendItems() {
    context.loop().checkThread();
    if (sending || queue.isEmpty() || stopIfDead()) {
      return;
    }
    WriteRowsRequest.Builder write = requestTemplate.toBuilder();
    long requestBytes = 0;
    for (QueuedItem queued : queue) {
      requestBytes += queued.item().getSerializedSize();
      if (write.getItemsCount() > 0
          && (requestBytes > MAX_REQUEST_BYTES || write.getItemsCount() == MAX_REQUEST_ITEMS)) {
        break;
      }
      write.addItems(queued.item());
    }
    MetadataImage image = context.getImage();
    StorageNode node = image.nodes().get(nodeId);
    if (node == null) {
      stopWriting("the node was dropped");
      return;
    }
    sending = true;
    Request request = image.newRequest(nodeId).setWriteRows(write).build();
    callNode(node, request)
        .thenCompose(reply -> repeatInStoredEpoch(node, request, reply))
        .whenCompleteAsync((reply, _) -> handleReply(reply), context.loop());
  }

  /**
   * A new master may not have reached the node yet. The write is then the same as one sent before
   * the failover: its rowset survives the epoch change (W3), and only a commit gives it an effect.
   */
  private CompletableFuture<Reply> repeatInStoredEpoch(
      StorageNode node, Request request, Reply reply) {
    return reply.getStatus() == Status.FUTURE_EPOCH
        ? callNode(node, request.toBuilder().setEpoch(reply.getEpoch()).build())
        : CompletableFuture.completedFuture(reply);
  }

  private CompletableFuture<Reply> callNode(StorageNode node, Request request) {
    return context
        .cluster()
        .storageClient()
        .call(node.getAddress(), TrafficClass.WRITE, request, REQUEST_TIMEOUT);
  }

  /** Stops, and returns true, if items are outstanding and the master has found the node dead. */
  boolean stopIfDead() {
    if (queue.isEmpty() || context.cluster().health().isNodeAlive(nodeId)) {
      return false;
    }
    stopWriting("the node is not alive");
    return true;
  }

  /** Sends nothing more, and counts all of the node's replicas as failed. */
  void stopWriting(String reason) {
    failure = new YardmasterException(ErrorCode.REPLICA_UNAVAILABLE, reason);
    queue.clear();
    for (ReplicaWrite replica : replicas) {
      replica.failure = failure;
    }
  }

  boolean isIdle() {
    return queue.isEmpty();
  }

  /** Returns whether an item of a chunk before {@code chunkIndex} is still unacknowledged. */
  boolean isBehind(int chunkIndex) {
    return !queue.isEmpty() && queue.element().chunkIndex() < chunkIndex;
  }

  long getQueuedBytes() {
    long byteCount = 0;
    for (QueuedItem queued : queue) {
      byteCount += queued.item().getSerializedSize();
    }
    return byteCount;
  }

  /** Returns the process that acknowledged items, or the empty string if none has. */
  ByteString getIncarnationId() {
    return incarnationId;
  }

  private void handleReply(@Nullable Reply reply) {
    context.loop().checkThread();
    if (failure != null) {
      return;
    }
    if (reply == null || isTransient(reply.getStatus())) {
      context
          .loop()
          .schedule(
              BACKOFF.getDelay(retryCount++), () -> continueSending(/* replicaFailed= */ false));
      return;
    }
    boolean replicaFailed = false;
    if (reply.getStatus() != Status.OK) {
      stopWriting(reply.getStatus() + " " + reply.getMessage());
    } else if (!incarnationId.isEmpty() && !incarnationId.equals(reply.getIncarnationId())) {
      // S3: it may have come back with an old disk.
      stopWriting("the node restarted during the load");
    } else {
      incarnationId = reply.getIncarnationId();
      retryCount = 0;
      for (ReplicaResult result : reply.getWriteRows().getResultsList()) {
        replicaFailed |= result.getStatus() != Status.OK;
        recordResult(queue.remove().replica(), result);
      }
    }
    continueSending(replicaFailed);
  }

  private void continueSending(boolean replicaFailed) {
    sending = false;
    sendItems();
    listener.handleProgress(replicaFailed || failure != null);
  }

  private void recordResult(ReplicaWrite replica, ReplicaResult result) {
    if (result.getStatus() == Status.OK || result.getStatus() == Status.TOO_MANY_VERSIONS) {
      context.limiter().recordSample(replica.partitionId, replica.createSample(result));
    }
    if (result.getStatus() == Status.OK) {
      replica.acknowledgedItemCount++;
    } else if (replica.failure == null) {
      ErrorCode code =
          switch (result.getStatus()) {
            case TOO_MANY_VERSIONS -> ErrorCode.OVERLOADED;
            case INVALID_DATA, INVALID_ARGUMENT -> ErrorCode.INVALID_DATA;
            default -> ErrorCode.REPLICA_UNAVAILABLE;
          };
      replica.failure =
          new YardmasterException(code, result.getStatus() + " " + result.getMessage());
    }
  }

  private static boolean isTransient(Status status) {
    return status == Status.STALE_EPOCH
        || status == Status.FUTURE_EPOCH
        || status == Status.NOT_REGISTERED;
  }
}
