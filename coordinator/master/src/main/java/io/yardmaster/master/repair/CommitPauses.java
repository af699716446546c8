package io.yardmaster.master.repair;

import io.yardmaster.master.context.MasterContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Briefly holds a table's commits back for its repairs. Under continuous loads, a slow node's reply
 * is outdated when it arrives, and replay would never accept it as evidence (S9).
 *
 * <p>The repairs that wait share one pause, and pauses take at most a quarter of the time.
 */
final class CommitPauses {
  /** Covers two round trips to the slowest node that still counts as alive. */
  private static final Duration MAX_DURATION = Duration.ofSeconds(5);

  private static final int COOLDOWN_FACTOR = 3;

  private final MasterContext masterContext;

  /** The repairs that wait for the next pause, for each table in a pause or its cooldown. */
  private final Map<Long, List<Consumer<Runnable>>> waitingRepairsByTableId = new HashMap<>();

  private final Map<Long, Pause> pausesByTableId = new HashMap<>();

  CommitPauses(MasterContext masterContext) {
    this.masterContext = masterContext;
  }

  /** Calls {@code repair} once a pause has begun. It must run its argument exactly once. */
  void requestPause(long tableId, Consumer<Runnable> repair) {
    List<Consumer<Runnable>> waitingRepairs = waitingRepairsByTableId.get(tableId);
    if (waitingRepairs == null) {
      startPause(tableId, List.of(repair));
    } else {
      waitingRepairs.add(repair);
    }
  }

  /** Runs {@code commit} at once, or at the end of the table's pause. */
  void runCommit(long tableId, Runnable commit) {
    Pause pause = pausesByTableId.get(tableId);
    if (pause == null) {
      commit.run();
    } else {
      pause.heldCommits.add(commit);
    }
  }

  private void startPause(long tableId, List<Consumer<Runnable>> repairs) {
    Pause pause = new Pause(tableId, repairs.size());
    pausesByTableId.put(tableId, pause);
    waitingRepairsByTableId.put(tableId, new ArrayList<>());
    masterContext.schedule(MAX_DURATION, pause::finish);
    repairs.forEach(repair -> repair.accept(pause::release));
  }

  private void finishCooldown(long tableId) {
    List<Consumer<Runnable>> repairs = waitingRepairsByTableId.remove(tableId);
    if (repairs != null && !repairs.isEmpty()) {
      startPause(tableId, repairs);
    }
  }

  private final class Pause {
    private final long tableId;
    private final long startNanos = masterContext.nanoTime();
    private final List<Runnable> heldCommits = new ArrayList<>();
    private int repairCount;

    Pause(long tableId, int repairCount) {
      this.tableId = tableId;
      this.repairCount = repairCount;
    }

    void release() {
      if (--repairCount == 0) {
        finish();
      }
    }

    void finish() {
      if (pausesByTableId.remove(tableId, this)) {
        masterContext.schedule(
            Duration.ofNanos(COOLDOWN_FACTOR * (masterContext.nanoTime() - startNanos)),
            () -> finishCooldown(tableId));
        heldCommits.forEach(Runnable::run);
      }
    }
  }
}
