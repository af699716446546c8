package io.yardmaster.benchmark;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import io.yardmaster.benchmark.driver.DriverClock;
import io.yardmaster.benchmark.driver.TrafficResult;
import io.yardmaster.benchmark.production.check.DatasetHistory;
import io.yardmaster.benchmark.production.data.DataClock;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.Domains;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import io.yardmaster.benchmark.production.traffic.BodyEncoders;
import io.yardmaster.benchmark.production.traffic.FinalAudit;
import io.yardmaster.benchmark.production.traffic.LoadStream;
import io.yardmaster.benchmark.production.traffic.LoadTraffic;
import io.yardmaster.benchmark.production.traffic.PartitionTruncator;
import io.yardmaster.benchmark.production.traffic.QueryStream;
import io.yardmaster.benchmark.production.traffic.QueryTraffic;
import io.yardmaster.benchmark.production.traffic.Schedule;
import io.yardmaster.benchmark.production.traffic.TableCreator;
import io.yardmaster.benchmark.production.traffic.Workload;
import io.yardmaster.benchmark.report.CacheCounters;
import io.yardmaster.benchmark.report.ClonedBytes;
import io.yardmaster.benchmark.report.CoordinatorMonitor;
import io.yardmaster.benchmark.report.Intervals;
import io.yardmaster.benchmark.report.LoadVolume;
import io.yardmaster.benchmark.report.NodeMonitor;
import io.yardmaster.benchmark.report.Percentiles;
import io.yardmaster.benchmark.report.Report;
import io.yardmaster.benchmark.report.RequestSummary;
import io.yardmaster.benchmark.report.ResourceMeter;
import io.yardmaster.benchmark.report.Roofline;
import io.yardmaster.benchmark.report.TimeMeter;
import io.yardmaster.benchmark.report.Timeline;
import io.yardmaster.cli.cluster.MemberKind;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.history.CheckResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;

/** One run of production traffic: creates and preloads the tables, measures, audits and checks. */
final class ProductionBenchmark implements AutoCloseable {
  private static final long PROGRESS_INTERVAL_NANOS = 10_000_000_000L;
  private static final long MIN_FREE_DISK_BYTES = 1L << 30;
  private static final double CONNECTIONS_PER_QUERY_RATE = 2.5;
  private static final int MAX_DEFAULT_CONNECTION_COUNT = 1500;
  private static final int MIN_STREAM_CONNECTION_COUNT = 6;

  private static final double MAX_UNDECIDED_SHARE = 0.001;
  private static final int MAX_PRINTED_UNDECIDED_COUNT = 10;

  /**
   * Nodes leave up to 32 large rowsets of a replica unmerged, so in a window of a minute they
   * compact fewer than they publish. Coordinators start to delay loads above this count.
   */
  private static final int TOLERATED_ROWSET_COUNT = 64;

  private final ProductionOptions options;
  private final ProductionPresets presets;
  private final Deployment deployment;
  private final List<NodeProbe> nodes;
  private final Domains domains;
  private final List<Workload> workloads;

  /** Of the datasets that this driver owns. */
  private final Map<Dataset, DatasetHistory> histories = new LinkedHashMap<>();

  private final LoadTraffic loads;
  private final QueryTraffic queries;
  private final Report report = new Report();

  ProductionBenchmark(ProductionOptions options, ProductionPresets presets, Deployment deployment) {
    this.presets = presets;
    this.options = options;
    this.deployment = deployment;
    nodes = deployment.nodes();
    domains =
        new Domains(
            new DataClock(Instant.now(), DriverClock.readNanos()), presets.getCustomerCount());
    BodyEncoders encoders = new BodyEncoders();
    workloads = presets.createWorkloads(domains, encoders);
    Workload.selectDatasets(workloads, options.driverIndex, options.driverCount)
        .forEach(dataset -> histories.put(dataset, new DatasetHistory(dataset)));
    loads =
        new LoadTraffic(
            deployment.coordinators(),
            options.database,
            histories,
            encoders,
            Duration.ofSeconds(options.retrySeconds));
    queries = new QueryTraffic(deployment.coordinators(), options.database, histories);
  }

