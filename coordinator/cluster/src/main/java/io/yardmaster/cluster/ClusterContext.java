package io.yardmaster.cluster;

import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.cluster.ownership.Ownership;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.topology.Topology;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.StorageClient;
import java.util.List;

/** The dependencies that the services of one coordinator share. */
public record ClusterContext(
    Settings settings,
    MeterRegistry meterRegistry,
    StorageClient storageClient,
    PeerClient peerClient,
    PeerServer peerServer,
    MetadataView metadata,
    MasterClient master,
    ClusterHealth health,
    PeerHealth peerHealth,
    Topology topology,
    Ownership ownership,
    ChangeFeed changes) {
  /** Returns the RPC addresses of the live coordinators other than this one. */
  public List<String> listLivePeerAddresses() {
    String ownAddress = settings.get(CoordinatorSettings.RPC_ADDRESS);
    return health.getLiveCoordinators().stream()
        .map(CoordinatorStatus::getRpcAddress)
        .filter(address -> !address.equals(ownAddress))
        .toList();
  }
}
