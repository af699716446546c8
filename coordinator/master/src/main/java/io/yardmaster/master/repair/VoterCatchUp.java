package io.yardmaster.master.repair;

import io.yardmaster.master.context.MasterSettings;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Fills the gaps of a tablet's voters while its repair waits for a slot, for a paused node or for a
 * clone, which can take hours. Loads stall as soon as two voters have a gap.
 *
 * <p>It changes no replica set, so it can run beside that repair. It does not retry: the tablet is
 * still due for its repair, and the publisher keeps naming it while loads wait.
 */
final class VoterCatchUp {
  private final RepairContext context;

  /** For each tablet, the id of the replica that its repair is cloning to, or 0. */
  private final SequencedMap<TabletKey, Long> queuedTablets = new LinkedHashMap<>();

  private final Set<TabletKey> runningTablets = new HashSet<>();

  VoterCatchUp(RepairContext context) {
    this.context = context;
  }

  void checkVoters(TabletKey key, long excludedReplicaId) {
    if (!runningTablets.contains(key)) {
      queuedTablets.put(key, excludedReplicaId);
      startQueuedTablets();
    }
  }

  private void startQueuedTablets() {
    while (runningTablets.size() < getMaxRunningCount() && !queuedTablets.isEmpty()) {
      Map.Entry<TabletKey, Long> tablet = queuedTablets.sequencedEntrySet().removeFirst();
      runningTablets.add(tablet.getKey());
      TabletRepair repair =
          new TabletRepair(
              context,
              tablet.getKey(),
              /* move= */ null,
              planner -> planner.planVoterCatchUp(tablet.getValue()),
              /* skipsStragglers= */ true,
              _ -> {
                runningTablets.remove(tablet.getKey());
                startQueuedTablets();
              });
      context.masterContext().execute(repair::observeReplicas);
    }
  }

  private int getMaxRunningCount() {
    return context.masterContext().getSetting(MasterSettings.MAX_CONCURRENT_REPAIRS);
  }
}
