package io.yardmaster.cluster.ownership;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.OwnerPlan;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Orders the coordinators for each {@link WorkKey}: first those that the master has assigned to it,
 * then those assigned to its table, and then the others by rendezvous hashing of the table's id,
 * with {@code avoidedAddresses} last.
 *
 * <p>At feature level 3 there are no assignments, and peers of release 0.3.0 compute the first rank
 * with the same hash.
 */
record OwnerRanking(Map<WorkKey, List<String>> assignments, Set<String> avoidedAddresses) {
  /** The second owner of a cached query has its entries when the first one fails or is replaced. */
  static final int QUERY_OWNER_COUNT = 2;

  static OwnerRanking decodePlan(OwnerPlan plan) {
    Map<WorkKey, List<String>> assignments = new LinkedHashMap<>();
    for (OwnerPlan.Assignment assignment : plan.getAssignmentsList()) {
      assignments.put(
          new WorkKey(assignment.getTableId(), assignment.getQueryGroup()),
          List.copyOf(assignment.getAddressesList()));
    }
    return new OwnerRanking(assignments, Set.of());
  }

  /** Avoids the coordinators whose weight is below {@link OwnerWeights#SLOW_WEIGHT}. */
  OwnerRanking withWeights(Map<String, Double> weightsByAddress) {
    return new OwnerRanking(
        assignments,
        Set.copyOf(
            Maps.filterValues(weightsByAddress, weight -> weight < OwnerWeights.SLOW_WEIGHT)
                .keySet()));
  }

  OwnerPlan encodePlan() {
    OwnerPlan.Builder plan = OwnerPlan.newBuilder();
    assignments.forEach(
        (key, addresses) ->
            plan.addAssignmentsBuilder()
                .setTableId(key.tableId())
                .setQueryGroup(key.queryGroup())
                .addAllAddresses(addresses));
    return plan.build();
  }

  /** Leaves out the suspended ones of {@code liveCoordinators}, unless no other is live. */
  static List<String> listEligibleAddresses(List<CoordinatorStatus> liveCoordinators) {
    boolean areAllSuspended = Iterables.all(liveCoordinators, CoordinatorStatus::getSuspended);
    List<String> addresses = new ArrayList<>(liveCoordinators.size());
    for (CoordinatorStatus coordinator : liveCoordinators) {
      if (areAllSuspended || !coordinator.getSuspended()) {
        addresses.add(coordinator.getRpcAddress());
      }
    }
    return addresses;
  }

  /** Returns the first {@code count} of {@code addresses} for {@code key}, or all if fewer. */
  List<String> rankOwners(WorkKey key, List<String> addresses, int count) {
    int ownerCount = Math.min(count, addresses.size());
    List<String> owners = new ArrayList<>(ownerCount);
    for (WorkKey assignedKey : List.of(key, WorkKey.ofTable(key.tableId()))) {
      for (String address : assignments.getOrDefault(assignedKey, List.of())) {
        if (owners.size() < ownerCount
            && addresses.contains(address)
            && !owners.contains(address)) {
          owners.add(address);
        }
      }
    }
    while (owners.size() < ownerCount) {
      String next = null;
      for (String address : addresses) {
        if (!owners.contains(address)
            && (next == null || isRankedBefore(key.tableId(), address, next))) {
          next = address;
        }
      }
      owners.add(requireNonNull(next));
    }
    return owners;
  }

  private boolean isRankedBefore(long tableId, String address, String otherAddress) {
    if (avoidedAddresses.contains(address) != avoidedAddresses.contains(otherAddress)) {
      return avoidedAddresses.contains(otherAddress);
    }
    long score = computeScore(tableId, address);
    long otherScore = computeScore(tableId, otherAddress);
    return score > otherScore || (score == otherScore && address.compareTo(otherAddress) < 0);
  }

  private static long computeScore(long tableId, String address) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(tableId) + address.hashCode());
  }
}
