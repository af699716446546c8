package io.yardmaster.benchmark;

import io.yardmaster.benchmark.driver.BackgroundJob;
import io.yardmaster.benchmark.driver.Driver;
import io.yardmaster.benchmark.driver.DriverClock;
import io.yardmaster.benchmark.driver.Traffic;
import io.yardmaster.benchmark.heavy.HeavyDatabase;
import io.yardmaster.benchmark.report.CoordinatorMonitor;
import io.yardmaster.benchmark.report.Report;
import io.yardmaster.benchmark.report.Restart;
import io.yardmaster.benchmark.transaction.TransactionTraffic;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.fault.Fault;
import io.yardmaster.testing.fault.FaultInjector;
import io.yardmaster.testing.fault.FaultKind;
import io.yardmaster.testing.fault.FaultyNetwork;
import io.yardmaster.testing.fault.FencingCheck;
import io.yardmaster.testing.fault.RandomFaults;
import io.yardmaster.testing.fault.ReplicaAudit;
import io.yardmaster.testing.history.CheckResult;
import io.yardmaster.testing.history.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/** The events of one run of a scenario, while its traffic is flowing. */
final class ScenarioScript {
  private static final int BURST_QUERY_COUNT = 1500;
  private static final Duration SENDER_OUTAGE = Duration.ofMinutes(2);
  private static final int CHECKPOINT_WRITER_COUNT = 200;
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  private final Scenario scenario;
  private final WorkloadOptions options;
  private final Deployment deployment;
  private final Driver driver;
  private final Optional<HeavyDatabase> heavyDatabase;
  private final Set<String> failedCoordinators = new HashSet<>();
  private Optional<FencingCheck.Result> fencingResult = Optional.empty();
  private Optional<Restart> restart = Optional.empty();
  private Optional<TransactionTraffic> transactions = Optional.empty();
  private CheckResult transactionCheck = CheckResult.EMPTY;
  private boolean faultsInjected;

  ScenarioScript(
      Scenario scenario,
      WorkloadOptions options,
      Deployment deployment,
      Driver driver,
      Optional<HeavyDatabase> heavyDatabase) {
    this.heavyDatabase = heavyDatabase;
    this.driver = driver;
    this.scenario = scenario;
    this.options = options;
    this.deployment = deployment;
    faultsInjected = scenario == Scenario.EXTERNAL_FAULTS;
    if (scenario == Scenario.BULK_LOAD) {
      var _ = driver.prepareBulkLoad();
    }
  }

  /** Returns when the run is over. A scenario's event lasts for the middle third of the run. */
  void playEvents(Traffic traffic) {
    Duration duration = Duration.ofSeconds(options.seconds);
    int writerCount =
        options.checkpointWriterCount.orElse(
            scenario == Scenario.CHECKPOINTS ? CHECKPOINT_WRITER_COUNT : 0);
    if (writerCount > 0) {
      traffic.startCheckpoints(writerCount);
    }
    if (options.rewritesTables && scenario != Scenario.REWRITE) {
      traffic.startBackgroundJob(BackgroundJob.REWRITE);
    }
    if (options.transactionWriterCount > 0) {
      transactions =
          Optional.of(
              TransactionTraffic.start(
                  deployment.coordinators(),
                  driver.getDatabase() + "_orders",
                  options.transactionWriterCount));
    }
    if (scenario == Scenario.RANDOM_FAULTS) {
      injectRandomFaults(traffic, duration);
      return;
    }
    scenario.findBackgroundJob().ifPresent(traffic::startBackgroundJob);
    scenario.findReaderJob().ifPresent(traffic::startReaders);
    heavyDatabase.ifPresent(traffic::startHeavyClients);

    Polling.sleep(duration.dividedBy(3));
    try (Fault _ = startEvent(traffic)) {
      Polling.sleep(duration.dividedBy(3));
    }
    Polling.sleep(duration.dividedBy(3));
    stopTransactions();
  }

  /** Returns the verdict on the queries of {@code --transaction-writers}. */
  CheckResult reportTransactions(Report report) {
    transactions.ifPresent(
        traffic ->
            report.putSection(
                "transactions",
                Map.of(
                    "visible",
                    traffic.countVisibleOrders(),
                    "verified_answers",
                    transactionCheck.verifiedCount())));
    return transactionCheck;
  }

  /** Returns the MySQL addresses of the coordinators that were killed or paused. */
  Set<String> getFailedCoordinators(CoordinatorMonitor monitor) {
    return scenario == Scenario.EXTERNAL_FAULTS
        ? monitor.getFailedCoordinators()
        : failedCoordinators;
  }

  Optional<Restart> findRestart() {
    return restart;
  }

