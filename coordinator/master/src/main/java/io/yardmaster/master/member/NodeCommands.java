package io.yardmaster.master.member;

import com.google.common.collect.Iterators;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionWrites;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.WrittenTablet;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.AbortTransactionsRequest;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.protocol.PublishVersionsRequest;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.ReplicaKey;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Schema;
import io.yardmaster.protocol.SetCompactionLimitsRequest;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.TransactionVersions;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Sends the commands that several components need. Callers derive them from committed state (S2). A
 * command without a callback is not retried: if it is lost, the node's next report causes it again.
 */
public final class NodeCommands {
  /** Covers an fsync on a busy node. */
  public static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration COMPACTION_LIMIT_DELAY = Duration.ofMillis(500);

  /** About ten times as long as loading a row takes. */
  private static final long STAGGER_NANOS_PER_ROW = 20_000;

  private static final Duration MAX_STAGGER = Duration.ofSeconds(30);

  /** The fractional parts of its multiples are spread evenly, also for neighboring node ids. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  private final MasterContext masterContext;
  private final BiPredicate<Partition, Integer> isCompactionHeld;
  private final Long2ObjectMap<ReplicaCommandQueue> queuesByNode = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Long2LongMap> unsentLimitsByNode = new Long2ObjectOpenHashMap<>();

  /** Creates commands that hold no compaction back. */
  public NodeCommands(MasterContext masterContext) {
    this(masterContext, /* isCompactionHeld= */ (_, _) -> false);
  }

  /** {@code isCompactionHeld} gets a tablet's partition and bucket. */
  public NodeCommands(
      MasterContext masterContext, BiPredicate<Partition, Integer> isCompactionHeld) {
    this.masterContext = masterContext;
    this.isCompactionHeld = isCompactionHeld;
  }

  public static ReplicaDefinition defineReplica(
      Partition partition, int bucket, long replicaId, Schema schema) {
    return ReplicaDefinition.newBuilder()
        .setTableId(getStorageTableId(partition))
        .setPartitionId(partition.getStoragePartitionId(bucket))
        .setTabletId(partition.layout().getTabletId(bucket))
        .setReplicaId(replicaId)
        .setSchema(schema)
        .build();
  }

  private static long getStorageTableId(Partition partition) {
    if (CommitLogs.isCommitLog(partition)) {
      return CommitLogs.STORAGE_TABLE_ID;
    }
    return Companions.isSegment(partition) ? Companions.STORAGE_TABLE_ID : partition.tableId();
  }

  /** Returns the versions of a committed transaction that concern the replicas on one node. */
  public static TransactionVersions toVersions(
      MetadataImage image, TransactionStatus transaction, long nodeId) {
    TransactionVersions.Builder versions =
        TransactionVersions.newBuilder().setTxnId(transaction.getTxnId());
    long previousId = 0;
    for (PartitionWrite write : transaction.getPartitionsList()) {
      Partition partition = image.partitions().get(write.getPartitionId());
      if (partition == null) {
        continue;
      }
      for (int bucket : partition.listWrittenBuckets(write)) {
        long storagePartitionId = partition.getStoragePartitionId(bucket);
        if (storagePartitionId != previousId && partition.layout().findSlot(bucket, nodeId) >= 0) {
          versions.addPartitions(
              PartitionVersion.newBuilder()
                  .setPartitionId(storagePartitionId)
                  .setVersion(PartitionWrites.getTabletVersion(write, bucket)));
          previousId = storagePartitionId;
        }
      }
    }
    return versions.build();
  }

  /** Returns whether the process that {@code image} has registered sent {@code reply} (S3). */
  public static boolean isFromRegisteredProcess(MetadataImage image, long nodeId, Reply reply) {
    return reply.getEpoch() == image.epoch() && isAcknowledgment(image, nodeId, reply);
  }

  /**
   * Like {@link #isFromRegisteredProcess}, for a command that a node may have executed in an
   * earlier epoch. An earlier master's commands can still change such a node, but remove no
   * published version from a replica that the image has (S2).
   */
  public static boolean isAcknowledgment(MetadataImage image, long nodeId, Reply reply) {
    return reply.getStatus() == Status.OK
        && reply.getIncarnationId().equals(image.getNode(nodeId).getIncarnationId());
  }

  /** Reads {@code replicas} batch by batch, and skips those whose partition is purged by then. */
  public void createReplicas(
      long nodeId, Iterable<ReplicaDefinition> replicas, Consumer<Reply> callback) {
    getQueue(nodeId)
        .addCommand(
            Iterators.filter(
                replicas.iterator(),
                replica ->
                    masterContext.getImage().findPartitionByStorageId(replica.getPartitionId())
                        != null),
            (request, batch) -> request.getCreateReplicasBuilder().addAllReplicas(batch),
            callback);
  }

