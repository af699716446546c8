package io.yardmaster.master.compaction;

import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.protocol.GetCountersReply;
import io.yardmaster.protocol.GetCountersRequest;
import io.yardmaster.protocol.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Feeds the {@link CompactionState}. While compaction keeps up, it calls no node. */
public final class CompactionMonitor {
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);

  /** Merges end in steps, so a rate over a shorter time is too imprecise. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(4);

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final CompactionState state = new CompactionState();
  private long publishedRowsetCount;
  private long updateNanos;
  private long pollNanos;

  public CompactionMonitor(MasterContext masterContext, NodeMonitor nodes) {
    this.masterContext = masterContext;
    this.nodes = nodes;
  }

  public void start() {
    updateNanos = masterContext.nanoTime();
    pollNanos = updateNanos;
    masterContext.scheduleRepeatedly(UPDATE_INTERVAL, this::updateBacklog);
    masterContext.scheduleRepeatedly(POLL_INTERVAL, this::pollNodes);
  }

  public ThrottleStatus exchangeStatus(ThrottleRequest request) {
    return state.exchangeStatus(request);
  }

  public void countPublishedRowsets(int rowsetCount) {
    publishedRowsetCount += rowsetCount;
  }

  public NodeCapacities getCapacities() {
    return state.getCapacities();
  }

  private void updateBacklog() {
    long nowNanos = masterContext.nanoTime();
    state.recordPublishes(publishedRowsetCount, (nowNanos - updateNanos) / 1e9, listLiveNodeIds());
    publishedRowsetCount = 0;
    updateNanos = nowNanos;
  }

  private void pollNodes() {
    double elapsedSeconds = (masterContext.nanoTime() - pollNanos) / 1e9;
    pollNanos = masterContext.nanoTime();
    Map<Long, GetCountersReply> countersByNodeId = new HashMap<>();
    for (long nodeId : state.needsCounters() ? listLiveNodeIds() : List.<Long>of()) {
      masterContext.callNode(
          masterContext.newRequest(nodeId).setGetCounters(GetCountersRequest.getDefaultInstance()),
          POLL_INTERVAL,
          reply -> {
            if (reply.getStatus() == Status.OK) {
              countersByNodeId.put(nodeId, reply.getGetCounters());
            }
          });
    }
    // A later reply would distort its node's rate.
    masterContext.schedule(
        UPDATE_INTERVAL, () -> state.recordCounters(countersByNodeId, elapsedSeconds));
  }

  private List<Long> listLiveNodeIds() {
    return masterContext.getImage().nodes().keySet().stream().filter(nodes::isAlive).toList();
  }
}
