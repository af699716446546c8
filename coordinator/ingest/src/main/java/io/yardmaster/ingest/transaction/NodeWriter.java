package io.yardmaster.ingest.transaction;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.yardmaster.common.Backoff;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.TabletWrite.ReplicaWrite;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.protocol.Column;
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
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one transaction's items to one node, in order and with several requests in flight. Writes
 * are idempotent (W1), so the unacknowledged items are sent again across lost connections, epoch
 * changes and a new registration, for as long as the master considers the node alive.
 */
final class NodeWriter implements ConnectionWindow.Sender {
  /** Only a single row or predicate can be larger, and stays below the frame limit (N4). */
  static final int MAX_REQUEST_BYTES = 4 << 20;

  /** A transaction with more bytes for the node must not delay the small ones. */
  private static final int MAX_SMALL_WRITE_BYTES = 1 << 20;

  /** Keeps the reply, which may have a message for each item, below the frame limit too. */
  private static final int MAX_REQUEST_ITEMS = 20_000;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** A request's timeout also covers the bytes ahead of it on the connection, at this rate. */
  private static final long MIN_BYTES_PER_SECOND = 2 << 20;

  private static final Backoff BACKOFF =
      new Backoff(Duration.ofMillis(5), 2, Duration.ofMillis(160));

  /** Told after each reply and after the node's failure. */
  interface Listener {
    void handleProgress(boolean replicaFailed);
  }

  private record QueuedItem(
      WriteItem item, ReplicaWrite replica, RetainedItems.Reference reference) {}

  private static final class SentRequest {
    final List<QueuedItem> items;

    /** Whether an earlier request was in flight, which this one may have overtaken (O3). */
    final boolean isPipelined;

    boolean isFinished;
    @Nullable Reply reply;

    SentRequest(List<QueuedItem> items, boolean isPipelined) {
      this.items = items;
      this.isPipelined = isPipelined;
    }
  }

  private final TransactionContext context;
  private final long nodeId;
  private final WriteRowsRequest requestTemplate;
  private final Listener listener;
  private final List<ReplicaWrite> replicas = new ArrayList<>(2);

  private final Deque<QueuedItem> unsentItems = new ArrayDeque<>(2);

  /** Their replies are handled in this order, in whichever they arrive (N2). */
  private final Deque<SentRequest> sentRequests = new ArrayDeque<>(1);

  /** Chosen by the first chunk, because only one connection keeps the order of items (N2). */
  private @Nullable ConnectionWindow window;

  private ByteString incarnationId = ByteString.EMPTY;
  private int retryCount;
  private boolean isBackingOff;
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

  /** Queues {@code item}, which has no replica id, and retains {@code reference} meanwhile. */
  void addItem(WriteItem item, ReplicaWrite replica, RetainedItems.Reference reference) {
    if (failure != null) {
      replica.failure = failure;
      return;
    }
    if (item.getSequence() == 0) {
      replicas.add(replica);
    }
    reference.retain();
    unsentItems.add(new QueuedItem(item, replica, reference));
  }

  /**
   * Sends the queued items as soon as the connection's window allows. Never calls the listener.
   *
   * @param last whether no items will follow
   */
  void sendItems(boolean last) {
    context.loop().checkThread();
    if (unsentItems.isEmpty()) {
      return;
    }
    if (window == null) {
      long byteCount = 0;
      for (QueuedItem queued : unsentItems) {
        byteCount += queued.item().getSerializedSize();
      }
      boolean isSmall = last && byteCount <= MAX_SMALL_WRITE_BYTES;
      window =
          context
              .writes()
              .getConnectionWindow(nodeId, isSmall ? TrafficClass.WRITE : TrafficClass.BULK_WRITE);
    }
    window.addSender(this);
  }

  @Override
  public int sendRequest() {
    if (isBackingOff || unsentItems.isEmpty()) {
      return 0;
    }
    MetadataImage image = context.getImage();
    StorageNode node = image.nodes().get(nodeId);
    stopIfDead();
    if (failure != null) {
      return 0;
    }
    if (node == null) {
      stopWriting("the node was dropped");
      return 0;
    }
    SentRequest sent = new SentRequest(takeRequestItems(), !sentRequests.isEmpty());
    sentRequests.add(sent);
    WriteRowsRequest.Builder write = requestTemplate.toBuilder();
    List<Column> segmentColumns = sent.items.getFirst().replica().getSegmentColumns();
    if (segmentColumns != null) {
      write.clearColumns().addAllColumns(segmentColumns).clearPartial();
    }
    for (QueuedItem queued : sent.items) {
      write.addItems(queued.item().toBuilder().setReplicaId(queued.replica().replicaId));
    }
    Request request = image.newRequest(nodeId).setWriteRows(write).build();
    int requestBytes = request.getSerializedSize();
    ConnectionWindow connection = requireNonNull(window);
    Duration timeout =
        REQUEST_TIMEOUT.plusSeconds(connection.getInFlightBytes() / MIN_BYTES_PER_SECOND);
    context
        .cluster()
        .storageClient()
        .call(node.getAddress(), connection.getTrafficClass(), request, timeout)
        .whenCompleteAsync(
            (reply, _) -> {
              sent.reply = reply;
              sent.isFinished = true;
              connection.releaseBytes(requestBytes);
              handleReplies();
            },
            context.loop());
    return requestBytes;
  }

