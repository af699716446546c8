package io.yardmaster.master.repair;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;

/** Bounds the clones that each node sends or receives, so that repair leaves room for loads. */
final class CloneLimiter {
  private record WaitingClone(long sourceNodeId, long destinationNodeId, Runnable start) {}

  private final int maxClonesPerNode;
  private final Long2IntOpenHashMap cloneCountsByNode = new Long2IntOpenHashMap();

  /** Bounded by the number of concurrent repairs. */
  private final Queue<WaitingClone> waitingClones = new ArrayDeque<>();

  private int runningCount;
  private long finishedCount;

  CloneLimiter(int maxClonesPerNode) {
    this.maxClonesPerNode = maxClonesPerNode;
  }

  /**
   * Runs {@code start} once both nodes have a free slot. The clone must end in {@link #release}.
   */
  void acquire(long sourceNodeId, long destinationNodeId, Runnable start) {
    if (cloneCountsByNode.get(sourceNodeId) < maxClonesPerNode
        && cloneCountsByNode.get(destinationNodeId) < maxClonesPerNode) {
      adjustCounts(sourceNodeId, destinationNodeId, 1);
      start.run();
    } else {
      waitingClones.add(new WaitingClone(sourceNodeId, destinationNodeId, start));
    }
  }

  void release(long sourceNodeId, long destinationNodeId) {
    adjustCounts(sourceNodeId, destinationNodeId, -1);
    finishedCount++;
    for (int remainingCount = waitingClones.size(); remainingCount > 0; remainingCount--) {
      WaitingClone clone = waitingClones.remove();
      acquire(clone.sourceNodeId(), clone.destinationNodeId(), clone.start());
    }
  }

  int getRunningCount() {
    return runningCount;
  }

  long getFinishedCount() {
    return finishedCount;
  }

  private void adjustCounts(long sourceNodeId, long destinationNodeId, int difference) {
    cloneCountsByNode.addTo(sourceNodeId, difference);
    cloneCountsByNode.addTo(destinationNodeId, difference);
    runningCount += difference;
  }
}
