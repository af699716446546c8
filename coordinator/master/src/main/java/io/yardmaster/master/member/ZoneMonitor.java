package io.yardmaster.master.member;

import com.google.common.collect.Sets;
import io.yardmaster.cluster.topology.ZoneStatus;
import io.yardmaster.master.context.MasterContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Tracks the zones that are lost. Their replicas stay where they are, because copying them would
 * take longer than most outages, and would slow down the zones that now carry all the traffic.
 */
final class ZoneMonitor {
  private final MasterContext masterContext;
  private final LongPredicate isAlive;
  private final Duration gracePeriod;
  private final Map<String, Long> returnNanosByZone = new HashMap<>();
  private Set<String> lostZones = Set.of();

  ZoneMonitor(MasterContext masterContext, LongPredicate isAlive, Duration gracePeriod) {
    this.masterContext = masterContext;
    this.isAlive = isAlive;
    this.gracePeriod = gracePeriod;
  }

  /** Must run whenever a node has died or returned, or the image's nodes have changed. */
  void updateZones() {
    Set<String> currentLostZones = new HashSet<>();
    for (ZoneStatus zone :
        ZoneStatus.listZones(masterContext.getImage().nodes().values(), isAlive)) {
      if (zone.isLost()) {
        currentLostZones.add(zone.name());
        masterContext.raiseAlert(
            getAlertKey(zone.name()),
            _ -> true,
            "Zone '%1$s' is lost: %2$d of its %3$d backends are dead. Their replicas are not rebuilt elsewhere. If it will not return, run ALTER SYSTEM DECOMMISSION ZONE '%1$s'"
                .formatted(zone.name(), zone.deadNodeCount(), zone.nodeCount()));
      }
    }
    for (String zone : Sets.difference(lostZones, currentLostZones)) {
      masterContext.clearAlert(getAlertKey(zone));
      returnNanosByZone.put(zone, masterContext.nanoTime());
    }
    lostZones = currentLostZones;
  }

  boolean isLost(String zone) {
    return lostZones.contains(zone);
  }

  /** A zone's nodes return one by one, so the last ones get a new grace period. */
  boolean retainsDeadNodes(String zone) {
    Long returnNanos = returnNanosByZone.get(zone);
    return isLost(zone)
        || (returnNanos != null && !masterContext.hasElapsed(gracePeriod, returnNanos));
  }

  private static String getAlertKey(String zone) {
    return "lost zone " + zone;
  }
}
