package io.yardmaster.master.compaction;

import io.yardmaster.admission.version.ClusterBacklog;
import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.protocol.GetCountersReply;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The cluster's backlog of rowsets, and the capacity at which it drains. Not thread-safe. */
public final class CompactionState {
  private final CapacityMeter meter = new CapacityMeter();
  private final ClusterBacklog backlog = new ClusterBacklog();
  private final Set<Long> backloggedNodeIds = new TreeSet<>();
  private int liveNodeCount;

  /** A master without a measurement continues from the last status that a coordinator got. */
  public ThrottleStatus exchangeStatus(ThrottleRequest request) {
    backloggedNodeIds.addAll(request.getBackloggedNodeIdsList());
    if (Double.isInfinite(meter.getTypicalCapacity())) {
      if (request.getPrevious().getNodeCapacity() == 0) {
        return ThrottleStatus.getDefaultInstance();
      }
      meter.restoreCapacity(request.getPrevious().getNodeCapacity());
      backlog.restoreDelay(request.getPrevious().getIntervalSeconds());
    }
    return ThrottleStatus.newBuilder()
        .setIntervalSeconds(backlog.getDelaySeconds())
        .setNodeCapacity(meter.getTypicalCapacity())
        .setMeasuredNodeCount(liveNodeCount)
        .build();
  }

  public void recordPublishes(
      long rowsetCount, double elapsedSeconds, Collection<Long> liveNodeIds) {
    liveNodeCount = liveNodeIds.size();
    if (liveNodeCount > 0) {
      backlog.addRowsets(
          rowsetCount, elapsedSeconds, liveNodeIds.stream().mapToDouble(meter::getCapacity).sum());
    }
  }

  /** Returns false while compaction keeps up. */
  public boolean needsCounters() {
    return !backloggedNodeIds.isEmpty() || backlog.getDelaySeconds() > 0;
  }

  /**
   * Takes the counters of the nodes that were polled, {@code elapsedSeconds} after the last call.
   */
  public void recordCounters(Map<Long, GetCountersReply> countersByNodeId, double elapsedSeconds) {
    meter.recordRound(countersByNodeId, backloggedNodeIds, elapsedSeconds);
    backloggedNodeIds.clear();
  }

  NodeCapacities getCapacities() {
    return meter.getCapacities();
  }
}
