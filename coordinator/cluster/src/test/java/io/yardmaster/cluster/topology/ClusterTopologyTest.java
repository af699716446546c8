package io.yardmaster.cluster.topology;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

class ClusterTopologyTest {
  private final RoundLoop loop = new RoundLoop();
  private final List<CompletableFuture<Reply>> pendingReplies = new ArrayList<>();
  private final Set<Long> disconnectedNodeIds = new HashSet<>();
  private PSortedMap<Long, StorageNode> nodes =
      TreePMap.<Long, StorageNode>empty()
          .plus(1L, createNode(1, "host:9060", "rack"))
          .plus(2L, createNode(2, "host:9061", ""))
          .plus(3L, createNode(3, "host2:9060", "rack"));
  private final ClusterTopology topology = new ClusterTopology(this::createImage, loop);
  private final NodeProber prober =
      new NodeProber(
          topology, this::createImage, ReplicaIndex.EMPTY::withImage, this::callNode, loop);

  @Test
  void findsNodesOfOwnZoneOnlyIfCoordinatorHasZone() {
    setZone(1, "a");
    setZone(3, "b");

    topology.updateOwnZone("");
    assertThat(nodes.keySet()).noneMatch(topology::isInOwnZone);
    topology.updateOwnZone("b");
    assertThat(nodes.keySet()).filteredOn(topology::isInOwnZone).containsExactly(3L);
  }

  @Test
  void distinguishesRacksOfDifferentZones() {
    setZone(1, "a");
    setZone(2, "a");
    setZone(3, "b");

    assertThat(listSharedDomains(1, 2)).containsExactly(FailureDomain.HOST, FailureDomain.ZONE);
    assertThat(listSharedDomains(1, 3)).isEmpty();
  }

  private void setZone(long nodeId, String zone) {
    nodes = nodes.plus(nodeId, nodes.get(nodeId).toBuilder().setZone(zone).build());
  }

  @Test
  void sharesDomainsOnlyByWholeNames() {
    assertThat(listSharedDomains(1, 2)).containsExactly(FailureDomain.HOST);
    assertThat(listSharedDomains(1, 3)).containsExactly(FailureDomain.RACK);
    assertThat(FailureDomain.RACK.isShared(nodes.get(2L), createNode(4, "host4:9060", "")))
        .isFalse();
  }

  @Test
  void keepsLongestPenaltyUntilItExpires() {
    topology.penalizeNode(1, Duration.ofSeconds(5));
    topology.penalizeNode(1, Duration.ofSeconds(1));

    loop.nowNanos += Duration.ofSeconds(4).toNanos();
    assertThat(topology.getHealth(1)).isEqualTo(NodeHealth.PENALIZED);
    assertThat(topology.isAlive(1)).isTrue();
    assertThat(topology.getHealth(2)).isEqualTo(NodeHealth.HEALTHY);

    loop.nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(topology.getHealth(1)).isEqualTo(NodeHealth.HEALTHY);
  }

  @Test
  void presumesNodeAliveUntilMasterFindsItDead() {
    assertThat(topology.isAlive(1)).isTrue();
    topology.penalizeNode(1, Duration.ofSeconds(5));

    prober.updateStatus(createStatus(Set.of(1L)), /* ownZone= */ "");
    assertThat(topology.getHealth(1)).isEqualTo(NodeHealth.DEAD);

    prober.updateStatus(createStatus(Set.of()), /* ownZone= */ "");
    assertThat(topology.getHealth(1)).isEqualTo(NodeHealth.PENALIZED);
  }

  @Test
  void reportsDeadNodeThatAnswersHere() {
    prober.updateStatus(createStatus(Set.of(1L)), /* ownZone= */ "");
    answerProbes(Duration.ofMillis(1));
    assertThat(createHeartbeat().getReachesDeadNodes()).isTrue();

    prober.updateStatus(createStatus(Set.of()), /* ownZone= */ "");
    assertThat(createHeartbeat().getReachesDeadNodes()).isFalse();
  }

  @Test
  void removesPenaltyOfDroppedNode() {
    topology.penalizeNode(3, Duration.ofHours(1));
    prober.start();

    nodes = nodes.minus(3L);
    runRound(Duration.ofMillis(1));

    assertThat(topology.getHealth(3)).isEqualTo(NodeHealth.HEALTHY);
  }

