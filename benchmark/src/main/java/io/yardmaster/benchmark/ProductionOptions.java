package io.yardmaster.benchmark;

import io.yardmaster.benchmark.production.data.Attributes;
import io.yardmaster.benchmark.production.data.LoadFormat;
import io.yardmaster.benchmark.production.traffic.SingleTableWorkload.Writes;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The production traffic to send. An absent rate or size is the scenario's, times the scale. */
final class ProductionOptions {
  /** The presets, with their figures at full size. */
  enum Preset {
    MIXED(12, 600, 9e9),
    SINGLE_TABLE(15, 108, 10e9),
    CHECKPOINTS(15, 108, 3.5e9),
    ONE_STREAM(12, 0, 3e9),
    BI(12, 0, 5e9),
    SELECTIVE(12, 0, 5e9);

    final int nodeCount;
    final double queriesPerSecond;
    final double inputBytes;

    Preset(int nodeCount, double queriesPerSecond, double inputBytes) {
      this.nodeCount = nodeCount;
      this.queriesPerSecond = queriesPerSecond;
      this.inputBytes = inputBytes;
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  Preset scenario = Preset.MIXED;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description =
          "Multiplies the default rates, rows, tablets and nodes; 1 is for 32 cores (default: what this machine's cores, memory and disk allow, or 1 against given addresses).")
  Optional<Double> requestedScale = Optional.empty();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Fixes the tables, the schedule and the rows (default: ${DEFAULT-VALUE}).")
  long seed = 1;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The measured window (default: ${DEFAULT-VALUE}).")
  int seconds = 60;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "N",
      description = "The time in which the rates rise (default: ${DEFAULT-VALUE}).")
  int warmUpSeconds = 30;

  @Option(
      names = "--drain-seconds",
      paramLabel = "N",
      description =
          "A request that is open this long after the window has failed (default: ${DEFAULT-VALUE}).")
  int drainSeconds = 30;

  @Option(
      names = "--retry-seconds",
      paramLabel = "N",
      description =
          "An unanswered load is also sent to the next coordinator after this time (default: ${DEFAULT-VALUE}).")
  int retrySeconds = 30;

  @Option(
      names = "--max-lag-ms",
      paramLabel = "N",
      description =
          "The run fails if the p99 of the driver's own delay exceeds this (default: ${DEFAULT-VALUE}).")
  int maxLagMillis = 100;

  @Option(
      names = "--fault",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES}. Only the last works against given addresses.")
  Optional<ProductionFault> fault = Optional.empty();

  @Option(
      names = "--fault-start-seconds",
      paramLabel = "N",
      description =
          "From the start of the window (default: a quarter of it, when the peak starts).")
  Optional<Integer> faultStartSeconds = Optional.empty();

  @Option(
      names = "--fault-seconds",
      paramLabel = "N",
      description = "Its duration (default: 0 to 40, by fault).")
  Optional<Integer> faultSeconds = Optional.empty();

  @Option(
      names = "--truncate-seconds",
      paramLabel = "N",
      description =
          "mixed: truncates each written partition at this interval, so that the disks do not fill (default: never).")
  Optional<Integer> truncateSeconds = Optional.empty();

  @Option(names = "--nodes", paramLabel = "N", description = "Storage nodes of a new cluster.")
  Optional<Integer> nodeCount = Optional.empty();

  @Option(
      names = "--node-delay-ms",
      paramLabel = "N",
      description = "Delays every reply of the nodes, after the preload.")
  int nodeDelayMillis;

  @Option(
      names = "--delayed-nodes",
      paramLabel = "N",
      description = "The nodes whose replies are delayed (default: all).")
  int delayedNodeCount = Integer.MAX_VALUE;

  @Option(
      names = "--megabytes-per-second",
      paramLabel = "X",
      description = "mixed: the mean uncompressed input (default: 100).")
  Optional<Double> megabytesPerSecond = Optional.empty();

  @Option(
      names = "--loads-per-minute",
      paramLabel = "X",
      description =
          "mixed: the large loads, whose sizes follow from the two rates (default: 40 for each MB/s).")
  Optional<Double> loadsPerMinute = Optional.empty();

  @Option(
      names = "--peak-factor",
      paramLabel = "X",
      description =
          "mixed: the rate of loads in the peak, over their mean (default: ${DEFAULT-VALUE}).")
  double peakFactor = 2;

  @Option(
      names = "--two-phase-share",
      paramLabel = "X",
      description = "mixed: the loads that commit in checkpoints (default: a third).")
  double twoPhaseShare = 1 / 3.0;

  @Option(
      names = "--tablets",
      paramLabel = "N",
      description = "mixed: the tablets of all tables (default: 180,000).")
  Optional<Integer> tabletCount = Optional.empty();

  @Option(names = "--tables", paramLabel = "N", description = "mixed: the tables (default: 300).")
  Optional<Integer> tableCount = Optional.empty();

  @Option(
      names = "--writes",
      paramLabel = "KIND",
      description = "One table: append (the default), upsert, partial or aggregate.")
  Writes writes = Writes.APPEND;

  @Option(
      names = "--rows-per-second",
      paramLabel = "X",
      description =
          "single-table, checkpoints: the loaded rows (default: 535,000, and 200 loads in each checkpoint).")
  Optional<Double> rowsPerSecond = Optional.empty();

  @Option(
      names = "--rows-per-load",
      paramLabel = "N",
      description = "One table: the rows of a load (default: 5,000, and 2,500,000 in one-stream).")
  Optional<Integer> rowsPerLoad = Optional.empty();

  @Option(
      names = "--columns",
      paramLabel = "N",
      description = "One table: its columns (default: ${DEFAULT-VALUE}).")
  int columnCount = 18;

