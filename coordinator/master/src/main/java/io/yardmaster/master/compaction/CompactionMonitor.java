package io.yardmaster.master.compaction;

import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.term.Term;
import io.yardmaster.protocol.GetCountersRequest;
import io.yardmaster.protocol.Status;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Feeds the {@link CompactionThrottle}. While compaction keeps up, it calls no node. */
public final class CompactionMonitor {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /**
   * So many nodes are polled besides the starving ones, to tell a slow node from a busy cluster.
   */
  private static final int REFERENCE_NODE_COUNT = 16;

  private final Term term;
  private final NodeMonitor nodes;
  private final CompactionThrottle throttle = new CompactionThrottle();
  private final Set<Long> starvingNodeIds = new HashSet<>();
  private long publishedRowsetCount;
  private long updateNanos;

  public CompactionMonitor(Term term, NodeMonitor nodes) {
    this.term = term;
    this.nodes = nodes;
  }

  public void start() {
    updateNanos = term.nanoTime();
    term.scheduleRepeatedly(INTERVAL, this::updateThrottle);
  }

  public ThrottleStatus exchangeStatus(ThrottleRequest request) {
    throttle.resumeFrom(request.getPrevious());
    starvingNodeIds.addAll(request.getStarvingNodeIdsList());
    return throttle.getStatus();
  }

  public void countPublishedRowsets(int rowsetCount) {
    publishedRowsetCount += rowsetCount;
  }

  public NodeCapacities getCapacities() {
    return throttle.getCapacities();
  }

  private void updateThrottle() {
    List<Long> liveNodeIds =
        term.getImage().nodes().keySet().stream().filter(nodes::isAlive).toList();
    long nowNanos = term.nanoTime();
    throttle.recordPublishes(
        publishedRowsetCount, (nowNanos - updateNanos) / 1e9, liveNodeIds, nowNanos);
    publishedRowsetCount = 0;
    updateNanos = nowNanos;
    boolean isUnderPressure =
        !starvingNodeIds.isEmpty() || throttle.getStatus().getIntervalSeconds() > 0;
    for (int index = 0; isUnderPressure && index < liveNodeIds.size(); index++) {
      long nodeId = liveNodeIds.get(index);
      boolean isStarving = starvingNodeIds.contains(nodeId);
      if (isStarving || index < REFERENCE_NODE_COUNT) {
        pollNode(nodeId, isStarving);
      }
    }

    starvingNodeIds.clear();
  }

  private void pollNode(long nodeId, boolean isStarving) {
    term.callNode(
        term.newRequest(nodeId).setGetCounters(GetCountersRequest.getDefaultInstance()),
        INTERVAL,
        reply -> {
          if (reply.getStatus() == Status.OK) {
            throttle.recordCounters(nodeId, reply.getGetCounters(), isStarving, term.nanoTime());
          }
        });
  }
}
