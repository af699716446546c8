package io.yardmaster.ingest.transaction;

import com.google.common.collect.Maps;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.TabletWrite.ReplicaWrite;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes one transaction to every replica of the tablets that get a rowset, with any number of
 * chunks in flight. It proceeds on a majority per tablet and finishes the other replicas in the
 * background, so a slow node costs neither latency nor a clone. Runs on the event loop.
 */
final class ReplicaWriter {
  /** Only failures wait for this timer: replies drive the normal path. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** Empty items keep the rowsets of an idle streaming load open (W3). */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(30);

  /** Pins on a bare majority block moves, so a pinned commit waits this long for all replicas. */
  private static final Duration MINORITY_TIMEOUT = Duration.ofMillis(200);

  /** This long after the commit, a slow replica is left to repair. */
  private static final Duration BACKGROUND_TIMEOUT = Duration.ofSeconds(10);

  private final TransactionContext context;
  private final WriteRowsRequest requestTemplate;
  private final @Nullable PrecommitRedoLogWriter redoLog;
  private final @Nullable ReplicaPinner pinner;
  private final WrittenTablets tablets = new WrittenTablets();
  private final Map<Long, NodeWriter> nodes = new LinkedHashMap<>();
  private final RetainedItems retainedItems = new RetainedItems();
  private final StreamWindow window;

  /** The chunks that a majority of some tablet's replicas lacks, oldest first. */
  private final Queue<PendingChunk> unwrittenChunks = new ArrayDeque<>(1);

  private long unwrittenBytes;
  private CompletableFuture<Void> lastChunkWritten = CompletableFuture.allOf();
  private CompletableFuture<Void> windowOpened = CompletableFuture.allOf();
  private final CompletableFuture<Void> minorityAwaited = new CompletableFuture<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private EventLoop.Cancellable timer;
  private long deadlineNanos;
  private long keepAliveNanos;
  private boolean sealed;
  private boolean isExcludingMinority;
  private boolean isInBackground;
  private @Nullable YardmasterException failure;

  /**
   * @param redoLog gets every item, including the empty ones, which also take a sequence (W1)
   * @param pinsReplicas whether the rows cannot be written again if a replica move fails the commit
   */
  ReplicaWriter(
      TransactionContext context,
      WriteRowsRequest requestTemplate,
      @Nullable PrecommitRedoLogWriter redoLog,
      boolean pinsReplicas) {
    this.context = context;
    this.requestTemplate = requestTemplate;
    this.redoLog = redoLog;
    pinner = pinsReplicas ? new ReplicaPinner(context, tablets) : null;
    window = new StreamWindow(context.loop(), context.writes().createWindowReservation());
    keepAliveNanos = context.loop().nanoTime() + KEEP_ALIVE_INTERVAL.toNanos();
    timer = context.loop().schedule(CHECK_INTERVAL, this::checkTimeouts);
  }

  /**
   * Sends a chunk of any size.
   *
   * @param last stages the rowset of every written tablet
   * @param deadlineNanos also applies to the earlier chunks
   */
  void writeChunk(Chunk chunk, boolean last, long deadlineNanos) {
    context.loop().checkThread();
    throwIfFailed();
    MetadataImage image = context.getImage();
    int previousTabletCount = tablets.asList().size();
    tablets.updateLayouts(image);
    for (long partitionId : chunk.partitionIds()) {
      tablets.addTablets(PartitionGuard.getLivePartition(image, partitionId), chunk, image);
    }
    this.deadlineNanos = deadlineNanos;
    sealed = last;
    addPendingChunk(sendChunk(chunk, _ -> last));
    if (pinner != null && tablets.asList().size() > previousTabletCount) {
      pinner.renewPins();
    }
    handleProgress(/* replicaFailed= */ true);
  }

  /** Completes when a majority of each tablet's voting replicas has all chunks sent so far. */
  CompletableFuture<Void> awaitMajority() {
    return lastChunkWritten;
  }

  /** Completes if it holds no more rows, unless it fails or is in the background by then. */
  CompletableFuture<Void> awaitDrain() {
    return drained;
  }

  /** Completes when a stream may send its next chunk, without which its memory is unbounded. */
  CompletableFuture<Void> awaitWindow() {
    throwIfFailed();
    CompletableFuture<Void> opened = new CompletableFuture<>();
    windowOpened = opened;
    handleProgress(/* replicaFailed= */ false);
    return opened;
  }