  @Option(
      names = "--format",
      paramLabel = "NAME",
      description = "One table: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  LoadFormat format = LoadFormat.CSV;

  @Option(names = "--gzip", description = "One table: compresses the loads.")
  boolean isCompressed;

  @Option(
      names = "--buckets",
      paramLabel = "N",
      description =
          "The buckets of the one table (default: 48), or of shipments and scans (default: 8).")
  Optional<Integer> bucketCount = Optional.empty();

  @Option(
      names = "--preload-rows",
      paramLabel = "N",
      description =
          "Of the one table (default: 7 million, or 100,000 for appends), or of shipments and scans (default: 35 million).")
  Optional<Integer> preloadRowCount = Optional.empty();

  @Option(
      names = "--queries-per-second",
      paramLabel = "X",
      description =
          "Simple panels, look-ups and ad hoc queries (default: 600 in mixed; 108 panels of one table).")
  Optional<Double> queriesPerSecond = Optional.empty();

  @Option(
      names = "--uncached-queries-per-second",
      paramLabel = "X",
      description = "Scans of the hottest table that no cache can answer; reported apart.")
  double uncachedQueriesPerSecond;

  @Option(
      names = "--bi-queries-per-second",
      paramLabel = "X",
      description = "On shipments and scans, beside any scenario (default: 300 in bi).")
  Optional<Double> biQueriesPerSecond = Optional.empty();

  @Option(
      names = "--selective-queries-per-second",
      paramLabel = "X",
      description = "Likewise (default: 3,000 in selective).")
  Optional<Double> selectiveQueriesPerSecond = Optional.empty();

  @Option(
      names = "--changed-rows-per-second",
      paramLabel = "X",
      description = "Of shipments and scans (default: 40,000, or 30,000 in selective).")
  Optional<Double> changedRowsPerSecond = Optional.empty();

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "MySQL connections of all drivers (default: 2.5 for each query a second, up to 1,500).")
  Optional<Integer> connectionCount = Optional.empty();

  @Option(
      names = "--drivers",
      paramLabel = "N",
      description = "The driver processes that divide the tables among them (default: 1).")
  int driverCount = 1;

  @Option(
      names = "--driver-index",
      paramLabel = "I",
      description = "Which of them this is, from 0.")
  int driverIndex;

  @Option(
      names = "--database",
      paramLabel = "NAME",
      description = "The new database, which all drivers must share (default: production_<time>).")
  String database = "production_" + Instant.now().getEpochSecond();

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      description =
          "When all drivers start their warm-up, such as 2027-01-31T12:00:00Z (default: after the preload).")
  Optional<Instant> startTime = Optional.empty();

  int getFaultStartSeconds() {
    return faultStartSeconds.orElse(seconds / 4);
  }

  int getFaultSeconds() {
    return faultSeconds.or(() -> fault.map(kind -> kind.defaultSeconds)).orElse(0);
  }

  void validate() {
    WorkloadOptions.require(
        fault.isPresent() || (faultStartSeconds.isEmpty() && faultSeconds.isEmpty()),
        "--fault-start-seconds and --fault-seconds need --fault");
    WorkloadOptions.require(
        getFaultStartSeconds() >= 0
            && getFaultSeconds() >= 0
            && getFaultStartSeconds() + getFaultSeconds() <= seconds,
        "A fault from --fault-start-seconds=%d for --fault-seconds=%d must lie within --seconds=%d"
            .formatted(getFaultStartSeconds(), getFaultSeconds(), seconds));
    WorkloadOptions.require(
        truncateSeconds.isEmpty() || scenario == Preset.MIXED,
        "--truncate-seconds needs --scenario=mixed");
    WorkloadOptions.require(
        seconds > 0 && warmUpSeconds >= 0 && drainSeconds >= 0 && retrySeconds > 0,
        "Invalid --seconds=%d, --retry-seconds=%d, --warm-up-seconds=%d or --drain-seconds=%d: the first two must be positive, and none negative"
            .formatted(seconds, retrySeconds, warmUpSeconds, drainSeconds));
    WorkloadOptions.require(
        driverIndex >= 0 && driverIndex < driverCount,
        "Invalid --driver-index=%d, expected 0 to %d".formatted(driverIndex, driverCount - 1));
    WorkloadOptions.require(
        driverCount == 1 || startTime.isPresent(),
        "--drivers=%d needs --start-time".formatted(driverCount));
    WorkloadOptions.require(
        peakFactor >= 1 && peakFactor <= 5,
        "Invalid --peak-factor=%s, expected 1 to 5".formatted(peakFactor));
    WorkloadOptions.require(
        twoPhaseShare >= 0 && twoPhaseShare <= 1,
        "Invalid --two-phase-share=%s, expected 0 to 1".formatted(twoPhaseShare));
    WorkloadOptions.require(
        columnCount >= 9 && columnCount <= Attributes.MAX_COUNT,
        "Invalid --columns=%d, expected 9 to %d".formatted(columnCount, Attributes.MAX_COUNT));
    Map<String, Optional<? extends Number>> positiveOptions =
        Map.of(
            "--scale",
            requestedScale,
            "--megabytes-per-second",
            megabytesPerSecond,
            "--loads-per-minute",
            loadsPerMinute,
            "--rows-per-load",
            rowsPerLoad,
            "--buckets",
            bucketCount,
            "--tablets",
            tabletCount,
            "--tables",
            tableCount,
            "--nodes",
            nodeCount,
            "--truncate-seconds",
            truncateSeconds);
    positiveOptions.forEach(
        (name, value) ->
            value.ifPresent(
                number ->
                    WorkloadOptions.require(
                        number.doubleValue() > 0,
                        "Invalid %s=%s, expected a positive number".formatted(name, number))));
  }
}
