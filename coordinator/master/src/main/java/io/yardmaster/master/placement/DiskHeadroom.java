package io.yardmaster.master.placement;

import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.protocol.Status;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The free space of the nodes' disks, less the clones that their heartbeats do not show yet. */
final class DiskHeadroom {
  /** After this time, a node is offered moves again: other tablets may be smaller. */
  private static final Duration REFUSAL_RETENTION = Duration.ofMinutes(10);

  /** Outlasts the time between two repairs of a replica that its full node keeps behind. */
  private static final Duration DISK_FULL_RETENTION = Duration.ofMinutes(1);

  /** A replica's {@code size_bytes} excludes the space that its node preallocates for a clone. */
  private static final double CLONE_OVERHEAD_FACTOR = 1.125;

  /** A node refuses writes somewhat above the free space that it reports afterwards. */
  private static final double FREE_SPACE_MARGIN_FACTOR = 1.5;

  private record Rejection(long sizeBytes, long timeNanos) {}

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final Long2LongOpenHashMap reservedBytesByNodeId = new Long2LongOpenHashMap();
  private final Map<Long, Rejection> rejectionsByNodeId = new HashMap<>();
  private final Map<Long, Long> diskFullNanosByNodeId = new HashMap<>();

  DiskHeadroom(MasterContext masterContext, NodeMonitor nodes) {
    this.masterContext = masterContext;
    this.nodes = nodes;
  }

  /** Returns the task to run at the end of the clone. */
  Runnable reserveBytes(long nodeId, long sizeBytes) {
    reservedBytesByNodeId.addTo(nodeId, sizeBytes);
    return () ->
        masterContext.schedule(
            masterContext.getSetting(MasterSettings.HEARTBEAT_INTERVAL).multipliedBy(2),
            () -> reservedBytesByNodeId.addTo(nodeId, -sizeBytes));
  }

  /** Returns whether the disk stays within {@code percent} with {@code sizeBytes} more. */
  boolean hasRoom(long nodeId, long sizeBytes, double percent) {
    NodeStatus status = nodes.getStatus(nodeId);
    double addedBytes = (reservedBytesByNodeId.get(nodeId) + sizeBytes) * CLONE_OVERHEAD_FACTOR;
    return (getUsedBytes(nodeId, status) + addedBytes) * 100
        <= status.getDiskTotalBytes() * percent;
  }

  /**
   * Returns whether a move would leave its destination with about as little free space as that at
   * which its source refuses writes. Nodes usually have the same {@code min_free_bytes}.
   */
  boolean spreadsRefusal(long sourceNodeId, long destinationNodeId, long sizeBytes) {
    NodeStatus source = nodes.getStatus(sourceNodeId);
    long minFreeBytes = (long) (source.getDiskAvailableBytes() * FREE_SPACE_MARGIN_FACTOR);
    return getUsedBytes(sourceNodeId, source) == source.getDiskTotalBytes()
        && !hasRoom(
            destinationNodeId,
            sizeBytes,
            100
                - minFreeBytes
                    * 100.0
                    / Math.max(1, nodes.getStatus(destinationNodeId).getDiskTotalBytes()));
  }

  /** Returns 0 before the node's first heartbeat. */
  double getUsagePercent(long nodeId) {
    NodeStatus status = nodes.getStatus(nodeId);
    return getUsedBytes(nodeId, status) * 100.0 / Math.max(1, status.getDiskTotalBytes());
  }

  void recordCloneStatus(long nodeId, Status status) {
    if (status == Status.DISK_FULL) {
      diskFullNanosByNodeId.put(nodeId, masterContext.nanoTime());
    } else if (status == Status.OK) {
      diskFullNanosByNodeId.remove(nodeId);
    }
  }

  /**
   * No heartbeat reveals {@code min_free_bytes}, so a disk above the watermark counts as entirely
   * used while it refuses clones. An emptier one may only have refused a large replica.
   */
  private long getUsedBytes(long nodeId, NodeStatus status) {
    long totalBytes = status.getDiskTotalBytes();
    long usedBytes = totalBytes - status.getDiskAvailableBytes();
    Long diskFullNanos = diskFullNanosByNodeId.get(nodeId);
    boolean isFull =
        diskFullNanos != null
            && !masterContext.hasElapsed(DISK_FULL_RETENTION, diskFullNanos)
            && usedBytes * 100.0 / Math.max(1, totalBytes)
                > masterContext.getSetting(MasterSettings.DISK_HIGH_WATERMARK_PERCENT);
    return isFull ? totalBytes : usedBytes;
  }

  void recordRefusal(long nodeId, long sizeBytes) {
    rejectionsByNodeId.put(nodeId, new Rejection(sizeBytes, masterContext.nanoTime()));
  }

  /** Returns the size of the replica for which the node recently had no room, or 0. */
  long getRefusedBytes(long nodeId) {
    Rejection rejection = rejectionsByNodeId.get(nodeId);
    return rejection == null || masterContext.hasElapsed(REFUSAL_RETENTION, rejection.timeNanos())
        ? 0
        : rejection.sizeBytes();
  }
}
