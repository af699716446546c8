package io.yardmaster.ingest.transaction;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.yardmaster.cluster.proto.ReplicaPins;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.TabletWrite.ReplicaWrite;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes one transaction to every replica of the tablets that get a rowset. It proceeds on a
 * majority per tablet and finishes the other replicas in the background, so a slow node costs
 * neither latency nor a clone.
 */
final class ReplicaWriter {
  /** How many chunks a live node may fall behind before a streaming load waits for it. */
  static final int MAX_LAG_CHUNKS = 4;

  /** Only failures wait for this timer: replies drive the normal path. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** Empty items keep the rowsets of an idle streaming load open (W3). */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(30);

  /** Well below the time between two rounds of rebalancing. */
  private static final Duration PIN_INTERVAL = Duration.ofSeconds(1);

  /** Beyond either limit a slow replica is left to repair. */
  private static final Duration BACKGROUND_TIMEOUT = Duration.ofSeconds(10);

  private static final long MAX_BACKGROUND_BYTES = 32 << 20;

  private final TransactionContext context;
  private final WriteRowsRequest requestTemplate;
  private final @Nullable PrecommitRedoLogWriter redoLog;

  /** The written tablets, by partition id and bucket. */
  private final SortedMap<Long, SortedMap<Integer, TabletWrite>> tabletsByPartition =
      new TreeMap<>();

  private final List<TabletWrite> tablets = new ArrayList<>();
  private final Map<Long, NodeWriter> nodes = new LinkedHashMap<>();
  private EventLoop.Cancellable timer;
  private CompletableFuture<Void> chunkWritten = CompletableFuture.allOf();

  /** The tablets before this index have a majority for the current chunk. */
  private int writtenTabletCount;

  private int chunkCount;
  private long deadlineNanos;
  private long keepAliveNanos;
  private long pinNanos;
  private boolean sealed;
  private long backgroundBytes;

  /** {@code redoLog} gets every item, including the empty ones, which also take a sequence (W1). */
  ReplicaWriter(
      TransactionContext context,
      WriteRowsRequest requestTemplate,
      @Nullable PrecommitRedoLogWriter redoLog) {
    this.context = context;
    this.requestTemplate = requestTemplate;
    this.redoLog = redoLog;
    keepAliveNanos = context.loop().nanoTime() + KEEP_ALIVE_INTERVAL.toNanos();
    pinNanos = context.loop().nanoTime();
    timer = context.loop().schedule(CHECK_INTERVAL, this::checkTimeouts);
  }

  /**
   * Sends a chunk, after the previous one's future has completed normally.
   *
   * @param last stages the rowset of every written tablet
   * @return completes when a majority of each tablet's voting replicas has everything so far
   */
  CompletableFuture<Void> writeChunk(Chunk chunk, boolean last, long deadlineNanos) {
    context.loop().checkThread();
    updateLayouts();
    MetadataImage image = context.getImage();
    for (long partitionId : chunk.partitionIds()) {
      addTablets(PartitionGuard.getLivePartition(image, partitionId), chunk);
    }
    this.deadlineNanos = deadlineNanos;
    sealed = last;
    chunkCount++;
    chunkWritten = new CompletableFuture<>();
    sendChunk(chunk, _ -> last);
    if (chunkCount == 1 && !last) {
      pinReplicas();
    }
    handleProgress(/* replicaFailed= */ true);
    return chunkWritten;
  }

  /** Stops all writes and the timer, and fails the future of a chunk in flight. */
  void close() {
    context.loop().checkThread();
    timer.cancel();
    for (NodeWriter node : nodes.values()) {
      if (!node.isIdle()) {
        node.stopWriting("no reply before the timeout");
      }
    }
    context.backgroundBytes().addAndGet(-backgroundBytes);
    backgroundBytes = 0;
    if (!chunkWritten.isDone()) {
      chunkWritten.completeExceptionally(
          new YardmasterException(
              ErrorCode.TRANSACTION_ABORTED,
              "txnId=%d was aborted during a write".formatted(requestTemplate.getTxnId())));
    }
  }

  Set<Long> getNodeIds() {
    return nodes.keySet();
  }

  Set<Long> getPartitionIds() {
    return tabletsByPartition.keySet();
  }