  /**
   * After a majority has the last chunk, completes when no replica move can take that majority
   * before the commit is decided. Without pins it completes at once.
   */
  CompletableFuture<Void> awaitPinnedMajority() {
    if (pinner == null) {
      return CompletableFuture.allOf();
    }
    context.loop().schedule(MINORITY_TIMEOUT, () -> minorityAwaited.complete(null));
    return minorityAwaited.thenCompose(_ -> pinStagedReplicas(pinner));
  }

  /** Call it when the commit is decided or has timed out. Slow replicas still get their items. */
  void continueInBackground() {
    context.loop().checkThread();
    isInBackground = true;
    deadlineNanos = context.loop().nanoTime() + BACKGROUND_TIMEOUT.toNanos();
    window.shrinkReservation(0);
    long byteCount = retainedItems.getByteCount();
    if (byteCount == 0 || !context.writes().tryAddLaggingWriter(this, byteCount)) {
      close();
    }
  }

  /** Stops all writes and the timer, and fails the futures that are pending. */
  void close() {
    context.loop().checkThread();
    timer.cancel();
    stopBusyNodes("no reply before the timeout");
    window.shrinkReservation(0);
    context.writes().shrinkLaggingWriter(this, 0);
    if (failure == null && !isInBackground) {
      failWrites(
          new YardmasterException(
              ErrorCode.TRANSACTION_ABORTED,
              "txnId=%d was aborted during a write".formatted(requestTemplate.getTxnId())));
    }
  }

