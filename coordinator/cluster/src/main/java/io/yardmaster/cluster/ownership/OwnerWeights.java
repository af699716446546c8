package io.yardmaster.cluster.ownership;

import com.google.common.collect.ImmutableMap;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The part of an equal share of work that each coordinator should own. It falls multiplicatively
 * while the coordinator's scheduling delay is far above its peers', whatever takes its CPU time,
 * and rises additively afterwards. Confined to one thread. See journal/slow-coordinators.md.
 */
final class OwnerWeights {
  /**
   * Below this weight, a coordinator groups no loads, owns no quiet table, and may lose any other.
   */
  static final double SLOW_WEIGHT = 0.5;

  private static final double MIN_WEIGHT = 0.1;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_PER_ROUND = 0.02;

  /** One pause, or one burst of loads, changes nothing. */
  private static final int MIN_SLOW_ROUND_COUNT = 3;

  // A slow coordinator's delay exceeds the reference by both of these. It recovers below half of
  // that excess.
  private static final double SLOW_EXCESS_SHARE = 1;
  private static final long SLOW_EXCESS_NANOS = Duration.ofMillis(3).toNanos();

  /** Beyond this reference the peers are saturated too, and a move would only add builds. */
  private static final long MAX_REFERENCE_NANOS = Duration.ofMillis(25).toNanos();

  // From the first number of coordinators on, and until they are fewer than the second, the master
  // has the weight 0: every read barrier, commit and publish waits for its network and its cores.
  private static final int DEDICATED_MASTER_COORDINATOR_COUNT = 6;
  private static final int MIN_DEDICATED_MASTER_COORDINATOR_COUNT = 4;

  /** Has only the weights below 1. */
  private final Map<String, Double> weightsByAddress = new TreeMap<>();

  private final Map<String, Integer> slowRoundCountsByAddress = new HashMap<>();
  private boolean isMasterDedicated;

  double getWeight(String address) {
    return weightsByAddress.getOrDefault(address, 1.0);
  }

  /** Returns the weights below 1, by RPC address. */
  ImmutableMap<String, Double> getReducedWeights() {
    return ImmutableMap.copyOf(weightsByAddress);
  }

  /**
   * Call it about once a second.
   *
   * @param coordinators those that serve, of which there is at least one
   * @param hasWork false if the owners' work is too little to cause or to relieve a delay
   */
  void updateWeights(List<CoordinatorStatus> coordinators, String masterAddress, boolean hasWork) {
    List<String> addresses = coordinators.stream().map(CoordinatorStatus::getRpcAddress).toList();
    weightsByAddress.keySet().retainAll(addresses);
    slowRoundCountsByAddress.keySet().retainAll(addresses);
    // The lower median, so that up to half of the coordinators can be slow.
    long referenceNanos =
        coordinators.stream()
            .mapToLong(CoordinatorStatus::getSchedulingDelayNanos)
            .sorted()
            .toArray()[(coordinators.size() - 1) / 2];
    double slowExcessNanos = SLOW_EXCESS_SHARE * referenceNanos + SLOW_EXCESS_NANOS;
    for (CoordinatorStatus coordinator : coordinators) {
      String address = coordinator.getRpcAddress();
      long excessNanos = hasWork ? coordinator.getSchedulingDelayNanos() - referenceNanos : 0;
      double weight = getWeight(address);
      if (excessNanos <= slowExcessNanos || referenceNanos > MAX_REFERENCE_NANOS) {
        slowRoundCountsByAddress.remove(address);
        weight += excessNanos <= slowExcessNanos / 2 ? INCREASE_PER_ROUND : 0;
      } else if (slowRoundCountsByAddress.merge(address, 1, Integer::sum) >= MIN_SLOW_ROUND_COUNT) {
        weight = Math.max(MIN_WEIGHT, weight * DECREASE_FACTOR);
      }
      if (weight < 1) {
        weightsByAddress.put(address, weight);
      } else {
        weightsByAddress.remove(address);
      }
    }
    isMasterDedicated =
        coordinators.size()
            >= (isMasterDedicated
                ? MIN_DEDICATED_MASTER_COORDINATOR_COUNT
                : DEDICATED_MASTER_COORDINATOR_COUNT);
    if (isMasterDedicated) {
      weightsByAddress.put(masterAddress, 0.0);
    }
  }
}
