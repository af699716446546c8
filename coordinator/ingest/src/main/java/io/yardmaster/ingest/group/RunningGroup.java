package io.yardmaster.ingest.group;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A group between its start and the decision on its transaction. Its predecessors are the groups
 * that were running in its partitions when it started. It writes beside them, but commits after
 * them.
 */
final class RunningGroup {
  private final LoadGroup group;
  private final long startNanos;
  private final long inFlightBytes;
  private final CompletableFuture<Void> predecessorsFinished;
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private volatile boolean exclusive;

  RunningGroup(LoadGroup group, long startNanos, List<RunningGroup> predecessors) {
    this.group = group;
    this.startNanos = startNanos;
    inFlightBytes = sumRowBytes(group, predecessors);
    exclusive = group.getFirstLoad().mayLookUpKeys();
    predecessorsFinished =
        CompletableFuture.allOf(
            predecessors.stream()
                .map(earlier -> earlier.finished)
                .toArray(CompletableFuture<?>[]::new));
  }

  static long sumRowBytes(LoadGroup group, List<RunningGroup> predecessors) {
    return group.getRowBytes()
        + predecessors.stream().mapToLong(earlier -> earlier.group.getRowBytes()).sum();
  }

  /** Returns the bytes of its own rows and of its predecessors' rows. */
  long getInFlightBytes() {
    return inFlightBytes;
  }

  LoadGroup getGroup() {
    return group;
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Fails if a predecessor's loads are written again, which this group must not overtake. */
  CompletableFuture<Void> getPredecessorsFinished() {
    return predecessorsFinished;
  }

  /** Keeps later groups of its partitions from starting. Thread-safe. */
  void markExclusive() {
    exclusive = true;
  }

  boolean isExclusive() {
    return exclusive;
  }

  /** {@code isRepeated} tells whether some of its loads have returned to the queue. */
  void finish(boolean isRepeated) {
    if (isRepeated) {
      finished.completeExceptionally(
          new YardmasterException(
              ErrorCode.TRANSACTION_ABORTED,
              "an earlier group of its partitions is written again"));
    } else {
      finished.complete(null);
    }
  }
}
