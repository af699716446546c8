package io.yardmaster.cluster.ownership;

import io.yardmaster.cluster.proto.CoordinatorStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The coordinators that can own work. One that the master stops hearing from stays among them for a
 * moment: a new master has heard from nobody, and a busy one misses heartbeats, while each change
 * of owner costs a key index and cache entries. Confined to one thread.
 */
public final class OwnerCandidates {
  /** Probes have found a dead coordinator long before, and its peers do its work meanwhile. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(3);

  private final Map<String, CoordinatorStatus> statusesByAddress = new TreeMap<>();
  private final Map<String, Long> silenceNanosByAddress = new HashMap<>();

  /**
   * Returns the candidates after the master's status of all {@code members}, ordered by RPC
   * address. One that has been removed, or says that it no longer serves, leaves at once.
   */
  public List<CoordinatorStatus> updateCandidates(List<CoordinatorStatus> members, long nowNanos) {
    Set<String> addresses = new HashSet<>();
    for (CoordinatorStatus member : members) {
      String address = member.getRpcAddress();
      if (member.getAlive()) {
        silenceNanosByAddress.remove(address);
        if (member.getServing()) {
          statusesByAddress.put(address, member);
          addresses.add(address);
        }
      } else if (nowNanos - silenceNanosByAddress.computeIfAbsent(address, _ -> nowNanos)
          < GRACE_PERIOD.toNanos()) {
        addresses.add(address);
      }
    }
    statusesByAddress.keySet().retainAll(addresses);
    silenceNanosByAddress.keySet().retainAll(statusesByAddress.keySet());
    return List.copyOf(statusesByAddress.values());
  }
}
