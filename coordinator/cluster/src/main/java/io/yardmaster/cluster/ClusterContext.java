package io.yardmaster.cluster;

import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.common.Settings;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.StorageClient;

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
    ChangeFeed changes) {}
