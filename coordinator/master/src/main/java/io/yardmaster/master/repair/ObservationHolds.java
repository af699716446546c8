package io.yardmaster.master.repair;

import io.micrometer.core.instrument.Counter;
import io.yardmaster.master.context.CommitGate;
import io.yardmaster.master.context.MasterContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Decides when repairs may hold a table's commits back. Under continuous loads, a slow node's reply
 * is outdated when it arrives, and replay would never accept it as evidence (S9).
 *
 * <p>The repairs that wait share one hold, and holds take at most a quarter of the time.
 */
final class ObservationHolds {
  /** Covers two round trips to the slowest node that still counts as alive. */
  private static final Duration LEASE = Duration.ofSeconds(5);

  private static final int COOLDOWN_FACTOR = 3;

  private final MasterContext masterContext;
  private final Counter holdCounter;

  /** The repairs that wait for the next hold, for each table in a hold or its cooldown. */
  private final Map<Long, List<Consumer<Runnable>>> waitingRepairsByTableId = new HashMap<>();

  ObservationHolds(MasterContext masterContext) {
    this.masterContext = masterContext;
    holdCounter =
        masterContext.getEnvironment().meterRegistry().counter("yardmaster.master.repair.pauses");
  }

  /** Calls {@code repair} once a hold has begun. It must run its argument exactly once. */
  void requestHold(long tableId, Consumer<Runnable> repair) {
    List<Consumer<Runnable>> waitingRepairs = waitingRepairsByTableId.get(tableId);
    if (waitingRepairs == null) {
      acquireHold(tableId, List.of(repair));
    } else {
      waitingRepairs.add(repair);
    }
  }

  private void acquireHold(long tableId, List<Consumer<Runnable>> repairs) {
    holdCounter.increment();
    waitingRepairsByTableId.put(tableId, new ArrayList<>());
    masterContext
        .getCommitGate()
        .acquireHold(
            new CommitGate.HoldRequest(
                CommitGate.Reason.REPLICA_OBSERVATION, Set.of(tableId), LEASE),
            hold -> {
              long startNanos = masterContext.nanoTime();
              hold.addReleaseListener(
                  () ->
                      masterContext.schedule(
                          Duration.ofNanos(
                              COOLDOWN_FACTOR * (masterContext.nanoTime() - startNanos)),
                          () -> finishCooldown(tableId)));
              AtomicInteger remainingCount = new AtomicInteger(repairs.size());
              Runnable release =
                  () -> {
                    if (remainingCount.decrementAndGet() == 0) {
                      hold.release();
                    }
                  };
              repairs.forEach(repair -> repair.accept(release));
            });
  }

  private void finishCooldown(long tableId) {
    List<Consumer<Runnable>> repairs = waitingRepairsByTableId.remove(tableId);
    if (repairs != null && !repairs.isEmpty()) {
      acquireHold(tableId, repairs);
    }
  }
}