  List<PartitionWrite> getPartitionWrites() {
    List<PartitionWrite> writes = new ArrayList<>();
    tabletsByPartition.forEach(
        (partitionId, partitionTablets) -> {
          Partition partition = PartitionGuard.getLivePartition(context.getImage(), partitionId);
          PartitionWrite.Builder write =
              PartitionWrite.newBuilder()
                  .setPartitionId(partitionId)
                  .setRowCount(
                      partitionTablets.values().stream().mapToLong(TabletWrite::getRowCount).sum());
          if (partitionTablets.size() < partition.layout().getBucketCount()) {
            write.addAllBuckets(partitionTablets.keySet());
          }
          writes.add(write.build());
        });
    return writes;
  }

  /**
   * Returns the evidence for the commit, relative to the current image: its id limit must cover
   * partitions created during the load, so replicas added during the load are excluded one by one.
   */
  StagedReplicas getStagedReplicas() {
    MetadataImage image = context.getImage();
    StagedReplicas.Builder evidence = StagedReplicas.newBuilder().setReplicaIdLimit(image.nextId());
    LongSet listedNodeIds = new LongOpenHashSet(nodes.size());
    for (Map.Entry<Long, NodeWriter> node : nodes.entrySet()) {
      long nodeId = node.getKey();
      ByteString incarnationId = node.getValue().getIncarnationId();
      if (!incarnationId.isEmpty()) {
        listedNodeIds.add(nodeId);
        evidence
            .addNodeIds(nodeId)
            .addIncarnationHashes(StagedAcknowledgments.hashIncarnation(incarnationId));
      }
    }
    LongSet stagedReplicaIds = getStagedReplicaIds();
    tabletsByPartition.forEach(
        (partitionId, partitionTablets) -> {
          TabletLayout layout = PartitionGuard.getLivePartition(image, partitionId).layout();
          for (int bucket : partitionTablets.keySet()) {
            for (int slot = layout.getFirstReplicaIndex(bucket);
                slot < layout.getEndSlot(bucket);
                slot++) {
              if (listedNodeIds.contains(layout.getNodeId(slot))
                  && !stagedReplicaIds.contains(layout.getReplicaId(slot))) {
                evidence.addExcludedReplicaIds(layout.getReplicaId(slot));
              }
            }
          }
        });
    return evidence.build();
  }

  private LongSet getStagedReplicaIds() {
    LongSet replicaIds = new LongOpenHashSet(tablets.size() * 3);
    for (TabletWrite tablet : tablets) {
      for (ReplicaWrite replica : tablet.getReplicas()) {
        if (tablet.hasAllItems(replica)) {
          replicaIds.add(replica.replicaId);
        }
      }
    }
    return replicaIds;
  }

  private void updateLayouts() {
    MetadataImage image = context.getImage();
    tabletsByPartition.forEach(
        (partitionId, partitionTablets) -> {
          Partition partition = image.partitions().get(partitionId);
          if (partition != null) {
            partitionTablets.values().forEach(tablet -> tablet.updateLayout(partition.layout()));
          }
        });
  }

  /** Asks the master not to move the replicas that this transaction cannot spare. */
  private void pinReplicas() {
    updateLayouts();
    Set<Long> partitionIds =
        Maps.filterValues(
                tabletsByPartition,
                partition -> !partition.values().stream().allMatch(TabletWrite::survivesMove))
            .keySet();
    ReplicaPins.Builder pins = ReplicaPins.newBuilder().addAllPartitionIds(partitionIds);
    if (context.getImage().supports(Feature.WRITTEN_REPLICA_PINS)) {
      tablets.stream()
          .flatMap(tablet -> tablet.getReplicas().stream())
          .filter(replica -> replica.failure == null)
          .forEach(replica -> pins.addWrittenReplicaIds(replica.replicaId));
    }
    if (pins.getPartitionIdsCount() + pins.getWrittenReplicaIdsCount() > 0) {
      context.cluster().master().pinReplicas(pins.build(), PIN_INTERVAL);
    }
  }

  /** Tablets that share a version counter each need a rowset, if only an empty one (W2, P2). */
  private void addTablets(Partition partition, Chunk chunk) {
    Map<Integer, TabletWrite> partitionTablets =
        tabletsByPartition.computeIfAbsent(partition.id(), _ -> new TreeMap<>());
    int lastBucket = partition.layout().getBucketCount() - 1;
    for (int bucket = 0; bucket <= lastBucket; bucket++) {
      // A commit that lists no bucket means all of them.
      boolean needsRowset =
          !partition.hasTabletCounters()
              || chunk.hasContent(partition.id(), bucket)
              || (bucket == lastBucket && partitionTablets.isEmpty());
      if (needsRowset && !partitionTablets.containsKey(bucket)) {
        TabletWrite tablet = new TabletWrite(partition, bucket);
        partitionTablets.put(bucket, tablet);
        tablets.add(tablet);
      }
    }
  }