  @Test
  void becomesIsolatedWhileMostNodesAnswerOnlyMaster() {
    disconnectedNodeIds.addAll(Set.of(1L, 2L));
    prober.start();

    runRound(Duration.ofMillis(1));
    assertThat(topology.getUnreachableAddresses()).isEmpty();

    runRound(Duration.ofMillis(1));
    assertThat(topology.getUnreachableAddresses()).containsExactly("host:9060", "host:9061");
    assertThat(topology.getHealth(1)).isEqualTo(NodeHealth.PENALIZED);
    assertThat(createHeartbeat().getMissesLiveNodes()).isTrue();
    assertThat(createHeartbeat().getReachesMajorities()).isFalse();
    assertThat(topology.isIsolated()).isFalse();

    runRound(Duration.ofMillis(1));
    assertThat(topology.isIsolated()).isTrue();

    disconnectedNodeIds.clear();
    runRound(Duration.ofMillis(1));
    assertThat(topology.getUnreachableAddresses()).isEmpty();
    assertThat(topology.isIsolated()).isFalse();
  }

  private void runRound(Duration latency) {
    prober.updateStatus(createStatus(Set.of()), /* ownZone= */ "");
    loop.runTimer();
    answerProbes(latency);
  }

  private void answerProbes(Duration latency) {
    loop.nowNanos += latency.toNanos();
    pendingReplies.forEach(
        reply -> reply.complete(Reply.newBuilder().setStatus(Status.OK).build()));
    pendingReplies.clear();
  }

  private CompletableFuture<Reply> callNode(
      String address, TrafficClass trafficClass, Request request, Duration timeout) {
    if (disconnectedNodeIds.contains(request.getNodeId())) {
      return failedFuture(new RpcException(RpcException.Reason.TIMEOUT, "no reply"));
    }
    pendingReplies.add(new CompletableFuture<>());
    return pendingReplies.getLast();
  }

  private CoordinatorStatus createHeartbeat() {
    CoordinatorStatus.Builder heartbeat = CoordinatorStatus.newBuilder();
    prober.reportReachability(heartbeat);
    return heartbeat.build();
  }

  private ClusterStatus createStatus(Set<Long> deadNodeIds) {
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    status.addCoordinatorsBuilder().setAlive(true).setServing(true).setReachesMajorities(true);
    for (long nodeId : nodes.keySet()) {
      status
          .addNodesBuilder()
          .setNodeId(nodeId)
          .setAlive(!deadNodeIds.contains(nodeId))
          .setLastHeartbeatMillis(loop.currentTimeMillis());
    }
    return status.build();
  }

  private List<FailureDomain> listSharedDomains(long nodeId, long otherNodeId) {
    return List.of(FailureDomain.values()).stream()
        .filter(domain -> domain.isShared(nodes.get(nodeId), nodes.get(otherNodeId)))
        .toList();
  }

  private MetadataImage createImage() {
    MetadataImage empty = MetadataImage.EMPTY;
    return new MetadataImage(
        empty.journalIndex(),
        empty.cluster(),
        nodes,
        empty.catalog(),
        empty.accounts(),
        empty.partitions(),
        empty.unfinishedTransactions(),
        empty.idBlocks());
  }

  private static StorageNode createNode(long nodeId, String address, String rack) {
    return StorageNode.newBuilder().setId(nodeId).setAddress(address).setRack(rack).build();
  }

  /** Runs tasks at once, and holds the prober's only timer. */
  private static final class RoundLoop implements EventLoop {
    /** {@link System#nanoTime} can be negative. */
    long nowNanos = -Duration.ofHours(1).toNanos();

    private Runnable timer = () -> {};

    void runTimer() {
      timer.run();
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public EventLoop.Cancellable schedule(Duration delay, Runnable task) {
      timer =
          () -> {
            nowNanos += delay.toNanos();
            task.run();
          };
      return () -> {};
    }

    @Override
    public long nanoTime() {
      return nowNanos;
    }

    @Override
    public long currentTimeMillis() {
      return nowNanos / 1_000_000;
    }
  }
}
