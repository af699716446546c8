package io.yardmaster.cluster.ownership;

import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.proto.Job;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the coordinators for each table by rendezvous hashing, so that when one comes or goes, only
 * its own tables move. This coordinator does the work of an owner that has failed a probe.
 *
 * <p>At feature level 3, peers of release 0.3.0 compute the first rank with the same hash.
 */
public final class RendezvousOwnership implements Ownership {
  private final String ownAddress;
  private final Supplier<List<CoordinatorStatus>> liveCoordinators;
  private final Predicate<String> isPeerHealthy;
  private final EventLoop clock;
  private final OwnerCounts ownerCounts = new OwnerCounts();

  /** {@code liveCoordinators} includes this one, and is ordered by RPC address. */
  public RendezvousOwnership(
      String ownAddress,
      Supplier<List<CoordinatorStatus>> liveCoordinators,
      Predicate<String> isPeerHealthy,
      EventLoop clock) {
    this.ownAddress = ownAddress;
    this.liveCoordinators = liveCoordinators;
    this.isPeerHealthy = isPeerHealthy;
    this.clock = clock;
  }

  /** Divides the coordinators evenly among the table's owners, each of which takes itself. */
  @Override
  public @Nullable String routeLoad(long tableId, long rowBytes, long maxGroupBytes) {
    List<CoordinatorStatus> coordinators = listEligibleOwners();
    int ownerCount =
        ownerCounts.recordLoad(
            tableId, rowBytes, maxGroupBytes, coordinators.size(), clock.nanoTime());
    return findPeer(coordinators, tableId, computeOwnRank(coordinators, tableId) % ownerCount);
  }

  /** All partitions of a table have its first owner, which has the rows of the grouped loads. */
  @Override
  public @Nullable String findDeltaOwner(long tableId, long partitionId) {
    return findPeer(listEligibleOwners(), tableId, /* rank= */ 0);
  }

  @Override
  public List<String> listEntryOwners() {
    return liveCoordinators.get().stream()
        .map(CoordinatorStatus::getRpcAddress)
        .filter(this::isHealthyPeer)
        .toList();
  }

  @Override
  public boolean hasBuildPrecedence(String peerAddress) {
    return peerAddress.compareTo(ownAddress) < 0;
  }

  @Override
  public Map<Long, String> planJobAssignments(
      Collection<Job> jobs, Collection<String> eligibleAddresses) {
    return JobBalancer.planAssignments(jobs, eligibleAddresses);
  }

  /** Leaves out suspended coordinators, also this one, unless no other is live. */
  private List<CoordinatorStatus> listEligibleOwners() {
    List<CoordinatorStatus> coordinators = liveCoordinators.get();
    for (int index = 0; index < coordinators.size(); index++) {
      if (coordinators.get(index).getSuspended()) {
        List<CoordinatorStatus> eligible =
            coordinators.stream().filter(status -> !status.getSuspended()).toList();
        return eligible.isEmpty() ? coordinators : eligible;
      }
    }
    return coordinators;
  }

  private @Nullable String findPeer(List<CoordinatorStatus> coordinators, long tableId, int rank) {
    String address = null;
    for (int step = 0; step <= rank; step++) {
      address = findSuccessor(coordinators, tableId, address);
    }
    return address != null && isHealthyPeer(address) ? address : null;
  }

  private boolean isHealthyPeer(String address) {
    return !address.equals(ownAddress) && isPeerHealthy.test(address);
  }

  /** Returns the address of the rank after {@code previous}, or of the first if that is null. */
  private static @Nullable String findSuccessor(
      List<CoordinatorStatus> coordinators, long tableId, @Nullable String previous) {
    String successor = null;
    for (int index = 0; index < coordinators.size(); index++) {
      String address = coordinators.get(index).getRpcAddress();
      if ((previous == null || isRankedBefore(tableId, previous, address))
          && (successor == null || isRankedBefore(tableId, address, successor))) {
        successor = address;
      }
    }
    return successor;
  }

  private int computeOwnRank(List<CoordinatorStatus> coordinators, long tableId) {
    int rank = 0;
    for (int index = 0; index < coordinators.size(); index++) {
      rank += isRankedBefore(tableId, coordinators.get(index).getRpcAddress(), ownAddress) ? 1 : 0;
    }
    return rank;
  }

  private static boolean isRankedBefore(long tableId, String address, String otherAddress) {
    long score = computeScore(tableId, address);
    long otherScore = computeScore(tableId, otherAddress);
    return score > otherScore || (score == otherScore && address.compareTo(otherAddress) < 0);
  }

  private static long computeScore(long tableId, String address) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(tableId) + address.hashCode());
  }
}
