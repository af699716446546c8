package io.yardmaster.testing.fault;

import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.history.Violation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Tests promise 4 with real commands of a replaced master.
 *
 * <p>Under traffic, the network holds back what the master sends to the nodes, and the master is
 * paused. After a new master has taken over and the traffic has ended, the old one is resumed and
 * its commands are delivered. The nodes' counters must show the refusals, and their replicas must
 * be unchanged.
 */
public final class FencingCheck {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Long enough for the master to publish loads, and too short for it to hand over. */
  private static final Duration HOLD_DURATION = Duration.ofMillis(800);

  private static final Duration QUIET_DURATION = Duration.ofSeconds(2);

  /** {@code refusedCommands} counts the commands that got {@code STALE_EPOCH}, by method. */
  public record Result(Map<String, Long> refusedCommands, List<Violation> violations) {}

  /**
   * What a stale command could change. Staged rowsets are apart, since the new master aborts some.
   */
  private record NodeState(long epoch, Set<ReplicaInfo> replicas, Set<Long> stagedTransactionIds) {
    boolean isUnchangedSince(NodeState earlier) {
      return epoch == earlier.epoch
          && replicas.equals(earlier.replicas)
          && earlier.stagedTransactionIds.containsAll(stagedTransactionIds);
    }
  }

  private final LocalCluster cluster;
  private final FaultyNetwork network;

  public FencingCheck(LocalCluster cluster, FaultyNetwork network) {
    this.cluster = cluster;
    this.network = network;
  }

  /** Must be called under load traffic, which {@code stopLoads} ends. */
  public Result run(Runnable stopLoads) {
    Member master = cluster.waitForMaster();
    long oldEpoch =
        cluster.getNodes().stream().mapToLong(node -> readState(node).epoch()).max().orElseThrow();
    Fault heldCommands = network.blockOneWay(List.of(master), cluster.getNodes());
    Polling.sleep(HOLD_DURATION);
    Fault pause = new FaultInjector(cluster).pauseMember(master);
    // Without its peers, the old master wakes up believing that it still leads.
    try (Fault _ = network.blockBothWays(List.of(master), cluster.getCoordinators())) {
      Polling.requireWithin(
          TIMEOUT,
          "an epoch above " + oldEpoch + " on all nodes",
          () -> cluster.getNodes().stream().allMatch(node -> readState(node).epoch() > oldEpoch));
      stopLoads.run();
      return new ReplicaAudit(cluster.getNodes())
          .verifyRepair(TIMEOUT)
          .map(violation -> new Result(Map.of(), List.of(violation)))
          .orElseGet(() -> deliverOnlyStaleCommands(master, List.of(pause, heldCommands)));
    }
  }

  /** The new master may be moving replicas, so its commands are held back during the comparison. */
  private Result deliverOnlyStaleCommands(Member oldMaster, List<Fault> faults) {
    List<Member> others =
        cluster.getCoordinators().stream().filter(member -> !member.equals(oldMaster)).toList();
    try (Fault _ = network.blockOneWay(others, cluster.getNodes())) {
      // Lets the commands that have already reached the nodes finish. A clone can take longer.
      Polling.sleep(QUIET_DURATION);
      Polling.requireWithin(
          TIMEOUT,
          "the new master's clones to end",
          () -> others.stream().allMatch(FencingCheck::reportsNoClones));
      return deliverStaleCommands(faults);
    }
  }

  /** A count that is too low could only cause a false violation, and cannot hide a real one. */
  private static boolean reportsNoClones(Member coordinator) {
    return MetricsPage.fetch(coordinator.client(), TIMEOUT)
        .filter(page -> page.sumValues("yardmaster_cluster_repair_running_clones") == 0)
        .isPresent();
  }

  private Result deliverStaleCommands(List<Fault> faults) {
    Map<Member, NodeState> earlierStates =
        cluster.getNodes().stream()
            .collect(Collectors.toMap(node -> node, FencingCheck::readState));
    Map<String, Long> earlierRefusals = countRefusals();

    faults.forEach(Fault::close);
    Polling.requireWithin(
        TIMEOUT, "a node to refuse the old master", () -> !countRefusals().equals(earlierRefusals));
    Polling.sleep(QUIET_DURATION);

    Map<String, Long> refusals = countRefusals();
    earlierRefusals.forEach((method, count) -> refusals.merge(method, -count, Long::sum));
    refusals.values().removeIf(count -> count == 0);
    return new Result(
        refusals,
        earlierStates.entrySet().stream()
            .filter(entry -> !readState(entry.getKey()).isUnchangedSince(entry.getValue()))
            .map(
                entry ->
                    new Violation(
                        Violation.Kind.UNFENCED,
                        entry.getKey() + " changed when the old master's commands arrived"))
            .toList());
  }

  private Map<String, Long> countRefusals() {
    Map<String, Long> counts = new TreeMap<>();
    for (Member node : cluster.getNodes()) {
      try (NodeProbe probe = new NodeProbe(node)) {
        probe.fetchCounters().getRequestCountsList().stream()
            .filter(count -> count.getStatus() == Status.STALE_EPOCH)
            .forEach(count -> counts.merge(count.getMethod(), count.getCount(), Long::sum));
      } catch (IOException e) {
        throw new ClusterException("Cannot read the counters of " + node, e);
      }
    }
    return counts;
  }

  private static NodeState readState(Member node) {
    try (NodeProbe probe = new NodeProbe(node)) {
      Reply reply = probe.fetchReplicas();
      List<ReplicaInfo> replicas = reply.getGetReplicas().getReplicasList();
      return new NodeState(
          reply.getEpoch(),
          replicas.stream()
              .map(
                  replica ->
                      ReplicaInfo.newBuilder()
                          .setReplicaId(replica.getReplicaId())
                          .setContiguousVersion(replica.getContiguousVersion())
                          .setMaxVersion(replica.getMaxVersion())
                          .build())
              .collect(Collectors.toSet()),
          replicas.stream()
              .flatMap(replica -> replica.getStagedTxnIdsList().stream())
              .collect(Collectors.toSet()));
    } catch (IOException e) {
      throw new ClusterException("Cannot read the replicas of " + node, e);
    }
  }
}