  /** After the traffic has ended, checks on the nodes that faults left no trace. */
  List<Violation> verifyNodes(Report report, boolean auditsReplicas) {
    List<Violation> violations = new ArrayList<>();
    if (faultsInjected && auditsReplicas) {
      Progress.print("Waiting for repair, and comparing all replicas");
      ReplicaAudit audit = new ReplicaAudit(deployment.nodes());
      audit.verifyRepair(REPAIR_TIMEOUT).ifPresent(violations::add);
      if (scenario == Scenario.RANDOM_FAULTS) {
        audit.verifyCleanup(REPAIR_TIMEOUT).ifPresent(violations::add);
      }
    }
    fencingResult.ifPresent(
        result -> {
          report.putSection("stale_orders_refused", result.refusedCommands());
          violations.addAll(result.violations());
        });
    return violations;
  }

  private void stopTransactions() {
    transactionCheck = transactions.map(TransactionTraffic::stopAndCheck).orElse(CheckResult.EMPTY);
  }

  private Fault startEvent(Traffic traffic) {
    return switch (scenario) {
      case MASTER_KILL -> injectFault(chooseMaster(), FaultInjector::killMember);
      case MASTER_PAUSE -> injectFault(chooseMaster(), FaultInjector::pauseMember);
      case RECONNECT -> killAndReconnect(chooseMaster());
      case COLD_RESTART -> {
        restartWithoutCaches();
        yield () -> {};
      }
      case NODE_KILL -> injectFault(chooseNode(), FaultInjector::killMember);
      case NODE_PAUSE -> injectFault(chooseNode(), FaultInjector::pauseMember);
      case NODE_SLOW -> injectFault(chooseNode(), FaultInjector::slowMember);
      case QUERY_BURST -> {
        traffic.sendQueryBurst(BURST_QUERY_COUNT);
        yield () -> {};
      }
      case LOAD_BURST -> {
        traffic.sendLoadBurst(SENDER_OUTAGE);
        yield () -> {};
      }
      case OVERLOAD -> {
        traffic.setLoadRateFactor(2);
        yield () -> traffic.setLoadRateFactor(1);
      }
      default -> () -> {};
    };
  }

  private Fault injectFault(Member member, BiFunction<FaultInjector, Member, Fault> fault) {
    Progress.print("Injecting the fault into " + member);
    faultsInjected = true;
    return fault.apply(new FaultInjector(getLocal().cluster()), member);
  }

  /** The clients move to the other coordinators, and return once {@code coordinator} is ready. */
  private Fault killAndReconnect(Member coordinator) {
    Fault fault = injectFault(coordinator, FaultInjector::killMember);
    driver.setExcludedCoordinators(Set.of(coordinator.client().mysqlAddress()));
    return () -> {
      fault.close();
      Polling.requireWithin(
          READY_TIMEOUT, coordinator + " to be ready", () -> isReady(coordinator));
      driver.setExcludedCoordinators(Set.of());
    };
  }

  private static boolean isReady(Member coordinator) {
    try {
      return coordinator
          .client()
          .fetchText("/api/ready", Duration.ofSeconds(1))
          .strip()
          .equals("ready");
    } catch (ClusterException _) {
      return false;
    }
  }

  private void restartWithoutCaches() {
    Progress.print("Restarting all coordinators without their caches");
    faultsInjected = true;
    LocalCluster cluster = getLocal().cluster();
    MemberProcess.killAll(cluster.getCoordinators().stream().map(cluster::getProcess).toList());
    cluster.getCoordinators().forEach(cluster::startMember);
    long startNanos = DriverClock.readNanos();
    cluster.waitForMaster();
    restart = Optional.of(new Restart(startNanos, DriverClock.readNanos()));
  }

  private void injectRandomFaults(Traffic traffic, Duration duration) {
    faultsInjected = true;
    FaultyNetwork network = getLocal().network().orElseThrow();
    // The audit between two losses of a disk cannot tell a replaced tablet from an unrepaired one.
    List<FaultKind> kinds =
        options.faultKinds.stream()
            .filter(kind -> !(options.rewritesTables && kind.destroysData()))
            .toList();
    RandomFaults faults =
        new RandomFaults(getLocal().cluster(), network, kinds, options.seed, Progress::print);
    if (options.keepsFirstMembersRunning) {
      faults.exemptFromRestarts(getLocal().cluster().getCoordinators().getFirst());
      faults.exemptFromRestarts(getLocal().cluster().getNodes().getFirst());
    }
    long endNanos = DriverClock.readNanos() + duration.toNanos();
    while (DriverClock.readNanos() < endNanos) {
      faults.runRound();
    }
    stopTransactions();
    Progress.print("Holding back the master's commands, and pausing it");
    fencingResult =
        Optional.of(
            new FencingCheck(getLocal().cluster(), network)
                .run(() -> traffic.finishLoads(REPAIR_TIMEOUT)));
  }

  private Member chooseMaster() {
    Member master = getLocal().cluster().waitForMaster();
    failedCoordinators.add(master.client().mysqlAddress());
    return master;
  }

  private Member chooseNode() {
    List<Member> nodes = getLocal().cluster().getNodes();
    return nodes.get(Math.floorMod(options.seed, nodes.size()));
  }

  /** {@link Scenario#needsOwnCluster} was checked before the run. */
  private Deployment.Local getLocal() {
    return (Deployment.Local) deployment;
  }
}