  void prepareTables() {
    List<FactTable> tables =
        histories.keySet().stream().flatMap(dataset -> dataset.getTables().stream()).toList();
    int tabletCount = tables.stream().mapToInt(FactTable::getTabletCount).sum();
    report.putSection("profile", "production");
    report.putSection("scenario", options.scenario.toString());
    report.putSection("scale", presets.getScale());
    report.putSection("seed", options.seed);
    report.putSection("database", options.database);
    report.putSection("drivers", options.driverCount);
    report.putSection("driver_index", options.driverIndex);
    report.putSection("coordinators", deployment.coordinators().size());
    report.putSection("nodes", nodes.size());
    report.putSection("node_delay_ms", options.nodeDelayMillis);
    report.putSection("tables", tables.size());
    report.putSection("tablets", tabletCount);
    report.putSection(
        "roofline", Roofline.measure(deployment.getDiskDirectory(), nodes.getFirst()));
    Progress.print("Creating %d tables with %d tablets".formatted(tables.size(), tabletCount));
    new TableCreator(deployment.coordinators().getFirst(), options.database)
        .createTables(tables, domains);
    Map<Dataset, List<PlannedLoad>> preload = new LinkedHashMap<>();
    for (Workload workload : workloads) {
      workload.getBytesPerSecondByDataset().keySet().stream()
          .filter(histories::containsKey)
          .forEach(dataset -> preload.put(dataset, workload.planPreload(dataset)));
    }
    Progress.print(
        "Preloading %d rows"
            .formatted(
                preload.values().stream()
                    .flatMap(List::stream)
                    .mapToLong(PlannedLoad::countRows)
                    .sum()));
    loads.preloadRows(preload);
  }

  /** Prints the report, and returns the reasons for which the run has failed. */
  List<String> measureTraffic(Optional<Path> outputFile) throws IOException {
    List<LoadStream> loadStreams =
        workloads.stream()
            .flatMap(workload -> workload.listLoadStreams().stream())
            .filter(stream -> stream.loadsPerSecond() > 0)
            .toList();
    List<QueryStream> queryStreams =
        workloads.stream()
            .flatMap(workload -> workload.listQueryStreams().stream())
            .filter(stream -> stream.queriesPerSecond() > 0)
            .toList();
    openConnections(queryStreams);
    Schedule schedule = createSchedule(loadStreams);
    SplittableRandom seeds = new SplittableRandom(options.seed);
    List<CompletableFuture<Void>> generators = new ArrayList<>();
    for (LoadStream stream : loadStreams) {
      SplittableRandom random = seeds.split();
      generators.add(startGenerator(() -> loads.generateLoads(stream, schedule, random)));
    }
    for (QueryStream stream : queryStreams) {
      SplittableRandom random = seeds.split();
      generators.add(
          startGenerator(
              () -> queries.generateQueries(stream, schedule, domains.getClock(), random)));
    }
    PartitionTruncator truncator =
        new PartitionTruncator(deployment.coordinators(), options.database, schedule);
    options.truncateSeconds.ifPresent(
        seconds ->
            generators.add(
                truncator.startTruncations(histories.values(), Duration.ofSeconds(seconds))));
    Optional<FaultRun> faultRun =
        options.fault.map(
            fault -> new FaultRun(fault, deployment, getFaultPeriod(schedule.startNanos())));
    Progress.print("Warming up for %d s".formatted(options.warmUpSeconds));
    waitUntil(schedule.startNanos());
    report.putSection("start_time", Instant.now().toString());
    Progress.print("Measuring for %d s".formatted(options.seconds));
    TrafficResult result = measureWindow(schedule, generators);

    List<String> failures = new ArrayList<>();
    double lagMillis =
        Math.max(
            Percentiles.ofMicros(loads.getLagMicros()).p99(),
            Percentiles.ofMicros(queries.getLagMicros()).p99());
    if (lagMillis > options.maxLagMillis) {
      failures.add(
          "the driver's lag has p99=%.0f ms, above --max-lag-ms=%d"
              .formatted(lagMillis, options.maxLagMillis));
    }
    printSummary(result, schedule);
    report.putSection("truncations", truncator.getTruncationCount());
    faultRun.ifPresent(run -> report.putSection("fault", run.summarizeFault(result)));
    checkAnswers(seeds, failures);
    faultRun
        .flatMap(FaultRun::verifyReplicas)
        .ifPresent(violation -> failures.add(violation.toString()));
    if (faultRun.isPresent()) {
      report.putSection("cloned_bytes", ClonedBytes.fetch(deployment.coordinators()));
    }
    report.putSection("failures", failures);
    report.printJson(outputFile);
    return failures;
  }

  @Override
  public void close() {
    queries.close();
    loads.close();
  }

