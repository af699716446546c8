package io.yardmaster.benchmark;

import io.yardmaster.benchmark.driver.ClientSecurity;
import io.yardmaster.benchmark.driver.TrafficShape;
import io.yardmaster.benchmark.workload.KeyModel;
import io.yardmaster.benchmark.workload.QueryMix;
import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.benchmark.workload.Warehouse;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.testing.fault.FaultInjector;
import io.yardmaster.testing.fault.FaultKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  Profile profile = Profile.LOCAL;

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
    return (isHotTable() ? new Warehouse(List.of(HOT_TABLE)) : createScaledWarehouse())
        .withExtraColumns(extraColumnCount);
  }

  ClientSecurity getClientSecurity() {
    return new ClientSecurity(trustedCertificateFile, restrictedUser);
  }

  private Warehouse createScaledWarehouse() {
    int tablets = tabletCount.orElse(profile.tabletCount);
    Warehouse.BucketCounts buckets =
        bucketCounts.isEmpty()
            ? profile.bucketCounts
            : new Warehouse.BucketCounts(
                bucketCounts.get(0), bucketCounts.get(1), bucketCounts.get(2));
    return tableCount
        .map(tables -> Warehouse.createWithTableCount(tables, tablets, buckets))
        .orElseGet(() -> Warehouse.createScaled(tablets, buckets));
  }

  /**
   * Returns the traffic of each run of {@code scenario}: one per combination of the given rates.
   */
  List<TrafficShape> listTrafficShapes(Scenario scenario) {
    QueryMix mix =
        switch (scenario) {
          case LOOK_UPS -> QueryMix.LOOK_UPS;
          case ZIPF_LOOK_UPS -> QueryMix.ZIPF_LOOK_UPS;
          default -> QueryMix.DASHBOARDS;
        };
    List<TrafficShape> shapes = new ArrayList<>();
    for (double loadRate :
        orDefault(
            loadRates, isHotTable() || mix != QueryMix.DASHBOARDS ? 0 : profile.loadsPerMinute)) {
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
