package io.yardmaster.master.repair;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntSupplier;

/** Bounds the clones that each node sends or receives, so that repair leaves room for loads. */
final class CloneLimiter {
  /** Loads can wait for a voter to fill a gap, so that never queues behind full copies. */
  private static final int RESERVED_CATCH_UP_COUNT = 2;

  private record WaitingClone(
      long sourceNodeId, long destinationNodeId, boolean isCatchUp, Runnable start) {}

  private final IntSupplier maxClonesPerNode;
  private final Long2IntOpenHashMap cloneCountsByNode = new Long2IntOpenHashMap();

  /** Bounded by the number of concurrent repairs. */
  private final Queue<WaitingClone> waitingClones = new ArrayDeque<>();

  private int runningCount;
  private long finishedCount;

  CloneLimiter(IntSupplier maxClonesPerNode) {
    this.maxClonesPerNode = maxClonesPerNode;
  }

  /**
   * Runs {@code start} once both nodes have a free slot. The clone must end in {@link #release}.
   */
  void acquire(long sourceNodeId, long destinationNodeId, boolean isCatchUp, Runnable start) {
    int limit = maxClonesPerNode.getAsInt() + (isCatchUp ? RESERVED_CATCH_UP_COUNT : 0);
    if (cloneCountsByNode.get(sourceNodeId) < limit
        && cloneCountsByNode.get(destinationNodeId) < limit) {
      adjustCounts(sourceNodeId, destinationNodeId, 1);
      start.run();
    } else {
      waitingClones.add(new WaitingClone(sourceNodeId, destinationNodeId, isCatchUp, start));
    }
  }

  void release(long sourceNodeId, long destinationNodeId) {
    adjustCounts(sourceNodeId, destinationNodeId, -1);
    finishedCount++;
    startWaitingClones();
  }

  void startWaitingClones() {
    for (int remainingCount = waitingClones.size(); remainingCount > 0; remainingCount--) {
      WaitingClone clone = waitingClones.remove();
      acquire(clone.sourceNodeId(), clone.destinationNodeId(), clone.isCatchUp(), clone.start());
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