  private void openConnections(List<QueryStream> streams) {
    Benchmark.limitCarrierThreads();
    double totalRate = streams.stream().mapToDouble(QueryStream::queriesPerSecond).sum();
    double totalCount =
        options.connectionCount.orElse(
            (int) Math.min(MAX_DEFAULT_CONNECTION_COUNT, CONNECTIONS_PER_QUERY_RATE * totalRate));
    for (QueryStream stream : streams) {
      double ownRate =
          stream.queriesPerSecond()
              * stream.estimateShare(
                  histories.keySet(), domains.getClock().toSecond(DriverClock.readNanos()));
      int count = (int) (totalCount * ownRate / totalRate);
      queries.openConnections(stream.name(), Math.max(MIN_STREAM_CONNECTION_COUNT, count));
    }
  }

  private Schedule createSchedule(List<LoadStream> streams) {
    long leadNanos = streams.stream().mapToLong(LoadTraffic::getLeadNanos).max().orElse(0);
    long delayNanos =
        options
            .startTime
            .map(time -> Duration.between(Instant.now(), time).toNanos())
            .orElse(leadNanos);
    WorkloadOptions.require(
        delayNanos >= leadNanos,
        "The preload ended %.0f s too late for --start-time"
            .formatted(Math.ceil((leadNanos - delayNanos) / 1e9)));
    long warmUpStartNanos = DriverClock.readNanos() + delayNanos;
    long startNanos = warmUpStartNanos + TimeUnit.SECONDS.toNanos(options.warmUpSeconds);
    return new Schedule(
        warmUpStartNanos,
        startNanos,
        startNanos + TimeUnit.SECONDS.toNanos(options.seconds),
        presets.getPeakFactor(),
        options.fault.equals(Optional.of(ProductionFault.SENDER_OUTAGE))
            ? getFaultPeriod(startNanos)
            : Range.closedOpen(0L, 0L));
  }

  private Range<Long> getFaultPeriod(long windowStartNanos) {
    long startNanos = windowStartNanos + TimeUnit.SECONDS.toNanos(options.getFaultStartSeconds());
    return Range.closedOpen(
        startNanos, startNanos + TimeUnit.SECONDS.toNanos(options.getFaultSeconds()));
  }

  private static CompletableFuture<Void> startGenerator(Runnable generator) {
    return CompletableFuture.runAsync(
        generator, task -> Thread.ofPlatform().name("generator").daemon().start(task));
  }

  private TrafficResult measureWindow(Schedule schedule, List<CompletableFuture<Void>> generators) {
    // Overloaded coordinators take seconds to answer, which must not delay the meters.
    CompletableFuture<CacheCounters> initialCacheCounters =
        CompletableFuture.supplyAsync(
            () -> CacheCounters.fetch(deployment.coordinators()), Thread::startVirtualThread);
    Map<String, ResourceMeter> meters = deployment.startResourceMeters();
    Optional<TimeMeter> timeMeter =
        deployment instanceof Deployment.Local local
            ? Optional.of(
                new TimeMeter(
                    local.listProcesses(MemberKind.COORDINATOR),
                    local.listProcesses(MemberKind.STORAGE_NODE)))
            : Optional.empty();
    // The last driver has the least traffic.
    boolean monitorsNodes = options.driverIndex == options.driverCount - 1;
    try (NodeMonitor nodeMonitor = new NodeMonitor(monitorsNodes ? nodes : List.of());
        CoordinatorMonitor coordinatorMonitor = new CoordinatorMonitor(deployment.coordinators())) {
      while (DriverClock.readNanos() < schedule.endNanos()) {
        waitUntil(Math.min(schedule.endNanos(), DriverClock.readNanos() + PROGRESS_INTERVAL_NANOS));
        Progress.printCounts(loads.getLog(), queries.getLog(), nodeMonitor);
      }
      report.putSection("load_lag_ms", Percentiles.ofMicros(loads.getLagMicros()));
      Optional<TimeMeter.Usage> timeUsage =
          timeMeter.map(
              meter -> meter.measureUsage(loads.getLog().getRowCount() / schedule.getSeconds()));
      List<NodeMonitor.Sample> nodeSamples = nodeMonitor.getSamples();
      Map<String, Long> nodeTotals = nodeMonitor.getTotals();
      Map<String, ResourceMeter.Usage> usage =
          new TreeMap<>(Maps.transformValues(meters, ResourceMeter::measureUsage));
      generators.forEach(CompletableFuture::join);
      long deadlineNanos = schedule.endNanos() + TimeUnit.SECONDS.toNanos(options.drainSeconds);
      loads.drainLoads(deadlineNanos);
      queries.drainQueries(deadlineNanos);
      Histogram lagMicros = loads.getLagMicros().copy();
      lagMicros.add(queries.getLagMicros());
      TrafficResult result =
          new TrafficResult(
              schedule.startNanos(),
              schedule.endNanos(),
              loads.getLog(),
              queries.getLog(),
              queries.getBackgroundLog(),
              lagMicros);
      report.putSection("volume", LoadVolume.summarizeSamples(loads.listSamples(), schedule));
      // The loads of production traffic do not record their first coordinator.
      report.putTraffic(result, nodeSamples, TOLERATED_ROWSET_COUNT, Set.of());
      report.replaceSection(
          "load_phase_ms",
          "load_categories",
          LoadVolume.summarizeCategories(loads.listSamples(), schedule));
      report.putSection(
          "cache_hit_rate",
          CacheCounters.fetch(deployment.coordinators())
              .computeHitRateSince(initialCacheCounters.join()));
      report.putSection("node_counters", nodeTotals);
      report.putSection("resources", usage);
      timeUsage.ifPresent(time -> report.putSection("time", time));
      report.putFootprints(coordinatorMonitor.getSamples());
      report.putFileSection(
          "timeline", Timeline.of(result, nodeSamples, coordinatorMonitor.getSamples()).seconds());
      report.putLatencyCounts(result);
      Intervals intervals = new Intervals(result);
      report.putSection("intervals", intervals.listIntervals());
      report.putFileSection("interval_latency_counts", intervals.listLatencyCounts());
      Progress.printIntervals(intervals.listIntervals());
      return result;
    }
  }

