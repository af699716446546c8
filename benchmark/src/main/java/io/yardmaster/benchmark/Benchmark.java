package io.yardmaster.benchmark;

import com.google.common.collect.Maps;
import io.yardmaster.benchmark.driver.Driver;
import io.yardmaster.benchmark.driver.Traffic;
import io.yardmaster.benchmark.driver.TrafficResult;
import io.yardmaster.benchmark.driver.TrafficShape;
import io.yardmaster.benchmark.heavy.HeavyCase;
import io.yardmaster.benchmark.heavy.HeavyDatabase;
import io.yardmaster.benchmark.report.CacheCounters;
import io.yardmaster.benchmark.report.CoordinatorMonitor;
import io.yardmaster.benchmark.report.CopyMeter;
import io.yardmaster.benchmark.report.NodeMonitor;
import io.yardmaster.benchmark.report.Report;
import io.yardmaster.benchmark.report.ResourceMeter;
import io.yardmaster.benchmark.report.Roofline;
import io.yardmaster.benchmark.report.Timeline;
import io.yardmaster.benchmark.workload.LargeData;
import io.yardmaster.benchmark.workload.Warehouse;
import io.yardmaster.cli.cluster.MemberKind;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.history.CheckResult;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;

/** Prepares the tables once, and then measures and checks each run on them. */
final class Benchmark implements AutoCloseable {
  private static final int PROGRESS_INTERVAL_SECONDS = 10;
  private static final int MAX_CARRIER_THREAD_COUNT = 8;
  private static final long MIN_FREE_DISK_BYTES = 4L << 30;
  private static final Duration DISK_SPACE_TIMEOUT = Duration.ofMinutes(2);

  private final WorkloadOptions options;
  private final Deployment deployment;
  private final Optional<Path> outputFile;
  private final List<NodeProbe> nodes;
  private final Warehouse warehouse;
  private final String database;
  private final Driver driver;

  Benchmark(WorkloadOptions options, Deployment deployment, Optional<Path> outputFile) {
    this.options = options;
    this.deployment = deployment;
    this.outputFile = outputFile;
    nodes = deployment.nodes();
    warehouse = options.createWarehouse();
    database =
        deployment instanceof Deployment.Local
            ? "benchmark"
            : "benchmark_" + Instant.now().getEpochSecond();
    driver =
        new Driver(
            deployment.coordinators(),
            database,
            warehouse,
            options.seed,
            options.getClientSecurity());
  }

  /** Prints one JSON line per run, and returns the number of violations. */
  int runAll() throws IOException {
    Roofline roofline = Roofline.measure(deployment.getDiskDirectory(), nodes.getFirst());
    prepareTables();
    int violationCount = 0;
    List<Scenario> scenarios = new ArrayList<>(options.scenarios);
    if (scenarios.remove(Scenario.QUERY_COSTS)) {
      violationCount += measureQueryCosts(createReport(Scenario.QUERY_COSTS, roofline));
    }
    if (!scenarios.isEmpty()) {
      warmUp(options.listTrafficShapes(scenarios.getFirst()).getFirst());
    }
    for (Scenario scenario : scenarios) {
      for (TrafficShape shape : options.listTrafficShapes(scenario)) {
        violationCount +=
            scenario == Scenario.HEAVY_REQUESTS
                ? runHeavyCases(shape, roofline)
                : runScenario(scenario, shape, createReport(scenario, roofline), Optional.empty());
      }
    }
    return violationCount;
  }

  @Override
  public void close() {
    driver.close();
  }

  private Report createReport(Scenario scenario, Roofline roofline) {
    Report report = new Report();
    report.putSection("profile", options.profile.toString());
    report.putSection("scenario", scenario.toString());
    report.putSection("seed", options.seed);
    report.putSection("coordinators", deployment.coordinators().size());
    report.putSection("nodes", nodes.size());
    report.putSection("tablets", warehouse.getTabletCount());
    report.putSection(
        "large_data_rows_today",
        warehouse.findLargeData().map(LargeData::todayRowCount).orElse(0L));
    report.putSection("hottest_key_model", warehouse.getTables().getFirst().keyModel());
    options.findDrawnShape().ifPresent(shape -> report.putSection("drawn_shape", shape));
    report.putSection("roofline", roofline);
    return report;
  }

  private void prepareTables() throws IOException {
    Progress.print(
        "Creating %d tables with %d tablets"
            .formatted(warehouse.getTables().size(), warehouse.getTabletCount()));
    driver.createTables();
    Progress.print("Preloading the rows");
    driver.preloadRows(options.rowsPerTablet, this::waitForDiskSpace);
    if (deployment instanceof Deployment.Local local && local.preloadRetention().isPresent()) {
      for (NodeProbe node : nodes) {
        node.close();
      }
      local.preloadRetention().get().restoreRetention(local.cluster());
    }
    limitCarrierThreads();
    Progress.print("Opening %d connections".formatted(options.getConnectionCount()));
    driver.openConnections(options.getConnectionCount());
  }

  /** Compaction copies large data several times, and nodes that share a disk exit if it fills. */
  private void waitForDiskSpace() {
    if (deployment instanceof Deployment.Local local && warehouse.findLargeData().isPresent()) {
      Path directory = local.cluster().getDirectory().path();
      Polling.requireWithin(
          DISK_SPACE_TIMEOUT,
          "%d GiB of free space in %s; use --low-disk-preload, or lower --today-rows"
              .formatted(MIN_FREE_DISK_BYTES >> 30, directory),
          () -> directory.toFile().getUsableSpace() >= MIN_FREE_DISK_BYTES);
    }
  }

