package io.yardmaster.benchmark;

import com.google.common.collect.Iterables;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.fault.Fault;
import io.yardmaster.testing.fault.FaultInjector;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A fault during production traffic; docs/production-traffic.md describes each. */
enum ProductionFault {
  MASTER_KILL(15),
  MASTER_PAUSE(5),
  COORDINATOR_KILL(15),
  COORDINATOR_RESTART(0),
  COORDINATOR_STALLS(10),
  NODE_SLOW(20),
  ROLLING_RESTART(8),
  DRAINED_RESTART(0),
  ZONE_LOSS(40),
  SENDER_OUTAGE(20);

  private static final int ZONE_COUNT = 3;
  private static final Duration SAFE_STOP_TIMEOUT = Duration.ofMinutes(5);

  /** Long enough to fail a probe and to start an election, as on a saturated machine. */
  private static final Duration STALL_DURATION = Duration.ofMillis(850);

  final int defaultSeconds;

  ProductionFault(int defaultSeconds) {
    this.defaultSeconds = defaultSeconds;
  }

  boolean needsOwnCluster() {
    return this != SENDER_OUTAGE;
  }

  int getZoneCount() {
    return this == ROLLING_RESTART || this == DRAINED_RESTART || this == ZONE_LOSS ? ZONE_COUNT : 0;
  }

  Map<String, String> getCoordinatorSettings() {
    return this == ZONE_LOSS ? Map.of("dead_node_grace_period", "30s") : Map.of();
  }

  /** Returns when the fault has ended. The processes that it has started may not be ready yet. */
  void injectFault(LocalCluster cluster, Duration duration) {
    FaultInjector injector = new FaultInjector(cluster);
    switch (this) {
      case MASTER_KILL ->
          holdFault(killMembers(cluster, List.of(cluster.waitForMaster())), duration);
      case MASTER_PAUSE -> holdFault(injector.pauseMember(cluster.waitForMaster()), duration);
      case COORDINATOR_KILL -> {
        Member master = cluster.waitForMaster();
        List<Member> others =
            cluster.getCoordinators().stream()
                .filter(member -> !member.equals(master))
                .limit(1)
                .toList();
        holdFault(killMembers(cluster, others.isEmpty() ? List.of(master) : others), duration);
      }
      case COORDINATOR_RESTART ->
          holdFault(killMembers(cluster, cluster.getCoordinators()), duration);
      case COORDINATOR_STALLS -> {
        for (Member coordinator :
            Iterables.limit(
                Iterables.cycle(cluster.getCoordinators()),
                Math.toIntExact(duration.dividedBy(STALL_DURATION)))) {
          holdFault(injector.pauseMember(coordinator), STALL_DURATION);
        }
      }
      case NODE_SLOW -> holdFault(injector.slowMember(cluster.getNodes().getFirst()), duration);
      case ROLLING_RESTART, DRAINED_RESTART -> restartNodes(cluster, duration);
      case ZONE_LOSS ->
          holdFault(
              killMembers(
                  cluster, selectZone(cluster, cluster.getMembers(), cluster.waitForMaster())),
              duration);
      // The schedule holds the loads back.
      case SENDER_OUTAGE -> Polling.sleep(duration);
    }
  }

  /** A local cluster has no racks, so each zone stands for one. */
  private void restartNodes(LocalCluster cluster, Duration catchUpDuration) {
    int zoneCount = cluster.getDirectory().spec().zoneCount();
    for (Member node : cluster.getNodes().subList(0, zoneCount)) {
      List<Member> zoneNodes = selectZone(cluster, cluster.getNodes(), node);
      Fault drain =
          this == DRAINED_RESTART
              ? drainZone(cluster, cluster.getDirectory().spec().getZone(node))
              : () -> {};
      try (drain) {
        Progress.print("Restarting " + zoneNodes);
        MemberProcess.terminateAll(zoneNodes.stream().map(cluster::getProcess).toList());
        cluster.start();
        Polling.sleep(catchUpDuration);
      }
    }
  }

  /** Returns once the zone is safe to stop, which needs the previous one to have caught up. */
  private static Fault drainZone(LocalCluster cluster, String zone) {
    CoordinatorClient client = cluster.waitForMaster().client();
    Progress.print("Draining " + zone);
    client.executeSql("ALTER SYSTEM DRAIN ZONE '%s' POSTPONE REPAIR FOR '1h'".formatted(zone));
    Polling.requireWithin(
        SAFE_STOP_TIMEOUT,
        "a safe stop of " + zone,
        () ->
            client
                .executeSql("SHOW STOP SAFETY FOR ZONE '%s' WHERE Safe = 'false'".formatted(zone))
                .isEmpty());
    return () -> client.executeSql("CANCEL DRAIN ZONE '%s'".formatted(zone));
  }

  private static List<Member> selectZone(
      LocalCluster cluster, List<Member> members, Member memberOfZone) {
    String zone = cluster.getDirectory().spec().getZone(memberOfZone);
    return members.stream()
        .filter(member -> cluster.getDirectory().spec().getZone(member).equals(zone))
        .toList();
  }

  private static Fault killMembers(LocalCluster cluster, List<Member> members) {
    Progress.print("Killing " + members);
    MemberProcess.killAll(members.stream().map(cluster::getProcess).toList());
    return () -> members.forEach(cluster::startMember);
  }

  private static void holdFault(Fault fault, Duration duration) {
    try (fault) {
      Polling.sleep(duration);
    }
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