  private void sendChunk(Chunk chunk, Predicate<TabletWrite> requiresItem) {
    for (TabletWrite tablet : tablets) {
      WriteItem.Builder item = tablet.createItem(chunk, requiresItem.test(tablet), sealed);
      if (item == null) {
        continue;
      }
      if (redoLog != null) {
        redoLog.addItem(tablet.getPartitionId(), tablet.getLayout(), item.build());
      }
      for (ReplicaWrite replica : tablet.getReplicas()) {
        if (replica.failure == null) {
          nodes
              .computeIfAbsent(
                  replica.nodeId,
                  id -> new NodeWriter(context, id, requestTemplate, this::handleProgress))
              .addItem(item.setReplicaId(replica.replicaId).build(), replica, chunkCount);
        }
      }
    }
    sendRequests();
  }

  /** The commit waits only for majorities, so their requests go first. */
  private void sendRequests() {
    for (TabletWrite tablet : tablets) {
      for (ReplicaWrite replica : tablet.listFirstMajority()) {
        NodeWriter node = nodes.get(replica.nodeId);
        if (node != null) {
          node.sendItems();
        }
      }
    }
    nodes.values().forEach(NodeWriter::sendItems);
  }

  private void handleProgress(boolean replicaFailed) {
    if (chunkWritten.isDone()) {
      if (sealed && nodes.values().stream().allMatch(NodeWriter::isIdle)) {
        close();
      }
      return;
    }
    if (replicaFailed) {
      writtenTabletCount = 0;
      try {
        tablets.forEach(TabletWrite::checkMajorityPossible);
      } catch (YardmasterException e) {
        chunkWritten.completeExceptionally(e);
        return;
      }
    }
    while (writtenTabletCount < tablets.size()
        && tablets.get(writtenTabletCount).hasMajorityWithAllItems()) {
      writtenTabletCount++;
    }
    if (writtenTabletCount < tablets.size()) {
      return;
    }
    if (sealed) {
      // The commit reads its evidence in this call, before a slow node can be given up.
      chunkWritten.complete(null);
      continueInBackground();
    } else if (nodes.values().stream()
        .noneMatch(node -> node.isBehind(chunkCount - MAX_LAG_CHUNKS))) {
      chunkWritten.complete(null);
    }
  }

  private void continueInBackground() {
    deadlineNanos = context.loop().nanoTime() + BACKGROUND_TIMEOUT.toNanos();
    backgroundBytes = nodes.values().stream().mapToLong(NodeWriter::getQueuedBytes).sum();
    if (backgroundBytes == 0
        || context.backgroundBytes().addAndGet(backgroundBytes) > MAX_BACKGROUND_BYTES) {
      close();
    }
  }

  private void checkTimeouts() {
    timer = context.loop().schedule(CHECK_INTERVAL, this::checkTimeouts);
    long nowNanos = context.loop().nanoTime();
    boolean awaitsInput = chunkWritten.isDone() && !sealed;
    boolean replicaFailed = false;
    for (NodeWriter node : nodes.values()) {
      replicaFailed |= node.stopIfDead();
      if (!awaitsInput && !node.isIdle() && nowNanos - deadlineNanos >= 0) {
        node.stopWriting("no reply before the timeout");
        replicaFailed = true;
      }
    }
    if (!sealed && nowNanos - keepAliveNanos >= 0) {
      keepAliveNanos = nowNanos + KEEP_ALIVE_INTERVAL.toNanos();
      sendChunk(new Chunk.Rows(Map.of(), Map.of(), WriteEffects.NONE), TabletWrite::isOpen);
    }
    if (!sealed && nowNanos - pinNanos >= 0) {
      pinNanos = nowNanos + PIN_INTERVAL.toNanos();
      pinReplicas();
      // Its new layouts may lack a replica that the chunk in flight needs.
      replicaFailed = true;
    }
    handleProgress(replicaFailed);
  }
}
