package io.yardmaster.testing.fault;

import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberKind;
import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Injects rounds of one to three overlapping faults, drawn from a seed, and lets the cluster
 * recover between rounds. It does only what an operator's automation would do: it restarts a member
 * that exited on a full disk, and replaces the disk of one that refuses corrupted data. Any other
 * exit is a failure.
 */
public final class RandomFaults {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);

  private final LocalCluster cluster;
  private final FaultyNetwork network;
  private final FaultInjector injector;
  private final List<FaultKind> kinds;
  private final SplittableRandom seeds;
  private final Consumer<String> log;
  private final Set<Member> longLivedMembers = new HashSet<>();

  private final ReplicaAudit audit;

  /** Members whose current process may still exit because a write failed. */
  private final Set<Member> fullDiskMembers = new HashSet<>();

  /** Members that may refuse their data at any time until their disk is replaced. */
  private final Set<Member> corruptedMembers = new HashSet<>();

  /** Whether the current round has destroyed data. */
  private boolean needsRepair;

  public RandomFaults(
      LocalCluster cluster,
      FaultyNetwork network,
      List<FaultKind> kinds,
      long seed,
      Consumer<String> log) {
    this.cluster = cluster;
    this.network = network;
    this.injector = new FaultInjector(cluster);
    this.audit = new ReplicaAudit(cluster.getNodes());
    this.kinds = List.copyOf(kinds);
    this.seeds = new SplittableRandom(seed);
    this.log = log;
  }

  /** Exempts {@code member} from the faults that end a process, since a restart hides a leak. */
  public void exemptFromRestarts(Member member) {
    longLivedMembers.add(member);
  }

  /** Runs one round, and returns when every member serves again. */
  public void runRound() {
    // A generator per round keeps the later rounds the same whichever member is master.
    SplittableRandom random = seeds.split();
    Map<Member, FaultKind> plan = drawPlan(random);
    Duration duration = Duration.ofMillis(random.nextLong(1000, 8000));
    List<Fault> faults = new ArrayList<>();
    plan.forEach(
        (member, kind) -> {
          log.accept(
              "%s %s (%s)"
                  .formatted(
                      kind,
                      member,
                      member.kind() == MemberKind.COORDINATOR
                          ? member.client().fetchHealth().role()
                          : "node"));
          faults.add(injectFault(kind, member, random.split()));
          Polling.sleep(duration.dividedBy(plan.size()));
        });
    log.accept("Ending the faults");
    faults.forEach(Fault::close);
    waitForRecovery();
  }

  private Map<Member, FaultKind> drawPlan(RandomGenerator random) {
    Member master = cluster.waitForMaster();
    List<Member> followers =
        cluster.getCoordinators().stream().filter(member -> !member.equals(master)).toList();
    List<List<Member>> groups =
        Stream.of(
                List.of(master), List.of(master), followers, cluster.getNodes(), cluster.getNodes())
            .filter(group -> !group.isEmpty())
            .toList();
    Map<Member, FaultKind> plan = new LinkedHashMap<>();
    Set<MemberKind> tiersWithDataLoss = EnumSet.noneOf(MemberKind.class);
    for (int remaining = drawElement(List.of(1, 1, 1, 2, 2, 3), random);
        remaining > 0;
        remaining--) {
      Member member = drawElement(drawElement(groups, random), random);
      FaultKind kind = drawKind(member, random);
      if (!kind.destroysData() || tiersWithDataLoss.add(member.kind())) {
        plan.putIfAbsent(member, kind);
      }
    }
    return plan;
  }

  private FaultKind drawKind(Member member, RandomGenerator random) {
    FaultKind kind = drawElement(kinds, random);
    return kind.endsProcess() && longLivedMembers.contains(member) ? FaultKind.PAUSE : kind;
  }

  private Fault injectFault(FaultKind kind, Member member, RandomGenerator random) {
    recordDamage(kind, member);
    List<Member> target = List.of(member);
    return switch (kind) {
      case KILL -> injector.killMember(member);
      case PAUSE -> injector.pauseMember(member);
      case SLOW_PROCESS -> injector.slowMember(member);
      case ISOLATE -> network.blockBothWays(target, cluster.getMembers());
      case CUT_FROM_COORDINATORS -> network.blockBothWays(target, cluster.getCoordinators());
      case CUT_FROM_NODES -> network.blockBothWays(target, cluster.getNodes());
      case BLOCK_OUTBOUND -> network.blockOneWay(target, cluster.getMembers());
      case BLOCK_INBOUND -> network.blockOneWay(cluster.getMembers(), target);
      case SLOW_LINKS ->
          network.delayBothWays(
              target, cluster.getMembers(), Duration.ofMillis(random.nextLong(20, 500)));
      case SKEW_CLOCK -> injector.skewClock(member, Duration.ofSeconds(random.nextLong(-600, 600)));
      case FILL_DISK -> injector.fillDisk(member);
      case WIPE_DISK -> injector.wipeDisk(member);
      case ROLL_BACK_DISK -> injector.rollBackDisk(member);
      case CORRUPT_DISK -> injector.corruptDisk(member, random);
    };
  }

  private void recordDamage(FaultKind kind, Member member) {
    needsRepair |= kind.destroysData();
    if (kind == FaultKind.FILL_DISK) {
      fullDiskMembers.add(member);
    } else if (kind.endsProcess()) {
      fullDiskMembers.remove(member);
    }
    if (kind == FaultKind.CORRUPT_DISK) {
      corruptedMembers.add(member);
    } else if (kind == FaultKind.WIPE_DISK) {
      corruptedMembers.remove(member);
    }
  }

  private void waitForRecovery() {
    audit.raiseTargetVersions();
    Polling.waitUntilAbsent(
            RECOVERY_TIMEOUT,
            () -> {
              restartDamagedMembers();
              return findUnhealthyCoordinator()
                  .or(() -> needsRepair ? audit.findIncompleteTablet() : Optional.empty());
            })
        .ifPresent(
            obstacle -> {
              throw new ClusterException(
                  "The cluster has not recovered after %d s: %s"
                      .formatted(RECOVERY_TIMEOUT.toSeconds(), obstacle));
            });
    needsRepair = false;
    log.accept("Recovered");
  }

  private void restartDamagedMembers() {
    for (Member member : cluster.getMembers()) {
      if (!cluster.getProcess(member).isRunning()) {
        restartDamagedMember(member);
      }
    }
  }

  /** A full disk comes first: a needless wipe could be the round's second loss of a disk. */
  private void restartDamagedMember(Member member) {
    if (fullDiskMembers.remove(member)) {
      log.accept("Restarting %s, which exited after FILL_DISK".formatted(member));
      injector.killMember(member).close();
    } else if (corruptedMembers.contains(member)) {
      log.accept("Wiping %s, which exited after CORRUPT_DISK".formatted(member));
      recordDamage(FaultKind.WIPE_DISK, member);
      injector.wipeDisk(member).close();
    } else {
      cluster.getProcess(member).requireRunning();
    }
  }

  private Optional<String> findUnhealthyCoordinator() {
    return cluster.fetchHealth().entrySet().stream()
        .filter(entry -> entry.getValue().onlineNodeCount() < cluster.getNodes().size())
        .map(entry -> entry.getKey() + " reports " + entry.getValue())
        .findFirst();
  }

  private static <T> T drawElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
