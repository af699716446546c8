package io.yardmaster.master.catalog;

import com.google.common.collect.Lists;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.repair.RepairScheduler;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.ReplicasCreated;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Schema;
import io.yardmaster.protocol.Status;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the replicas of journaled partitions, and journals that a partition can take loads once
 * each of its tablets has a majority. Repair creates the remaining replicas.
 */
public final class ReplicaCreator {
  /** How long a round waits for its slowest node once the majorities exist. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** A round occupies the master's loop for a few milliseconds, and the nodes for little longer. */
  private static final int TARGET_REPLICAS_PER_ROUND = 8_192;

  /** Bounds the delay that an unresponsive node causes in each round. */
  private static final Duration MAX_ROUND_INTERVAL = Duration.ofMillis(100);

  private final MasterContext masterContext;
  private final RepairScheduler repairs;
  private final NodeCommands nodeCommands;
  private final LongSet partitionIdsInProgress = new LongOpenHashSet();

  public ReplicaCreator(
      MasterContext masterContext, RepairScheduler repairs, NodeCommands nodeCommands) {
    this.masterContext = masterContext;
    this.repairs = repairs;
    this.nodeCommands = nodeCommands;
  }

  /** Idempotent: skips partitions that are created, purged or already in progress. */
  void createReplicas(List<Long> partitionIds) {
    Map<Long, Queue<Long>> partitionIdsByOwner = new TreeMap<>();
    for (long partitionId : partitionIds) {
      Partition partition = masterContext.getImage().partitions().get(partitionId);
      if (partition != null && !partition.created() && partitionIdsInProgress.add(partitionId)) {
        // The partitions of one round share their schema.
        long ownerId =
            Companions.isSegment(partition)
                ? partition.definition().getCompanionId()
                : Rewrites.isTarget(partition) ? partition.id() : partition.tableId();
        partitionIdsByOwner.computeIfAbsent(ownerId, _ -> new ArrayDeque<>()).add(partitionId);
      }
    }
    partitionIdsByOwner.values().forEach(this::startNextRound);
  }

  private void startNextRound(Queue<Long> remainingPartitionIds) {
    List<Partition> partitions = new ArrayList<>();
    int replicaCount = 0;
    while (replicaCount < TARGET_REPLICAS_PER_ROUND && !remainingPartitionIds.isEmpty()) {
      long partitionId = remainingPartitionIds.remove();
      Partition partition = masterContext.getImage().partitions().get(partitionId);
      if (partition == null) {
        partitionIdsInProgress.remove(partitionId);
      } else {
        partitions.add(partition);
        replicaCount += partition.layout().getSlotCount();
      }
    }
    if (!partitions.isEmpty()) {
      new Round(partitions, remainingPartitionIds).sendCreateRequests();
    }
  }

  /** One attempt to create partitions of one table. */
  private final class Round {
    private final List<Partition> partitions;
    private @Nullable Queue<Long> remainingPartitionIds;
    private final LongSet createdReplicaIds = new LongOpenHashSet();
    private int pendingCount;
    private boolean finished;

    Round(List<Partition> partitions, Queue<Long> remainingPartitionIds) {
      this.partitions = partitions;
      this.remainingPartitionIds = remainingPartitionIds;
    }

    void sendCreateRequests() {
      Schema schema = masterContext.getImage().getTableOf(partitions.getFirst()).toStorageSchema();
      Map<Long, List<ReplicaDefinition>> replicasByNode = new TreeMap<>();
      for (Partition partition : partitions) {
        for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
          for (Replica replica : partition.layout().getTablet(bucket).replicas()) {
            replicasByNode
                .computeIfAbsent(replica.nodeId(), _ -> new ArrayList<>())
                .add(NodeCommands.defineReplica(partition, bucket, replica.id(), schema));
          }
        }
      }
      pendingCount = replicasByNode.size();
      replicasByNode.forEach(
          (nodeId, replicas) -> nodeCommands.createReplicas(nodeId, replicas, this::handleReply));
      masterContext.schedule(CHECK_INTERVAL, this::finishIfMajoritiesExist);
      masterContext.schedule(MAX_ROUND_INTERVAL, this::startSuccessor);
    }

    private void startSuccessor() {
      if (remainingPartitionIds != null) {
        startNextRound(remainingPartitionIds);
        remainingPartitionIds = null;
      }
    }

    private void handleReply(Reply reply) {
      for (ReplicaResult result : reply.getCreateReplicas().getResultsList()) {
        if (result.getStatus() == Status.OK) {
          createdReplicaIds.add(result.getReplicaId());
        }
      }
      if (--pendingCount == 0 && !finished) {
        finish();
      }
    }

    private void finishIfMajoritiesExist() {
      if (finished) {
        return;
      }
      if (partitions.stream().allMatch(this::hasMajorities)) {
        finish();
      } else {
        masterContext.schedule(CHECK_INTERVAL, this::finishIfMajoritiesExist);
      }
    }

    private void finish() {
      finished = true;
      startSuccessor();
      List<Partition> created = partitions.stream().filter(this::hasMajorities).toList();
      if (created.isEmpty()) {
        retryLater();
        return;
      }
      ReplicasCreated.Builder record =
          ReplicasCreated.newBuilder().addAllPartitionIds(Lists.transform(created, Partition::id));
      masterContext.propose(
          JournalRecord.newBuilder().setReplicasCreated(record),
          _ -> {
            created.forEach(this::repairMissingReplicas);
            retryLater();
          });
    }

    private void retryLater() {
      List<Long> partitionIds = Lists.transform(partitions, Partition::id);
      masterContext.schedule(
          CHECK_INTERVAL,
          () -> {
            partitionIdsInProgress.removeAll(partitionIds);
            createReplicas(partitionIds);
          });
    }

    private boolean hasMajorities(Partition partition) {
      TabletLayout layout = partition.layout();
      return IntStream.range(0, layout.getBucketCount())
          .allMatch(
              bucket ->
                  layout.hasMajority(
                      bucket, slot -> createdReplicaIds.contains(layout.getReplicaId(slot))));
    }

    private void repairMissingReplicas(Partition partition) {
      for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
        if (!partition.layout().getTablet(bucket).replicas().stream()
            .allMatch(replica -> createdReplicaIds.contains(replica.id()))) {
          repairs.checkTablet(partition.id(), bucket);
        }
      }
    }
  }
}
