package io.yardmaster.simulator;

import com.google.common.collect.Multiset;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.simulator.cluster.ClusterInspector;
import io.yardmaster.simulator.cluster.DeltaDefect;
import io.yardmaster.simulator.cluster.FaultInjector;
import io.yardmaster.simulator.cluster.Scenario;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.runtime.Network;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import io.yardmaster.simulator.runtime.Violation;
import io.yardmaster.simulator.workload.AlterWorkload;
import io.yardmaster.simulator.workload.DashboardWorkload;
import io.yardmaster.simulator.workload.EmptyTierAdoption;
import io.yardmaster.simulator.workload.IndexWorkload;
import io.yardmaster.simulator.workload.JobWorkload;
import io.yardmaster.simulator.workload.Workload;
import io.yardmaster.simulator.workload.ZoneWorkload;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run. Each round injects faults under traffic, requires repair while loads continue, then
 * requires an idle cluster without leftovers, and finally loads and reads every table. Some runs
 * end by replacing disks under pre-committed loads.
 */
public final class Simulation {
  /** From here on, each odd seed also has an {@link IndexWorkload}. */
  static final long FIRST_INDEX_SEED = 101;

  /** From here on, each seed also has a {@link ZoneWorkload}. */
  static final long FIRST_ZONE_SEED = 1_000_000;

  /** From here on, each seed also has an {@link AlterWorkload}. */
  static final long FIRST_ALTER_SEED = 2_000_000;

  /** From here on, each seed has indexes, and frequent bursts of loads into single partitions. */
  static final long FIRST_SINGLE_PARTITION_SEED = 3_000_000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration REPAIR_REQUEST_INTERVAL = Duration.ofMillis(400);

  /** Within this time every coordinator learns that a restarted node is alive. */
  private static final Duration LIVENESS_DELAY = Duration.ofSeconds(3);

  private final Scheduler scheduler;
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final DashboardWorkload dashboards;
  private final JobWorkload jobs;
  private final IndexWorkload indexes;
  private final boolean hasIndexes;
  private final Optional<ZoneWorkload> zones;
  private final Optional<AlterWorkload> alterations;
  private final ClusterInspector inspector;

  /**
   * The outcome of one seed.
   *
   * @param fingerprint equal for two runs only if they took the same steps at the same times
   * @param counters how often the run reached each situation
   */
  public record Result(
      long seed, long fingerprint, Multiset<String> counters, Optional<Violation> violation) {}

  private Simulation(Scheduler scheduler, DeltaDefect deltaDefect, long seed) {
    boolean loadsSinglePartitions = seed >= FIRST_SINGLE_PARTITION_SEED;
    hasIndexes = loadsSinglePartitions || (seed >= FIRST_INDEX_SEED && seed % 2 == 1);
    this.scheduler = scheduler;
    boolean altersTables = seed >= FIRST_ALTER_SEED;
    Scenario drawn = Scenario.drawScenario(scheduler);
    scenario = altersTables && scheduler.drawBoolean(0.5) ? drawn.withoutDataFaults() : drawn;
    scheduler.traceEvent(scenario);
    cluster = new SimulatedCluster(scheduler, scenario, deltaDefect);
    workload = new Workload(scheduler, scenario, cluster, loadsSinglePartitions);
    dashboards = new DashboardWorkload(scheduler, cluster);
    jobs = new JobWorkload(scheduler, cluster);
    indexes = new IndexWorkload(scheduler, cluster);
    zones =
        seed >= FIRST_ZONE_SEED
            ? Optional.of(new ZoneWorkload(scheduler, cluster))
            : Optional.empty();
    alterations =
        altersTables
            ? Optional.of(new AlterWorkload(scheduler, scenario, cluster))
            : Optional.empty();
    inspector = new ClusterInspector(cluster);
  }

  /**
   * Runs {@code seed}, and prints every message, record and fault to {@code traceOutput}, if any.
   */
  public static Result runSeed(long seed, @Nullable PrintStream traceOutput) {
    return runSeed(seed, traceOutput, DeltaDefect.NONE);
  }

  /** {@code deltaDefect} lets a test inject defects between each cache and its deltas. */
  static Result runSeed(long seed, @Nullable PrintStream traceOutput, DeltaDefect deltaDefect) {
    Scheduler scheduler = new Scheduler(seed, traceOutput);
    Optional<Violation> violation = Optional.empty();
    try {
      new Simulation(scheduler, deltaDefect, seed).runRounds();
    } catch (Violation e) {
      violation = Optional.of(e);
    }
    return new Result(seed, scheduler.getFingerprint(), scheduler.getCounters(), violation);
  }

  private void runRounds() {
    if (scheduler.drawBoolean(0.4)) {
      new EmptyTierAdoption(scheduler, cluster).adoptTier();
    }
    runRequests(workload::addNodesAndDatabase);
    scheduler.runFor(POLL_INTERVAL);
    for (int i = 0; i < scenario.deadNodeCount(); i++) {
      cluster.destroyNode(cluster.getNodes().getLast());
    }
    if (alterations.isPresent() && scheduler.drawBoolean(0.7)) {
      runRequests(workload::raiseFeatureLevel);
      runRequests(workload::finalizeCutOver);
    }
    runRequests(workload::createTables);
    boolean hasDashboards = alterations.isPresent() || scheduler.drawBoolean(0.4);
    if (hasDashboards) {
      runRequests(dashboards::createTable);
    }
    do {
      runRound();
    } while (scheduler.drawBoolean(0.2));
    if (hasDashboards) {
      dashboards.clearCaches();
      runUntilResolved(dashboards::findReservation);
    }
    if (alterations.isEmpty() && scheduler.drawBoolean(0.3)) {
      replaceDisksUnderPrecommits();
    }
  }