  /** Nodes that share a disk all exit if it fills, so the run ends before that. */
  private void waitUntil(long nanos) {
    while (DriverClock.readNanos() < nanos) {
      Path directory = deployment.getDiskDirectory();
      WorkloadOptions.require(
          deployment instanceof Deployment.Remote
              || directory.toFile().getUsableSpace() >= MIN_FREE_DISK_BYTES,
          "Less than %d GiB are free in %s; lower --scale or --seconds"
              .formatted(MIN_FREE_DISK_BYTES >> 30, directory));
      Polling.sleep(Duration.ofNanos(Math.clamp(nanos - DriverClock.readNanos(), 0, 500_000_000)));
    }
  }

  private void printSummary(TrafficResult result, Schedule schedule) {
    Progress.printErrors(
        List.of(
            loads.getUnmeasuredLog(),
            queries.getUnmeasuredLog(),
            result.loads(),
            result.queries(),
            result.neighbors()));
    LoadVolume volume = LoadVolume.summarizeSamples(loads.listSamples(), schedule);
    Progress.print(
        "%.0f loads a minute, %.0f rows/s, %.1f of %.1f MB/s"
            .formatted(
                volume.loadsPerMinute(),
                volume.rowsPerSecond(),
                volume.megabytesPerSecond(),
                volume.offeredMegabytesPerSecond()));
    result
        .listLogs()
        .forEach(
            (name, log) -> {
              RequestSummary summary = RequestSummary.summarizeLog(log, result);
              Progress.print(
                  "%s: p50 %.0f ms, p99 %.0f ms; %d of %d failed, %d refusals"
                      .formatted(
                          name,
                          summary.latencyMs().p50(),
                          summary.latencyMs().p99(),
                          summary.failed(),
                          summary.count(),
                          summary.refusals()));
            });
  }

  private void checkAnswers(RandomGenerator random, List<String> failures) {
    Progress.print("Auditing the tables");
    long unansweredCount =
        new FinalAudit(deployment.coordinators().getFirst(), options.database, histories.values())
            .runAudit(queries, random);
    if (unansweredCount > 0) {
      Progress.printErrors(List.of(queries.getUnmeasuredLog()));
      failures.add("%d audit queries got no answer".formatted(unansweredCount));
    }
    Progress.print("Checking the answers");
    CheckResult check = DatasetHistory.checkAnswers(histories.values());
    Progress.printViolations(check);
    histories.values().stream()
        .flatMap(history -> history.listUndecidedAnswers().stream())
        .limit(MAX_PRINTED_UNDECIDED_COUNT)
        .forEach(
            answer ->
                Progress.print(
                    "Undecided: %s from %.3f to %.3f s"
                        .formatted(
                            answer.query().template().name(),
                            answer.startNanos() / 1e9,
                            answer.endNanos() / 1e9)));
    Progress.print(
        "%d answers verified, %d undecided, %d violations"
            .formatted(check.verifiedCount(), check.undecidedCount(), check.violations().size()));
    report.putCheck(check);
    if (!check.violations().isEmpty()) {
      failures.add("found %d violations".formatted(check.violations().size()));
    }
    if (check.undecidedCount() > MAX_UNDECIDED_SHARE * check.verifiedCount()) {
      failures.add(
          "%d answers are undecided, beside %d verified"
              .formatted(check.undecidedCount(), check.verifiedCount()));
    }
  }
}
