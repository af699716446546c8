package io.yardmaster.master.placement;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.proto.NodeStatus;
import io.yardmaster.master.term.MasterSettings;
import io.yardmaster.master.term.Term;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Spreads replicas evenly over live nodes, on distinct hosts and racks as far as there are any. */
public final class ReplicaPlacer {
  /** Longer than a placement takes to reach the image. */
  private static final Duration SETTLE_TIME = Duration.ofSeconds(1);

  private final Term term;
  private final NodeMonitor nodes;
  private final RandomGenerator random;
  private final int highWatermarkPercent;

  /** By node id, including placements that are not journaled yet. Null until first needed. */
  private @Nullable Long2IntOpenHashMap replicaCounts;

  private long lastChangeNanos;

  public ReplicaPlacer(Term term, NodeMonitor nodes) {
    this.term = term;
    this.nodes = nodes;
    random = new SplittableRandom(term.getEnvironment().random().nextLong());
    highWatermarkPercent = term.getSetting(MasterSettings.DISK_HIGH_WATERMARK_PERCENT);
    lastChangeNanos = term.nanoTime() - SETTLE_TIME.toNanos();
  }

  /** Counts the replicas on each node. */
  public static Long2IntOpenHashMap countReplicas(MetadataImage image) {
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
    for (Partition partition : image.partitions().values()) {
      for (int slot = 0; slot < partition.layout().getSlotCount(); slot++) {
        counts.addTo(partition.layout().getNodeId(slot), 1);
      }
    }
    return counts;
  }

  /** Returns one placement for each new partition of {@code table}. */
  public List<Placement> placePartitions(Table table, int[] bucketCounts) {
    int replicationFactor = table.definition().getReplicationFactor();
    List<StorageNode> candidates = listCandidates(false);
    if (candidates.size() < replicationFactor) {
      candidates = listCandidates(true);
    }
    if (replicationFactor < 1 || candidates.size() < replicationFactor) {
      throw new YardmasterException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "Cannot place replication_num=%d replicas of table '%s' on %d live backends"
              .formatted(replicationFactor, table.name(), candidates.size()));
    }
    NodeRanking ranking =
        new NodeRanking(candidates, node -> getReplicaCount(node.getId()), random);
    List<Placement> placements = new ArrayList<>();
    for (int bucketCount : bucketCounts) {
      Placement.Builder placement = Placement.newBuilder().setReplicationFactor(replicationFactor);
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        List<StorageNode> chosen = new ArrayList<>();
        while (chosen.size() < replicationFactor) {
          chosen.add(ranking.chooseNode(chosen, 1).orElseThrow());
          placement.addNodeIds(chosen.getLast().getId());
          adjustReplicaCount(chosen.getLast().getId(), 1);
        }
      }
      placements.add(placement.build());
    }
    return placements;
  }

  /** Chooses a node for one more replica of {@code tablet}, away from the replicas that stay. */
  public Optional<StorageNode> chooseNode(Tablet tablet, LongPredicate isLeaving) {
    MetadataImage image = term.getImage();
    List<StorageNode> staying =
        tablet.replicas().stream()
            .filter(replica -> replica.isVoting() && !isLeaving.test(replica.nodeId()))
            .map(replica -> image.getNode(replica.nodeId()))
            .toList();
    List<StorageNode> candidates =
        listCandidates(true).stream().filter(node -> !tablet.hasReplicaOn(node.getId())).toList();
    return new NodeRanking(
            candidates,
            node ->
                isAboveWatermark(node.getId()) ? Integer.MAX_VALUE : getReplicaCount(node.getId()),
            random)
        .chooseNode(staying, 1);
  }

  public int getReplicaCount(long nodeId) {
    return getReplicaCounts().get(nodeId);
  }

  public void adjustReplicaCount(long nodeId, int difference) {
    getReplicaCounts().addTo(nodeId, difference);
    lastChangeNanos = term.nanoTime();
  }

  /** Corrects the estimates after purges and refused commands, unless they are more recent. */
  public void correctReplicaCounts(Long2IntOpenHashMap counts, long countedAtNanos) {
    if (countedAtNanos - lastChangeNanos >= SETTLE_TIME.toNanos()) {
      replicaCounts = counts.clone();
    }
  }

  public boolean isAboveWatermark(long nodeId) {
    NodeStatus status = nodes.getStatus(nodeId);
    return (status.getDiskTotalBytes() - status.getDiskAvailableBytes()) * 100
        > status.getDiskTotalBytes() * highWatermarkPercent;
  }

  /** Lists the nodes that may get replicas. */
  public List<StorageNode> listCandidates(boolean includeAboveWatermark) {
    return term.getImage().nodes().values().stream()
        .filter(
            node ->
                nodes.isAlive(node.getId())
                    && !node.getDecommissioning()
                    && (includeAboveWatermark || !isAboveWatermark(node.getId())))
        .toList();
  }

  private Long2IntOpenHashMap getReplicaCounts() {
    if (replicaCounts == null) {
      replicaCounts = countReplicas(term.getImage());
    }
    return replicaCounts;
  }
}