  public void dropReplicas(long nodeId, List<ReplicaInfo> replicas, Consumer<Reply> callback) {
    getQueue(nodeId)
        .addCommand(
            Iterators.transform(replicas.iterator(), NodeCommands::toKey),
            (request, batch) -> request.getDropReplicasBuilder().addAllReplicas(batch),
            callback);
  }

  public void publishVersions(
      long nodeId, List<TransactionVersions> transactions, Consumer<Reply> callback) {
    masterContext.callNode(
        masterContext
            .newRequest(nodeId)
            .setPublishVersions(
                PublishVersionsRequest.newBuilder().addAllTransactions(transactions)),
        TIMEOUT,
        callback);
  }

  public void abortTransactions(long nodeId, List<Long> txnIds) {
    masterContext.callNode(
        masterContext
            .newRequest(nodeId)
            .setAbortTransactions(AbortTransactionsRequest.newBuilder().addAllTxnIds(txnIds)),
        TIMEOUT,
        _ -> {});
  }

  public void getReplicas(
      long nodeId, GetReplicasRequest.Builder request, Consumer<Reply> callback) {
    masterContext.callNode(
        masterContext.newRequest(nodeId).setGetReplicas(request), TIMEOUT, callback);
  }

  /**
   * Lets a node compact a tablet up to its visible version. No load waits for it, so limits are
   * batched.
   */
  public void raiseCompactionLimit(long nodeId, Partition partition, int bucket) {
    if (PrecommitRedoLogs.isRedoLog(partition)) {
      // Merges would rewrite rows that are dropped soon, and hide the versions that extents name.
      return;
    }
    if (isCompactionHeld.test(partition, bucket)) {
      return;
    }
    Long2LongMap limits = unsentLimitsByNode.get(nodeId);
    if (limits == null) {
      limits = new Long2LongOpenHashMap();
      unsentLimitsByNode.put(nodeId, limits);
      masterContext.schedule(COMPACTION_LIMIT_DELAY, () -> sendCompactionLimits(nodeId));
    }
    limits.mergeLong(
        partition.getStoragePartitionId(bucket),
        partition.getVisibleTabletVersion(bucket),
        Math::max);
  }

  /**
   * Like {@link #raiseCompactionLimit}, but after a large load each node has a delay of its own.
   * Its replicas have equal rowsets, and would otherwise all start their largest merges together.
   */
  public void raiseCompactionLimitAfterLoad(long nodeId, WrittenTablet tablet, long loadRowCount) {
    Duration delay = computeStaggerDelay(nodeId, loadRowCount);
    if (delay.compareTo(COMPACTION_LIMIT_DELAY) < 0) {
      raiseCompactionLimit(nodeId, tablet.partition(), tablet.bucket());
    } else {
      masterContext.schedule(
          delay, () -> raiseCompactionLimit(nodeId, tablet.partition(), tablet.bucket()));
    }
  }

  static Duration computeStaggerDelay(long nodeId, long loadRowCount) {
    double periodNanos =
        Math.min((double) loadRowCount * STAGGER_NANOS_PER_ROW, (double) MAX_STAGGER.toNanos());
    return Duration.ofNanos((long) (periodNanos * (nodeId * GOLDEN_RATIO % 1)));
  }

  private void sendCompactionLimits(long nodeId) {
    SetCompactionLimitsRequest.Builder command = SetCompactionLimitsRequest.newBuilder();
    for (Long2LongMap.Entry limit : unsentLimitsByNode.remove(nodeId).long2LongEntrySet()) {
      command
          .addLimitsBuilder()
          .setPartitionId(limit.getLongKey())
          .setVersion(limit.getLongValue());
    }
    masterContext.callNode(
        masterContext.newRequest(nodeId).setSetCompactionLimits(command), TIMEOUT, _ -> {});
  }

  private ReplicaCommandQueue getQueue(long nodeId) {
    return queuesByNode.computeIfAbsent(
        nodeId,
        (long _) ->
            new ReplicaCommandQueue(
                () -> masterContext.newRequest(nodeId),
                (request, callback) -> masterContext.callNode(request, BATCH_TIMEOUT, callback)));
  }

  private static ReplicaKey toKey(ReplicaInfo replica) {
    return ReplicaKey.newBuilder()
        .setTabletId(replica.getTabletId())
        .setReplicaId(replica.getReplicaId())
        .build();
  }
}