  private List<QueuedItem> takeRequestItems() {
    List<QueuedItem> items = new ArrayList<>();
    long byteCount = 0;
    while (!unsentItems.isEmpty() && items.size() < MAX_REQUEST_ITEMS) {
      byteCount += unsentItems.element().item().getSerializedSize();
      if (!items.isEmpty()
          && (byteCount > MAX_REQUEST_BYTES
              || !hasSameColumns(items.getFirst(), unsentItems.element()))) {
        break;
      }
      items.add(unsentItems.remove());
    }
    return items;
  }

  /** A request has one list of columns. */
  private static boolean hasSameColumns(QueuedItem first, QueuedItem second) {
    return Objects.equals(
        first.replica().getSegmentColumns(), second.replica().getSegmentColumns());
  }

  /** Stops if items are outstanding and the master has found the node dead. */
  void stopIfDead() {
    if (!isIdle() && !context.cluster().topology().isAlive(nodeId)) {
      stopWriting("the node is not alive");
    }
  }

  /** Sends nothing more, and counts all of the node's replicas as failed. */
  void stopWriting(String reason) {
    failure = new YardmasterException(ErrorCode.REPLICA_UNAVAILABLE, reason);
    requeueSentItems();
    unsentItems.forEach(queued -> queued.reference().release());
    unsentItems.clear();
    if (window != null) {
      window.removeSender(this);
    }
    for (ReplicaWrite replica : replicas) {
      replica.failure = failure;
    }
  }

  boolean isIdle() {
    return unsentItems.isEmpty() && sentRequests.isEmpty();
  }

  /** Returns the process that acknowledged items, or the empty string if none has. */
  ByteString getIncarnationId() {
    return incarnationId;
  }

  private void handleReplies() {
    context.loop().checkThread();
    boolean replicaFailed = false;
    while (!sentRequests.isEmpty() && sentRequests.element().isFinished) {
      replicaFailed |= handleOldestReply();
    }
    listener.handleProgress(replicaFailed || failure != null);
  }

  /** Returns whether the node has refused an item. */
  private boolean handleOldestReply() {
    SentRequest request = sentRequests.element();
    Reply reply = request.reply;
    if (reply == null || isTransient(reply.getStatus())) {
      scheduleRetry();
    } else if (reply.getStatus() != Status.OK) {
      stopWriting(reply.getStatus() + " " + reply.getMessage());
    } else if (!incarnationId.isEmpty() && !incarnationId.equals(reply.getIncarnationId())) {
      // S3: it may have come back with an old disk.
      stopWriting("the node restarted during the load");
    } else if (request.isPipelined && hasUnexplainedGap(request, reply)) {
      scheduleRetry();
    } else {
      incarnationId = reply.getIncarnationId();
      retryCount = 0;
      sentRequests.remove();
      boolean hasRefusal = false;
      for (int index = 0; index < request.items.size(); index++) {
        ReplicaResult result = reply.getWriteRows().getResults(index);
        hasRefusal |= result.getStatus() != Status.OK;
        recordResult(request.items.get(index), result);
        request.items.get(index).reference().release();
      }
      return hasRefusal;
    }
    return false;
  }

  /** A refused item takes no sequence (W1), which explains the gaps of a failed replica. */
  private static boolean hasUnexplainedGap(SentRequest request, Reply reply) {
    return IntStream.range(0, request.items.size())
        .anyMatch(
            index ->
                reply.getWriteRows().getResults(index).getStatus() == Status.SEQUENCE_GAP
                    && request.items.get(index).replica().isUsable());
  }

  /** Sends all unacknowledged items again, and ignores the replies to their earlier requests. */
  private void scheduleRetry() {
    requeueSentItems();
    isBackingOff = true;
    context
        .loop()
        .schedule(
            BACKOFF.getDelay(retryCount++),
            () -> {
              isBackingOff = false;
              requireNonNull(window).addSender(this);
              listener.handleProgress(failure != null);
            });
  }

  private void requeueSentItems() {
    while (!sentRequests.isEmpty()) {
      sentRequests.removeLast().items.reversed().forEach(unsentItems::addFirst);
    }
  }

  private void recordResult(QueuedItem queued, ReplicaResult result) {
    ReplicaWrite replica = queued.replica();
    if ((result.getStatus() == Status.OK || result.getStatus() == Status.TOO_MANY_VERSIONS)
        && isMerged(replica)) {
      context
          .limiter()
          .recordSample(replica.getPartitionId(), replica.createSample(queued.item(), result));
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

  /** The rowset count of a redo log says nothing about its node's compaction. */
  private boolean isMerged(ReplicaWrite replica) {
    Partition partition = context.getImage().partitions().get(replica.getPartitionId());
    return partition != null && !PrecommitRedoLogs.isRedoLog(partition);
  }

  private static boolean isTransient(Status status) {
    return status == Status.STALE_EPOCH
        || status == Status.FUTURE_EPOCH
        || status == Status.NOT_REGISTERED;
  }
}
