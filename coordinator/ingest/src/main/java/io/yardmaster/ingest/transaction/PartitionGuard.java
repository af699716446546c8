package io.yardmaster.ingest.transaction;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.cluster.topology.Topology;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionWrite;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntPredicate;

/**
 * Refuses loads that could not become visible now. Once committed, such a load would tie its other
 * partitions to the stalled one, because a transaction becomes visible in all of them at once (S6).
 */
public final class PartitionGuard {
  /** Longer than a failover, during which every partition pauses. */
  private static final Duration STALL_THRESHOLD = Duration.ofSeconds(5);

  private static final int MAX_TRACKED_PARTITIONS = 10_000;

  /** When a partition was first seen with an unpublished commit above {@code visibleVersion}. */
  private record Backlog(long epoch, long visibleVersion, long startNanos) {}

  private final MetadataView metadata;
  private final Topology topology;
  private final EventLoop loop;
  private final SequencedMap<Long, Backlog> backlogs = new LinkedHashMap<>();

  PartitionGuard(MetadataView metadata, Topology topology, EventLoop loop) {
    this.metadata = metadata;
    this.topology = topology;
    this.loop = loop;
  }

  /**
   * Throws if a partition is dropped or stalled, or if one of its tablets lacks a live majority.
   */
  public void checkPartitions(Collection<Long> partitionIds) {
    loop.checkThread();
    MetadataImage image = metadata.getImage();
    for (long partitionId : partitionIds) {
      Partition partition = getLivePartition(image, partitionId);
      checkMajorities(partition);
      checkProgress(partition, image.epoch());
    }
  }

  /** Returns whether {@link #checkPartitions} would accept the partition. */
  public boolean isWritable(long partitionId) {
    try {
      checkPartitions(List.of(partitionId));
      return true;
    } catch (YardmasterException _) {
      return false;
    }
  }

  /** Returns the partition, or throws the retryable error of a load that raced its removal. */
  public static Partition getLivePartition(MetadataImage image, long partitionId) {
    Partition partition = image.partitions().get(partitionId);
    if (partition == null && image.catalog().rewrites().hasSuccessor(partitionId)) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "partitionId=%d was rewritten by ALTER TABLE during the load".formatted(partitionId));
    }
    if (partition == null || image.catalog().recycleBin().containsKey(partitionId)) {
      throw new YardmasterException(
          ErrorCode.TRANSACTION_ABORTED,
          "partitionId=%d was dropped or truncated during the load".formatted(partitionId));
    }
    return partition;
  }

  /** Like {@link #getLivePartition}, but follows a rewrite. Not for writes, which are by id. */
  public static Partition getPartitionOrSuccessor(MetadataImage image, long partitionId) {
    return getLivePartition(image, image.catalog().rewrites().resolveId(partitionId));
  }

  /** Starts the clock for partitions that have just got a version. */
  void recordCommit(List<PartitionWrite> writes) {
    loop.checkThread();
    MetadataImage image = metadata.getImage();
    for (PartitionWrite write : writes) {
      Partition partition = image.partitions().get(write.getPartitionId());
      if (partition != null && partition.visibleVersion() < write.getVersion()) {
        trackBacklog(partition, image.epoch());
      }
    }
  }

  private void checkMajorities(Partition partition) {
    TabletLayout layout = partition.layout();
    IntPredicate isAlive = slot -> topology.isAlive(layout.getNodeId(slot));
    for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
      if (!layout.hasMajority(bucket, isAlive)) {
        throw new YardmasterException(
            ErrorCode.REPLICA_UNAVAILABLE,
            "tabletId=%d of partition '%s' has no majority of %d live replicas"
                .formatted(
                    layout.getTabletId(bucket),
                    partition.definition().getName(),
                    layout.getMajority(bucket)));
      }
    }
  }

  private void checkProgress(Partition partition, long epoch) {
    if (partition.committedVersion() == partition.visibleVersion()) {
      return;
    }
    if (loop.nanoTime() - trackBacklog(partition, epoch).startNanos() > STALL_THRESHOLD.toNanos()) {
      throw new YardmasterException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "Partition '%s' has stayed at visibleVersion=%d for over %d s, with committedVersion=%d"
              .formatted(
                  partition.definition().getName(),
                  partition.visibleVersion(),
                  STALL_THRESHOLD.toSeconds(),
                  partition.committedVersion()));
    }
  }

  @CanIgnoreReturnValue
  private Backlog trackBacklog(Partition partition, long epoch) {
    Backlog backlog = backlogs.get(partition.id());
    if (backlog == null
        || backlog.epoch() != epoch
        || backlog.visibleVersion() != partition.visibleVersion()) {
      backlog = new Backlog(epoch, partition.visibleVersion(), loop.nanoTime());
    }
    backlogs.putLast(partition.id(), backlog);
    if (backlogs.size() > MAX_TRACKED_PARTITIONS) {
      backlogs.pollFirstEntry();
    }
    return backlog;
  }
}