  private void runRound() {
    FaultInjector faults = new FaultInjector(scheduler, scenario, cluster);
    workload.startTraffic(
        scenario.requestInterval(), scheduler.drawElement(List.of(0.0, 0.03, 0.15)));
    dashboards.startTraffic(scenario.requestInterval());
    if (scheduler.drawBoolean(0.5)) {
      jobs.startTraffic(scenario.requestInterval().multipliedBy(2));
    }
    if (hasIndexes) {
      indexes.startTraffic();
    }
    faults.startFaults();
    zones.ifPresent(ZoneWorkload::startFaults);
    alterations.ifPresent(AlterWorkload::startTraffic);
    while (cluster.getCommittedImage().featureLevel() < FeatureLevel.HIGHEST
        && scheduler.drawBoolean(0.7)) {
      scheduler.schedule(scheduler.drawDuration(1_000, 10_000), workload::raiseFeatureLevel);
    }
    while (!cluster.getCommittedImage().isCutOverFinal() && scheduler.drawBoolean(0.6)) {
      scheduler.schedule(scheduler.drawDuration(1_000, 10_000), workload::finalizeCutOver);
    }
    scheduler.runFor(scheduler.drawDuration(4_000, 20_000));

    scheduler.traceEvent("faults stop");
    faults.stopFaults();
    workload.startTraffic(REPAIR_REQUEST_INTERVAL, 0);
    dashboards.startTraffic(REPAIR_REQUEST_INTERVAL);
    jobs.stopTraffic();
    indexes.stopTraffic();
    alterations.ifPresent(AlterWorkload::stopTraffic);
    zones.ifPresent(
        zoneWorkload -> {
          zoneWorkload.stopFaults();
          runUntilResolved(
              () -> zoneWorkload.findUnansweredRequest().or(zoneWorkload::untagDestroyedNodes));
        });

    MetadataImage target = cluster.getCommittedImage();
    runUntilResolved(() -> inspector.findUnrepairedTablet(target));

    scheduler.traceEvent("traffic stops");
    workload.stopTraffic();
    dashboards.stopTraffic();
    scheduler.runFor(Network.MAX_DELAY);
    runUntilResolved(() -> findUnansweredRequest().or(inspector::findUnconvergedState));
    runRequests(workload::createTables);
    runRequests(workload::probeTables);
  }

  /**
   * With redo logs, a pre-commit must regain its copy of each disk. Before a final cut-over, it can
   * lose every copy, which must be reported.
   */
  private void replaceDisksUnderPrecommits() {
    List<NodeHost> nodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(nodes, scheduler.getRandom());
    boolean hasRedoLogs = PrecommitRedoLogs.areEnabled(cluster.getCommittedImage());
    runRequests(workload::precommitLoads);
    for (NodeHost node : nodes) {
      scheduler.traceEvent("replacing the disk of", node);
      node.wipeDisk();
      if (scheduler.drawBoolean(0.5)) {
        runRequests(workload::precommitLoads);
      }
      node.startIfDead();
      runUntilResolved(
          () -> inspector.findUnderReplicatedTablet().or(inspector::findUnreportedPrecommit));
      if (hasRedoLogs) {
        runUntilResolved(inspector::findUnderReplicatedPrecommit);
        scheduler.incrementCounter("disk replaced under backed-up pre-commits");
      }
      scheduler.runFor(LIVENESS_DELAY);
    }
    runRequests(workload::probeTables);
    runRequests(
        () ->
            workload.finishPrecommits(
                txnId -> !hasRedoLogs && inspector.countStagedCopies(txnId) == 0));
    runUntilResolved(inspector::findUnconvergedState);
    runRequests(workload::probeTables);
  }

  private void runRequests(Runnable requests) {
    requests.run();
    runUntilResolved(this::findUnansweredRequest);
  }

  private Optional<String> findUnansweredRequest() {
    return workload
        .findUnansweredRequest()
        .or(dashboards::findUnansweredRequest)
        .or(jobs::findUnansweredRequest)
        .or(indexes::findUnansweredRequest)
        .or(() -> alterations.flatMap(AlterWorkload::findUnansweredRequest));
  }

  private void runUntilResolved(Supplier<Optional<String>> problemFinder) {
    long deadlineNanos = scheduler.nanoTime() + CONVERGENCE_TIMEOUT.toNanos();
    for (Optional<String> problem = problemFinder.get();
        problem.isPresent();
        problem = problemFinder.get()) {
      scheduler.checkRule(
          scheduler.nanoTime() < deadlineNanos, Rule.CONVERGENCE, "%s", problem.get());
      scheduler.runFor(POLL_INTERVAL);
    }
  }
}
