package io.yardmaster.cluster;

import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.CoordinatorSettings;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Assigns each table to one live coordinator, which groups its loads and reads its before images.
 * Coordinators may disagree for a moment, so no safety rule depends on it. Thread-safe.
 */
public final class TableOwnership {
  private final ClusterContext cluster;
  private final String ownAddress;

  public TableOwnership(ClusterContext cluster) {
    this.cluster = cluster;
    ownAddress = cluster.settings().get(CoordinatorSettings.RPC_ADDRESS);
  }

  /** Returns the owner's RPC address, unless it is this coordinator or has failed a probe. */
  public Optional<String> findRemoteOwner(long tableId) {
    return findRemoteOwner(tableId, /* ownerCount= */ 1);
  }

  /**
   * Divides the coordinators evenly among {@code ownerCount} owners, each of which takes itself.
   */
  public Optional<String> findRemoteOwner(long tableId, int ownerCount) {
    // Rendezvous hashing: when a coordinator comes or goes, only its own tables move.
    List<String> addresses =
        cluster.health().getLiveCoordinators().stream()
            .map(CoordinatorStatus::getRpcAddress)
            .sorted(
                Comparator.<String>comparingLong(
                        address ->
                            HashCommon.murmurHash3(
                                HashCommon.murmurHash3(tableId) + address.hashCode()))
                    .reversed())
            .toList();
    return addresses.stream()
        .skip(Math.max(0, addresses.indexOf(ownAddress)) % ownerCount)
        .findFirst()
        .filter(
            address -> !address.equals(ownAddress) && cluster.peerHealth().checkHealth(address));
  }
}
