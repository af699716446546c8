package io.yardmaster.jobs.replicacheck;

import io.yardmaster.jobs.proto.ReplicaCheckState;
import io.yardmaster.jobs.proto.ReplicaCheckState.Retry;
import io.yardmaster.jobs.proto.ReplicaCheckState.TabletKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The tablets with a voter that gave no digest, as of {@code nowMillis}. Each tablet has the same
 * time in every interval, so without retries a periodic outage would always skip the same ones.
 */
record RetryQueue(List<Retry> retries, long stepMillis, long nowMillis) {
  /** About 80 KiB of the job's progress. */
  static final int CAPACITY = 4_096;

  /** A full queue holds the pass back, but a node that never returns must not stop it. */
  static final int STEPS_UNTIL_EVICTABLE = 100;

  private static final int MAX_DELAY_DOUBLINGS = 10;

  /** The delay is one step after the first attempt, and then doubles. */
  List<TabletKey> listDueTablets() {
    return retries.stream()
        .filter(
            retry ->
                hasWaited(retry, 1 << Math.min(retry.getAttemptCount() - 1, MAX_DELAY_DOUBLINGS)))
        .map(Retry::getTablet)
        .toList();
  }

  /** Returns how many tablets can be added without evicting one that was attempted recently. */
  int getFreeCapacity() {
    return CAPACITY
        - (int) retries.stream().filter(retry -> !hasWaited(retry, STEPS_UNTIL_EVICTABLE)).count();
  }

  /** Stores the queue in {@code state}, after the attempts in {@code completenessByTablet}. */
  void recordAttempts(
      Map<TabletKey, Boolean> completenessByTablet, ReplicaCheckState.Builder state) {
    SequencedMap<TabletKey, Retry> queue = new LinkedHashMap<>();
    retries.forEach(retry -> queue.put(retry.getTablet(), retry));
    completenessByTablet.forEach(
        (tablet, isComplete) -> {
          Retry previous = queue.remove(tablet);
          if (!isComplete) {
            queue.put(
                tablet,
                Retry.newBuilder()
                    .setTablet(tablet)
                    .setAttemptCount(previous == null ? 1 : previous.getAttemptCount() + 1)
                    .setLastAttemptMillis(nowMillis)
                    .build());
          }
        });
    int evictedCount = Math.max(0, queue.size() - CAPACITY);
    state
        .setEvictedRetryCount(state.getEvictedRetryCount() + evictedCount)
        .clearRetries()
        .addAllRetries(queue.values().stream().skip(evictedCount).toList());
  }

  private boolean hasWaited(Retry retry, int stepCount) {
    return ReplicaCheck.getElapsedMillis(retry.getLastAttemptMillis(), nowMillis) / stepMillis
        >= stepCount;
  }
}
