package io.yardmaster.benchmark;

import io.yardmaster.benchmark.driver.ClientSecurity;
import io.yardmaster.benchmark.driver.TrafficShape;
import io.yardmaster.benchmark.heavy.HeavyCase;
import io.yardmaster.benchmark.workload.DrawnShape;
import io.yardmaster.benchmark.workload.KeyModel;
import io.yardmaster.benchmark.workload.LargeData;
import io.yardmaster.benchmark.workload.LoadShape;
import io.yardmaster.benchmark.workload.QueryMix;
import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.benchmark.workload.Warehouse;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.testing.fault.FaultInjector;
import io.yardmaster.testing.fault.FaultKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** A profile, its overrides and the scenarios to run. */
final class WorkloadOptions {
  /** The customer's 10 million rows over its 180,000 tablets. */
  private static final double DEFAULT_ROWS_PER_TABLET = 10e6 / 180e3;

  private static final Table HOT_TABLE = new Table("events", KeyModel.DUPLICATE, 1, 8);
  private static final int HOT_TABLE_NODE_COUNT = 6;
  private static final int HOT_TABLE_CONNECTION_COUNT = 6;

  /** Only enough to check answers while the loads run. */
  private static final double HOT_TABLE_QUERIES_PER_SECOND = 2;

  /** A row's shipment index has 27 bits, and the traffic needs some of that range. */
  private static final long MAX_TODAY_ROW_COUNT = 120_000_000;

  /** No two buckets or partitions share their nodes by design. */
  private static final Map<String, String> RANDOM_PLACEMENT_SETTINGS =
      Map.of("placement_group_size", "1", "placement_period", "100000");

  enum DataSize {
    SMALL,
    LARGE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  Profile profile = Profile.LOCAL;

  @Option(
      names = "--data",
      paramLabel = "SIZE",
      description =
          "small (the default), or large: five hours of traffic in today's partitions, and more kinds of queries. end-of-day is always large.")
  DataSize dataSize = DataSize.SMALL;

  @Option(
      names = "--today-rows",
      paramLabel = "N",
      description = "Scales large data to this many rows in today's partitions.")
  Optional<Long> todayRowCount = Optional.empty();

  @Option(
      names = "--midnight-after",
      paramLabel = "SECONDS",
      description =
          "Moves the traffic on large data to the next day's partitions this long after the preload.")
  Optional<Integer> secondsUntilMidnight = Optional.empty();

  @Option(
      names = "--key-model",
      paramLabel = "NAME",
      description = "Gives all tables one of: ${COMPLETION-CANDIDATES}.")
  Optional<KeyModel> keyModel = Optional.empty();

  @Option(
      names = "--drawn-shape",
      description = "Draws the tables, placement, loads, arrivals and query mix from --seed.")
  boolean drawsShape;

  @Option(
      names = "--unshrunk-loads",
      description = "Keeps the size of loads above 12,000 a minute.")
  boolean keepsLoadSizes;

  @Option(
      names = "--scenario",
      split = ",",
      paramLabel = "NAME",
      description =
          "${COMPLETION-CANDIDATES} (default: steady). Several run in turn on one cluster.")
  List<Scenario> scenarios = List.of(Scenario.STEADY);

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the data, the traffic and the faults (default: ${DEFAULT-VALUE}).")
  long seed = 1;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Duration of each run (default: ${DEFAULT-VALUE}).")
  int seconds = 120;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "N",
      description =
          "Unmeasured traffic before the first run (default: 30, and 90 from 100 nodes on).")
  Optional<Integer> warmUpSeconds = Optional.empty();

  @Option(
      names = "--drain-seconds",
      paramLabel = "N",
      description =
          "Requests that are unfinished this long after a run count as infinite (default: ${DEFAULT-VALUE}).")
  int drainSeconds = 60;

  @Option(
      names = "--skip-replica-audit",
      description =
          "After a fault, checks the answers but does not compare all replicas, which takes minutes on large profiles.")
  boolean skipsReplicaAudit;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Overrides the profile's storage nodes.")
  Optional<Integer> nodeCount = Optional.empty();

  @Option(names = "--tablets", paramLabel = "N", description = "Overrides the profile's tablets.")
  Optional<Integer> tabletCount = Optional.empty();

  @Option(
      names = "--tables",
      paramLabel = "N",
      description = "Spreads the tablets over this many tables.")
  Optional<Integer> tableCount = Optional.empty();

