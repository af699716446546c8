package io.yardmaster.cluster;

import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.CoordinatorSettings;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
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
    // Rendezvous hashing: when a coordinator comes or goes, only its own tables move.
    return cluster.health().getLiveCoordinators().stream()
        .map(CoordinatorStatus::getRpcAddress)
        .max(
            Comparator.comparingLong(
                address ->
                    HashCommon.murmurHash3(HashCommon.murmurHash3(tableId) + address.hashCode())))
        .filter(
            address -> !address.equals(ownAddress) && cluster.peerHealth().checkHealth(address));
  }
}