  private void warmUp(TrafficShape shape) {
    Progress.print("Warming up for %d s".formatted(options.getWarmUpSeconds()));
    // Interpreted code cannot keep up with the full rates, and its backlog would outlast the
    // warm-up.
    List<Double> rateFactors = List.of(0.1, 0.5, 1.0);
    for (double factor : rateFactors) {
      Traffic traffic = driver.startTraffic(shape.scaleRates(factor));
      Polling.sleep(Duration.ofSeconds(options.getWarmUpSeconds()).dividedBy(rateFactors.size()));
      printErrors(traffic.stop(Duration.ofSeconds(options.drainSeconds)));
    }
  }

  /** With a carrier for every core, nearly every request would wake an idle one. */
  static void limitCarrierThreads() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class)
        .setParallelism(Math.min(coreCount, MAX_CARRIER_THREAD_COUNT));
  }

  private int measureQueryCosts(Report report) throws IOException {
    Progress.print("Measuring the cost of single requests");
    Deployment.Local local = (Deployment.Local) deployment;
    List<ProcessHandle> members =
        Stream.of(MemberKind.values()).flatMap(kind -> local.listProcesses(kind).stream()).toList();
    report.putSection("query_costs", QueryCosts.measure(driver, new ResourceMeter(() -> members)));
    int violationCount = checkAnswers(report, CheckResult.EMPTY);
    report.printJson(outputFile);
    return violationCount;
  }

  private int runHeavyCases(TrafficShape shape, Roofline roofline) throws IOException {
    int violationCount = 0;
    for (HeavyCase heavyCase : options.heavyCases) {
      Progress.print("Setting up " + heavyCase);
      Report report = createReport(Scenario.HEAVY_REQUESTS, roofline);
      report.putSection("case", heavyCase.toString());
      try (HeavyDatabase heavyDatabase =
          HeavyDatabase.create(heavyCase, deployment.coordinators(), database + "_heavy")) {
        violationCount +=
            runScenario(Scenario.HEAVY_REQUESTS, shape, report, Optional.of(heavyDatabase));
      }
    }
    return violationCount;
  }

  private int runScenario(
      Scenario scenario, TrafficShape shape, Report report, Optional<HeavyDatabase> heavyDatabase)
      throws IOException {
    Progress.print("Running %s for %d s: %s".formatted(scenario, options.seconds, shape));
    ScenarioScript script =
        new ScenarioScript(scenario, options, deployment, driver, heavyDatabase);
    report.putSection("traffic", shape);
    Timeline timeline = measureTraffic(script, shape, report);
    CheckResult nodeCheck =
        new CheckResult(0, 0, script.verifyNodes(report, !options.skipsReplicaAudit));
    int violationCount = checkAnswers(report, nodeCheck.plus(script.reportTransactions(report)));
    report.putFileSection("timeline", timeline.seconds());
    report.putFileSection("coordinator_timeline", timeline.coordinatorSamples());
    report.printJson(outputFile);
    return violationCount;
  }

  /** Returns the number of violations, including those of {@code scenarioCheck}. */
  private int checkAnswers(Report report, CheckResult scenarioCheck) {
    Progress.print("Checking the history");
    CheckResult check = scenarioCheck.plus(driver.checkHistory());
    Progress.printViolations(check);
    report.putCheck(check);
    return check.violations().size();
  }

  private Timeline measureTraffic(ScenarioScript script, TrafficShape shape, Report report) {
    CacheCounters initialCacheCounters = CacheCounters.fetch(deployment.coordinators());
    CopyMeter copyMeter = new CopyMeter(nodes);
    Map<String, ResourceMeter> meters = deployment.startResourceMeters();
    try (NodeMonitor monitor = new NodeMonitor(nodes);
        CoordinatorMonitor coordinatorMonitor = new CoordinatorMonitor(deployment.coordinators());
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      Traffic traffic = driver.startTraffic(shape);
      timer.scheduleAtFixedRate(
          () -> Progress.printCounts(traffic.getLoads(), traffic.getQueries(), monitor),
          PROGRESS_INTERVAL_SECONDS,
          PROGRESS_INTERVAL_SECONDS,
          TimeUnit.SECONDS);
      script.playEvents(traffic);

      List<NodeMonitor.Sample> samples = monitor.getSamples();
      Map<String, Long> nodeTotals = monitor.getTotals();
      Map<String, ResourceMeter.Usage> usage =
          new TreeMap<>(Maps.transformValues(meters, ResourceMeter::measureUsage));
      TrafficResult result = traffic.stop(Duration.ofSeconds(options.drainSeconds));
      printErrors(result);
      report.putTraffic(
          result,
          samples,
          /* toleratedRowsetCount= */ 0,
          script.getFailedCoordinators(coordinatorMonitor));
      script
          .findRestart()
          .ifPresent(restart -> report.putSection("recovery", restart.measureRecovery(result)));
      report.putSection("copies", copyMeter.measureCopies(result.loads().getRowCount()));
      report.putSection(
          "cache_hit_rate",
          CacheCounters.fetch(deployment.coordinators()).computeHitRateSince(initialCacheCounters));
      report.putSection("node_counters", nodeTotals);
      report.putSection("resources", usage);
      report.putFootprints(coordinatorMonitor.getSamples());
      return Timeline.of(result, samples, coordinatorMonitor.getSamples());
    }
  }

  private static void printErrors(TrafficResult result) {
    Progress.printErrors(List.of(result.loads(), result.queries(), result.neighbors()));
  }
}