  @Option(
      names = "--extra-columns",
      paramLabel = "N",
      description = "Widens every table by this many columns (default: 0).")
  int extraColumnCount;

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description = "Sends loads over HTTPS, and trusts this PEM certificate.")
  Optional<Path> trustedCertificateFile = Optional.empty();

  @Option(
      names = "--restricted-user",
      description = "Sends the traffic as a new user with a password and a grant for each table.")
  boolean restrictedUser;

  @Option(
      names = "--buckets",
      split = ",",
      paramLabel = "N",
      description = "Overrides the buckets of large, medium and small tables.")
  List<Integer> bucketCounts = List.of();

  @Option(
      names = "--rows-per-tablet",
      paramLabel = "N",
      description = "Preloaded rows (default: 55.6).")
  double rowsPerTablet = DEFAULT_ROWS_PER_TABLET;

  @Option(
      names = "--loads-per-minute",
      split = ",",
      paramLabel = "N",
      description = "Overrides the profile's load rate. Several rates run in turn.")
  List<Double> loadRates = List.of();

  @Option(
      names = "--queries-per-second",
      split = ",",
      paramLabel = "N",
      description = "Overrides the profile's query rate. Several rates run in turn.")
  List<Double> queryRates = List.of();

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Overrides the profile's MySQL connections.")
  Optional<Integer> connectionCount = Optional.empty();

  @Option(
      names = "--clients",
      split = ",",
      paramLabel = "N",
      description = "Closed-loop clients of hot-table (default: 1000). Several counts run in turn.")
  List<Integer> clientCounts = List.of(1000);

  @Option(
      names = "--checkpoint-writers",
      paramLabel = "COUNT",
      description = "Adds two-phase writers to any scenario. The scenario checkpoints has 200.")
  Optional<Integer> checkpointWriterCount = Optional.empty();

  @Option(
      names = "--transaction-writers",
      paramLabel = "COUNT",
      description = "Adds writers of transactions over three tables, and their readers.")
  int transactionWriterCount;

  @Option(names = "--rewrites", description = "Adds the work of the scenario rewrite to any other.")
  boolean rewritesTables;

  @Option(
      names = "--cases",
      split = ",",
      paramLabel = "NAME",
      description = "Limits heavy-requests to some of: ${COMPLETION-CANDIDATES}.")
  List<HeavyCase> heavyCases = List.of(HeavyCase.values());

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Limits random-faults to some of: ${COMPLETION-CANDIDATES}.")
  List<FaultKind> faultKinds = List.of(FaultKind.values());

  @Option(
      names = "--soak",
      description =
          "random-faults never restarts the first coordinator and the first node, so that a leak shows.")
  boolean keepsFirstMembersRunning;

  void validate() {
    require(
        scenarios.size() == 1 || scenarios.stream().noneMatch(Scenario::runsAlone),
        "The scenarios "
            + scenarios.stream().filter(Scenario::runsAlone).toList()
            + " cannot share a cluster with others");
    require(
        bucketCounts.isEmpty() || (bucketCounts.size() == 3 && Collections.min(bucketCounts) > 0),
        "Invalid --buckets=" + bucketCounts + ", expected three positive numbers");
    require(
        seconds > 0 && rowsPerTablet > 0 && getConnectionCount() > 0,
        "--seconds, --rows-per-tablet and --connections must be positive");
    require(
        tableCount.orElse(1) > 0 && extraColumnCount >= 0,
        "--tables must be positive, and --extra-columns must not be negative");
    todayRowCount.ifPresent(
        rowCount -> {
          require(hasLargeData(), "--today-rows needs --data=large");
          require(
              rowCount > 0 && rowCount <= MAX_TODAY_ROW_COUNT,
              "Invalid --today-rows=%d, expected 1 to %d".formatted(rowCount, MAX_TODAY_ROW_COUNT));
        });
    secondsUntilMidnight.ifPresent(
        seconds ->
            require(
                hasLargeData() && seconds > 0 && seconds < Duration.ofDays(1).toSeconds(),
                "Invalid --midnight-after=%d, expected under a day and --data=large"
                    .formatted(seconds)));
    require(
        scenarios.lastIndexOf(Scenario.QUERY_COSTS) <= 0,
        "The scenario query-costs must be the first, since it needs empty caches");
    require(getNodeCount() >= 3, "Invalid --nodes=" + getNodeCount() + ", expected at least 3");
    require(
        !scenarios.contains(Scenario.RANDOM_FAULTS)
            || !faultKinds.contains(FaultKind.SKEW_CLOCK)
            || FaultInjector.findFaketimeLibrary().isPresent(),
        "The fault SKEW_CLOCK needs the package libfaketime: install it, or list the other kinds in --faults");
  }

  int getNodeCount() {
    return nodeCount.orElse(isHotTable() ? HOT_TABLE_NODE_COUNT : profile.nodeCount);
  }

  /** Each of many nodes gets few calls, so its code takes longer to be compiled. */
  int getWarmUpSeconds() {
    return warmUpSeconds.orElse(getNodeCount() < 100 ? 30 : 90);
  }

  int getConnectionCount() {
    return connectionCount.orElse(
        isHotTable() ? HOT_TABLE_CONNECTION_COUNT : profile.connectionCount);
  }

  Warehouse createWarehouse() {
    Warehouse warehouse =
        (isHotTable() ? new Warehouse(List.of(HOT_TABLE)) : createScaledWarehouse())
            .withExtraColumns(extraColumnCount);
    if (!hasLargeData()) {
      return warehouse;
    }
    LargeData data =
        profile == Profile.END_OF_DAY
            ? LargeData.createForEndOfDay(warehouse.getTables().getFirst().keyModel())
            : LargeData.createForRate(profile.loadsPerMinute);
    data = todayRowCount.map(data::scaleTo).orElse(data);
    return warehouse.withLargeData(secondsUntilMidnight.map(data::withMidnightAfter).orElse(data));
  }

  Optional<DrawnShape> findDrawnShape() {
    return drawsShape
        ? Optional.of(DrawnShape.draw(seed, countProfileTables(), profile.bucketCounts))
        : Optional.empty();
  }

  Map<String, String> getCoordinatorSettings() {
    return findDrawnShape().filter(DrawnShape::hasRandomPlacement).isPresent()
        ? RANDOM_PLACEMENT_SETTINGS
        : Map.of();
  }

  ClientSecurity getClientSecurity() {
    return new ClientSecurity(trustedCertificateFile, restrictedUser);
  }

  private Warehouse createScaledWarehouse() {
    int tablets = tabletCount.orElse(profile.tabletCount);
    Warehouse.BucketCounts buckets =
        bucketCounts.isEmpty()
            ? findDrawnShape().map(DrawnShape::buckets).orElse(profile.bucketCounts)
            : new Warehouse.BucketCounts(
                bucketCounts.get(0), bucketCounts.get(1), bucketCounts.get(2));
    if (tableCount.isEmpty()
        && keyModel.isEmpty()
        && !drawsShape
        && profile != Profile.END_OF_DAY) {
      return Warehouse.createScaled(tablets, buckets);
    }
    return Warehouse.createWithTableCount(
        tableCount
            .or(() -> findDrawnShape().map(DrawnShape::tableCount))
            .orElseGet(this::countProfileTables),
        tablets,
        buckets,
        keyModel
            .map(model -> Map.of(model, 1.0))
            .or(() -> findDrawnShape().map(DrawnShape::loadShares))
            .orElseGet(KeyModel::getLoadShares));
  }

  private int countProfileTables() {
    return profile == Profile.END_OF_DAY
        ? 1
        : Warehouse.createScaled(profile.tabletCount, profile.bucketCounts).getTables().size();
  }

  private boolean hasLargeData() {
    return dataSize == DataSize.LARGE || profile == Profile.END_OF_DAY;
  }

  private LoadShape getLoadShape() {
    LoadShape shape =
        findDrawnShape()
            .map(DrawnShape::loads)
            .orElse(
                profile == Profile.END_OF_DAY
                    ? LoadShape.CUSTOMER.withoutLargeLoads()
                    : LoadShape.CUSTOMER);
    return keepsLoadSizes ? shape.withoutShrinking() : shape;
  }

  private QueryMix getQueryMix(Scenario scenario) {
    return switch (scenario) {
      case PANELS -> QueryMix.PANELS;
      case LOOK_UPS -> QueryMix.LOOK_UPS;
      case ZIPF_LOOK_UPS -> QueryMix.ZIPF_LOOK_UPS;
      default ->
          findDrawnShape()
              .map(DrawnShape::queries)
              .orElse(
                  profile == Profile.END_OF_DAY
                      ? QueryMix.PANELS_AND_LOOK_UPS
                      : QueryMix.DASHBOARDS);
    };
  }

  /**
   * Returns the traffic of each run of {@code scenario}: one per combination of the given rates.
   */
  List<TrafficShape> listTrafficShapes(Scenario scenario) {
    QueryMix mix = getQueryMix(scenario);
    List<TrafficShape> shapes = new ArrayList<>();
    for (double loadRate :
        orDefault(loadRates, isHotTable() || mix.lookUpShare() == 1 ? 0 : profile.loadsPerMinute)) {
      for (double queryRate :
          orDefault(
              queryRates, isHotTable() ? HOT_TABLE_QUERIES_PER_SECOND : profile.queriesPerSecond)) {
        for (int clientCount : isHotTable() ? clientCounts : List.of(0)) {
          shapes.add(
              new TrafficShape(
                  loadRate,
                  clientCount,
                  queryRate,
                  mix,
                  scenario == Scenario.RANDOM_FAULTS,
                  getLoadShape(),
                  scenario.getLoadTransport(),
                  scenario.getQueryStyle()));
        }
      }
    }
    return shapes;
  }

  private boolean isHotTable() {
    return scenarios.contains(Scenario.HOT_TABLE);
  }

  private static List<Double> orDefault(List<Double> rates, double defaultRate) {
    return rates.isEmpty() ? List.of(defaultRate) : rates;
  }

  static void require(boolean condition, String message) {
    if (!condition) {
      throw new ClusterException(message);
    }
  }
}
