package io.yardmaster.cluster;

import com.google.protobuf.MessageLite;
import io.yardmaster.cluster.proto.Probe;
import io.yardmaster.cluster.topology.Topology;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.LeadershipListener;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/** Probes the coordinators whose replies are late, and answers their probes. Thread-safe. */
public final class PeerHealth {
  private final PeerClient client;
  private final MetadataView metadata;
  private final ClusterHealth health;
  private final Topology topology;
  private final EventLoop loop;
  private final Map<String, PeerWatchdog> watchdogs = new ConcurrentHashMap<>();

  public PeerHealth(
      PeerClient client,
      PeerServer server,
      MetadataView metadata,
      ClusterHealth health,
      Topology topology,
      EventLoop loop) {
    this.client = client;
    this.metadata = metadata;
    this.health = health;
    this.topology = topology;
    this.loop = loop;
    server.register(PeerWatchdog.PROBE, this::answerProbe);
  }

  /** Returns false from a failed probe until one succeeds, and keeps probes going meanwhile. */
  public boolean checkHealth(String address) {
    return getWatchdog(address).checkHealth();
  }

  /**
   * Returns a listener that suspects each master that this coordinator loses. Otherwise the first
   * call to a paused one would wait for a probe of its own, after the election.
   */
  public LeadershipListener createMasterListener(String ownAddress) {
    AtomicReference<String> masterAddress = new AtomicReference<>(ownAddress);
    return new LeadershipListener() {
      @Override
      public void onLeaderChange(Optional<Leader> leader) {
        String address = leader.map(Leader::address).orElse(ownAddress);
        String previousAddress = masterAddress.getAndSet(address);
        if (!previousAddress.equals(address) && !previousAddress.equals(ownAddress)) {
          getWatchdog(previousAddress).suspectPeer();
        }
      }
    };
  }

  /** Like {@link PeerClient#call}, but times out early if the peer fails a probe. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callPeer(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return getWatchdog(address)
        .watchCall(client.call(address, method, request, timeout), method.trafficClass());
  }

  private PeerWatchdog getWatchdog(String address) {
    return watchdogs.computeIfAbsent(
        address, _ -> new PeerWatchdog(client, loop, address, health::reportFailedProbe));
  }

  private CompletableFuture<Probe> answerProbe(Probe probe) {
    if (!topology.getUnreachableAddresses().isEmpty()) {
      return CompletableFuture.failedFuture(
          new YardmasterException(
              ErrorCode.UNAVAILABLE, "This coordinator cannot reach every live backend"));
    }
    return switch (health.getJournalStatus().state()) {
      case LEADER, FOLLOWER, OBSERVER -> CompletableFuture.completedFuture(probe);
      // An election must not fail the probe: every forwarded load would then be written twice.
      case NO_LEADER -> metadata.awaitCatchUp().thenApply(_ -> probe);
      case RECOVERING, FAILED ->
          CompletableFuture.failedFuture(
              new YardmasterException(ErrorCode.UNAVAILABLE, "This coordinator has no master"));
    };
  }
}
