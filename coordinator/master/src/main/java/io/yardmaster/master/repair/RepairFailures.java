package io.yardmaster.master.repair;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Tablet;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Remembers what failed in earlier repairs, so that later ones choose other nodes. */
final class RepairFailures {
  /** After this time, a failed source or a replaced destination is tried again. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private record Link(long sourceNodeId, long destinationNodeId) {}

  private final MasterContext masterContext;

  /** By tablet and node id: when the first of the consecutive failed repairs ended. */
  private final Map<TabletKey, Map<Long, Long>> firstFailureNanos = new HashMap<>();

  private final Map<Link, Long> lastFailureNanosByLink = new HashMap<>();

  RepairFailures(MasterContext masterContext) {
    this.masterContext = masterContext;
  }

  /** Records an unfinished repair of {@code tablet}, in which {@code failedNodeIds} failed. */
  void recordRepair(TabletKey key, Tablet tablet, Set<Long> failedNodeIds) {
    Map<Long, Long> nanosByNodeId = firstFailureNanos.computeIfAbsent(key, _ -> new HashMap<>());
    nanosByNodeId
        .entrySet()
        .removeIf(
            failure ->
                tablet.hasReplicaOn(failure.getKey())
                    ? !failedNodeIds.contains(failure.getKey())
                    : masterContext.hasElapsed(RETENTION, failure.getValue()));
    failedNodeIds.forEach(nodeId -> nanosByNodeId.putIfAbsent(nodeId, masterContext.nanoTime()));
  }

  void removeTablet(TabletKey key) {
    firstFailureNanos.remove(key);
  }

  /** Returns whether the node has failed in each repair of the tablet for {@code duration}. */
  boolean hasFailedFor(TabletKey key, long nodeId, Duration duration) {
    Long nanos = firstFailureNanos.getOrDefault(key, Map.of()).get(nodeId);
    return nanos != null && masterContext.hasElapsed(duration, nanos);
  }

  void recordFailedClone(long sourceNodeId, long destinationNodeId) {
    lastFailureNanosByLink.put(new Link(sourceNodeId, destinationNodeId), masterContext.nanoTime());
  }

  void recordSuccessfulClone(long sourceNodeId, long destinationNodeId) {
    lastFailureNanosByLink.remove(new Link(sourceNodeId, destinationNodeId));
  }

  /** Returns the time since the last clone between the nodes failed, or the retention if more. */
  long getNanosSinceFailedClone(long sourceNodeId, long destinationNodeId) {
    Long nanos = lastFailureNanosByLink.get(new Link(sourceNodeId, destinationNodeId));
    return Math.min(
        RETENTION.toNanos(), nanos == null ? Long.MAX_VALUE : masterContext.nanoTime() - nanos);
  }
}
