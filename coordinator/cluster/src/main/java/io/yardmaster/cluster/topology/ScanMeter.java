package io.yardmaster.cluster.topology;

import io.yardmaster.cluster.proto.ScannedRows;
import io.yardmaster.common.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What this coordinator's scans show: how long calls wait on each node, and which partitions they
 * read. Thread-safe. Concurrent samples may overwrite each other, which an average tolerates.
 */
public final class ScanMeter {
  private static final int AVERAGED_SAMPLE_COUNT = 4;
  private static final int AVERAGED_CLUSTER_SAMPLE_COUNT = 64;

  /** A node's average has half its weight after this time, so an avoided node is tried again. */
  private static final double HALF_WEIGHT_NANOS = 1e9;

  private static final class NodeState {
    final AtomicInteger openCallCount = new AtomicInteger();
    final AtomicInteger openStreamCount = new AtomicInteger();
    volatile double meanWaitNanos;
    volatile long sampleNanos;
  }

  private final EventLoop clock;
  private final Map<Long, NodeState> statesByNodeId = new ConcurrentHashMap<>();
  private final Map<Long, Long> rowCountsByPartitionId = new ConcurrentHashMap<>();

  /** The wait that the nodes have in common: the network, and this coordinator's own queues. */
  private volatile double baselineWaitNanos;

  ScanMeter(EventLoop clock) {
    this.clock = clock;
  }

  /** Counts a call as in flight until the result is run, which must happen exactly once. */
  public Runnable beginCall(long nodeId) {
    AtomicInteger openCallCount = getOrCreateState(nodeId).openCallCount;
    openCallCount.incrementAndGet();
    return openCallCount::decrementAndGet;
  }

  /**
   * Counts a fragment that has returned rows and has more, until the result is run, which must
   * happen exactly once. Its query may fail if the node stops.
   */
  public Runnable beginStream(long nodeId) {
    AtomicInteger openStreamCount = getOrCreateState(nodeId).openStreamCount;
    openStreamCount.incrementAndGet();
    return openStreamCount::decrementAndGet;
  }

  int getOpenStreamCount(long nodeId) {
    NodeState state = statesByNodeId.get(nodeId);
    return state == null ? 0 : state.openStreamCount.get();
  }

  /** Records how much longer than its operators' own time a fragment has taken. */
  public void recordWait(long nodeId, double waitNanos) {
    NodeState state = getOrCreateState(nodeId);
    double mean = getMeanWaitNanos(state);
    state.meanWaitNanos = mean + (waitNanos - mean) / AVERAGED_SAMPLE_COUNT;
    state.sampleNanos = clock.nanoTime();
    // The limit keeps a few overloaded nodes from raising the baseline to their level.
    double baseline = baselineWaitNanos;
    double sample = baseline == 0 ? waitNanos : Math.min(waitNanos, 2 * baseline);
    baselineWaitNanos = baseline + (sample - baseline) / AVERAGED_CLUSTER_SAMPLE_COUNT;
  }

  /** Returns about how long a further call would wait on the node. */
  public double estimateWaitNanos(long nodeId) {
    NodeState state = statesByNodeId.get(nodeId);
    if (state == null) {
      return baselineWaitNanos;
    }
    // A node with idle cores has no excess, however many calls it has.
    double mean = getMeanWaitNanos(state);
    return mean + Math.max(0, mean - baselineWaitNanos) * state.openCallCount.get();
  }

  public void recordScannedRows(long partitionId, long rowCount) {
    rowCountsByPartitionId.merge(partitionId, rowCount, Long::sum);
  }

  /** Returns the rows that were scanned since the previous call. */
  public List<ScannedRows> pollScannedRows() {
    List<ScannedRows> scans = new ArrayList<>();
    for (Long partitionId : List.copyOf(rowCountsByPartitionId.keySet())) {
      Long rowCount = rowCountsByPartitionId.remove(partitionId);
      if (rowCount != null) {
        scans.add(
            ScannedRows.newBuilder().setPartitionId(partitionId).setRowCount(rowCount).build());
      }
    }
    return scans;
  }

  void retainNodes(Set<Long> nodeIds) {
    statesByNodeId.keySet().retainAll(nodeIds);
  }

  private double getMeanWaitNanos(NodeState state) {
    double baseline = baselineWaitNanos;
    double mean = state.meanWaitNanos;
    double age = (clock.nanoTime() - state.sampleNanos) / HALF_WEIGHT_NANOS;
    return mean == 0 ? baseline : baseline + (mean - baseline) / (1 + age * age);
  }

  private NodeState getOrCreateState(long nodeId) {
    NodeState state = statesByNodeId.get(nodeId);
    return state != null ? state : statesByNodeId.computeIfAbsent(nodeId, _ -> new NodeState());
  }
}