  /** Throws the failure of an earlier chunk, or {@code TRANSACTION_ABORTED} after an abort. */
  void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }

  Set<Long> getNodeIds() {
    return nodes.keySet();
  }

  Set<Long> getPartitionIds() {
    return tablets.getPartitionIds();
  }

  List<PartitionWrite> getPartitionWrites() {
    return tablets.getPartitionWrites(context.getImage());
  }

  StagedReplicas getStagedReplicas() {
    return tablets.getStagedReplicas(
        context.getImage(), Maps.transformValues(nodes, NodeWriter::getIncarnationId));
  }

  private CompletableFuture<Void> pinStagedReplicas(ReplicaPinner replicaPinner) {
    return replicaPinner
        .pinOnly(ReplicaWrite::hasAllItems)
        .thenCompose(
            hasMajorities -> {
              throwIfFailed();
              if (hasMajorities) {
                return CompletableFuture.allOf();
              }
              // A move has replaced a staged replica, so a slower one is needed after all.
              replicaPinner.pinUsableReplicas();
              addPendingChunk(new PendingChunk(tablets.asList(), 0, context.loop().nanoTime()));
              handleProgress(/* replicaFailed= */ true);
              return lastChunkWritten.thenCompose(_ -> pinStagedReplicas(replicaPinner));
            });
  }

  private void addPendingChunk(PendingChunk chunk) {
    unwrittenChunks.add(chunk);
    unwrittenBytes += chunk.getByteCount();
    lastChunkWritten = chunk.getWritten();
  }

  private PendingChunk sendChunk(Chunk chunk, Predicate<TabletWrite> requiresItem) {
    List<TabletWrite> chunkTablets = new ArrayList<>();
    long byteCount = 0;
    for (TabletWrite tablet : tablets.asList()) {
      List<WriteItem> items = tablet.createItems(chunk, requiresItem.test(tablet), sealed);
      if (!items.isEmpty()) {
        chunkTablets.add(tablet);
      }
      for (WriteItem item : items) {
        byteCount += item.getSerializedSize();
        addItem(tablet, item);
      }
    }
    // The commit waits only for majorities, so their requests go first.
    for (TabletWrite tablet : chunkTablets) {
      for (ReplicaWrite replica : tablet.listFirstMajority()) {
        NodeWriter node = nodes.get(replica.nodeId);
        if (node != null) {
          node.sendItems(sealed);
        }
      }
    }
    nodes.values().forEach(node -> node.sendItems(sealed));
    return new PendingChunk(chunkTablets, byteCount, context.loop().nanoTime());
  }

  private void addItem(TabletWrite tablet, WriteItem item) {
    if (redoLog != null) {
      redoLog.addItem(tablet.getPartitionId(), tablet.getLayout(), item);
    }
    RetainedItems.Reference reference = retainedItems.new Reference(item.getSerializedSize());
    for (ReplicaWrite replica : tablet.getReplicas()) {
      if (replica.isUsable()) {
        nodes
            .computeIfAbsent(
                replica.nodeId,
                id -> new NodeWriter(context, id, requestTemplate, this::handleProgress))
            .addItem(item, replica, reference);
      }
    }
  }

  /** Completing a future can call this method again, so it reads its state anew after each. */
  private void handleProgress(boolean replicaFailed) {
    if (isInBackground) {
      context.writes().shrinkLaggingWriter(this, retainedItems.getByteCount());
      if (retainedItems.getByteCount() == 0) {
        close();
      }
      return;
    }
    if (failure != null || (replicaFailed && !checkMajoritiesPossible())) {
      return;
    }
    window.shrinkReservation(retainedItems.getByteCount());
    while (!unwrittenChunks.isEmpty() && unwrittenChunks.element().hasMajorities()) {
      PendingChunk chunk = unwrittenChunks.remove();
      unwrittenBytes -= chunk.getByteCount();
      chunk.getWritten().complete(null);
    }
    if (sealed && retainedItems.getByteCount() == 0) {
      minorityAwaited.complete(null);
      drained.complete(null);
    } else if (!windowOpened.isDone() && !isExcludingMinority) {
      updateWindow();
    }
  }

  /** Fails the pending chunks, and returns false, if a tablet has too few usable replicas. */
  private boolean checkMajoritiesPossible() {
    if (unwrittenChunks.isEmpty()) {
      return true;
    }
    unwrittenChunks.forEach(PendingChunk::restartCount);
    tablets.abandonPurgedSegments(context.getImage());
    try {
      tablets.asList().forEach(TabletWrite::checkMajorityPossible);
      return true;
    } catch (YardmasterException e) {
      failWrites(e);
      return false;
    }
  }

  private void updateWindow() {
    PendingChunk oldest = unwrittenChunks.peek();
    long queueNanos = oldest == null ? 0 : context.getElapsedNanos(oldest.getSentNanos());
    if (window.tryAdmitChunk(unwrittenBytes, queueNanos, retainedItems.getByteCount())) {
      windowOpened.complete(null);
    } else if (window.hasExceededLagWait()) {
      excludeMinority();
    }
  }

  /** Leaves the nodes that hold up the stream to repair, if the others stay majorities. */
  private void excludeMinority() {
    Map<Long, NodeWriter> slowNodes =
        new LinkedHashMap<>(Maps.filterValues(nodes, node -> !node.isIdle()));
    Predicate<ReplicaWrite> isOnIdleNode =
        replica -> replica.isUsable() && !slowNodes.containsKey(replica.nodeId);
    if (pinner == null || !tablets.hasMajorities(isOnIdleNode)) {
      return;
    }
    isExcludingMinority = true;
    var _ =
        pinner
            .pinOnly(isOnIdleNode)
            .thenAcceptAsync(
                hasMajorities -> {
                  isExcludingMinority = false;
                  pinner.pinUsableReplicas();
                  if (hasMajorities) {
                    slowNodes.values().stream()
                        .filter(node -> !node.isIdle())
                        .forEach(node -> node.stopWriting("the node was too slow for the load"));
                    handleProgress(/* replicaFailed= */ true);
                  }
                },
                context.loop());
  }

  private void stopBusyNodes(String reason) {
    for (NodeWriter node : nodes.values()) {
      if (!node.isIdle()) {
        node.stopWriting(reason);
      }
    }
  }

  private void failWrites(YardmasterException cause) {
    failure = cause;
    for (PendingChunk chunk; (chunk = unwrittenChunks.poll()) != null; ) {
      chunk.getWritten().completeExceptionally(cause);
    }
    windowOpened.completeExceptionally(cause);
    minorityAwaited.completeExceptionally(cause);
  }

  private void checkTimeouts() {
    timer = context.loop().schedule(CHECK_INTERVAL, this::checkTimeouts);
    long nowNanos = context.loop().nanoTime();
    nodes.values().forEach(NodeWriter::stopIfDead);
    boolean isAwaited = !unwrittenChunks.isEmpty() || !windowOpened.isDone();
    if ((isAwaited || isInBackground) && nowNanos - deadlineNanos >= 0) {
      stopBusyNodes("no reply before the timeout");
    }
    if (!sealed && nowNanos - keepAliveNanos >= 0) {
      keepAliveNanos = nowNanos + KEEP_ALIVE_INTERVAL.toNanos();
      var _ = sendChunk(new Chunk.Rows(Map.of(), Map.of(), WriteEffects.NONE), TabletWrite::isOpen);
    }
    if (pinner != null && !isInBackground) {
      pinner.renewPins();
    }
    // A node can stop without a reply, and a new layout can lack a replica that a chunk needs.
    handleProgress(/* replicaFailed= */ true);
  }
}
