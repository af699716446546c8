package io.yardmaster.storagenode.compaction;

/** Decides when a merge may start and end (P6). A rate of 0 is unlimited. Not thread-safe. */
public final class CompactionRates {
  /** The count falls only when a merge ends, so long merges would make it swing widely. */
  private static final double MAX_MERGE_SECONDS = 2;

  private static final int MAX_INPUT_COUNT = 1000;

  private final double replicaNanosPerRowset;
  private final double nodeNanosPerRowset;

  /** The time until which the node's rate is used up by the merges that have started. */
  private long reservedUntilNanos = System.nanoTime();

  public CompactionRates(double replicaRate, double nodeRate) {
    replicaNanosPerRowset = replicaRate == 0 ? 0 : 1e9 / replicaRate;
    nodeNanosPerRowset = nodeRate == 0 ? 0 : 1e9 / nodeRate;
  }

  int getMaxInputCount() {
    double rowsetCount =
        MAX_MERGE_SECONDS * 1e9 / Math.max(replicaNanosPerRowset, nodeNanosPerRowset);
    return (int) Math.clamp(rowsetCount + 1, MergePolicy.MIN_INPUT_COUNT, MAX_INPUT_COUNT);
  }

  /** Returns true if the node's rate would go unused before the next round of the compactor. */
  boolean canStartMerge(long nowNanos) {
    return reservedUntilNanos - nowNanos <= 2 * Compactor.ROUND_INTERVAL.toNanos();
  }

  /** Returns the time at which a merge that starts at {@code nowNanos} may end. */
  long startMerge(int inputCount, long nowNanos) {
    long nodeNanos =
        Math.max(0, reservedUntilNanos - nowNanos) + (long) ((inputCount - 1) * nodeNanosPerRowset);
    reservedUntilNanos = nowNanos + nodeNanos;
    return nowNanos + Math.max(nodeNanos, (long) ((inputCount - 1) * replicaNanosPerRowset));
  }
}
