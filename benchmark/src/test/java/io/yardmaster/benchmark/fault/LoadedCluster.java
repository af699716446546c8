package io.yardmaster.benchmark.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.benchmark.driver.Driver;
import io.yardmaster.benchmark.driver.RequestLog;
import io.yardmaster.benchmark.driver.Traffic;
import io.yardmaster.benchmark.driver.TrafficResult;
import io.yardmaster.benchmark.driver.TrafficShape;
import io.yardmaster.benchmark.workload.KeyModel;
import io.yardmaster.benchmark.workload.QueryMix;
import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.benchmark.workload.Warehouse;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import io.yardmaster.testing.fault.FaultInjector;
import io.yardmaster.testing.fault.FaultyNetwork;
import io.yardmaster.testing.fault.ReplicaAudit;
import io.yardmaster.testing.history.CheckResult;
import java.time.Duration;
import java.util.List;

/** A test cluster with a faulty network, under the benchmark's traffic and history checker. */
final class LoadedCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(3);
  static final TrafficShape LIGHT_TRAFFIC = new TrafficShape(600, 0, 10, QueryMix.DASHBOARDS, true);
  static final Warehouse SMALL_WAREHOUSE =
      new Warehouse(
          List.of(
              new Table("events", KeyModel.DUPLICATE, 3, 4),
              new Table("shipments", KeyModel.UNIQUE, 4, 3),
              new Table("totals", KeyModel.AGGREGATE, 2, 2)));

  final LocalCluster cluster;
  final FaultyNetwork network;
  final FaultInjector faults;
  private final TestCluster testCluster;
  private final Driver driver;
  private Traffic traffic;

  private LoadedCluster(TestCluster testCluster, Warehouse warehouse) {
    this.testCluster = testCluster;
    cluster = testCluster.getCluster();
    network = testCluster.getNetwork();
    faults = new FaultInjector(cluster);
    driver = new Driver(getClients(), "traffic", warehouse, 1);
  }

  static LoadedCluster start() {
    return start(TestCluster.builder().setNodeCount(4));
  }

  static LoadedCluster start(TestCluster.Builder builder) {
    return start(builder, SMALL_WAREHOUSE, LIGHT_TRAFFIC);
  }

  static LoadedCluster start(TestCluster.Builder builder, Warehouse warehouse, TrafficShape shape) {
    return startTraffic(builder.enableNetworkFaults().start(), warehouse, shape);
  }

  /** Takes ownership of {@code testCluster}, which must be running with network faults enabled. */
  static LoadedCluster startTraffic(
      TestCluster testCluster, Warehouse warehouse, TrafficShape shape) {
    LoadedCluster loaded = new LoadedCluster(testCluster, warehouse);
    try {
      loaded.driver.createTables();
      loaded.driver.preloadRows(20);
      loaded.driver.openConnections(12);
      loaded.traffic = loaded.driver.startTraffic(shape);
      loaded.waitForLoads(20);
      return loaded;
    } catch (RuntimeException e) {
      loaded.close();
      throw e;
    }
  }

  static TrafficShape createClosedLoopTraffic(int clientCount) {
    return new TrafficShape(0, clientCount, 2, QueryMix.LOOK_UPS, false);
  }

  List<CoordinatorClient> getClients() {
    return cluster.getCoordinators().stream().map(Member::client).toList();
  }

  List<Member> getFollowers() {
    Member master = cluster.waitForMaster();
    return cluster.getCoordinators().stream().filter(member -> !member.equals(master)).toList();
  }

  /** Waits until {@code count} more loads are visible, and fails if they stop making progress. */
  void waitForLoads(int count) {
    RequestLog loads = traffic.getLoads();
    int targetCount = loads.getFinishedCount() + count;
    while (loads.getFinishedCount() < targetCount) {
      int previousCount = loads.getFinishedCount();
      Polling.requireWithin(
          TIMEOUT, "a load to become visible", () -> loads.getFinishedCount() > previousCount);
    }
  }

  void finishLoads() {
    traffic.finishLoads(TIMEOUT);
  }

  TrafficResult stopTraffic() {
    return traffic.stop(TIMEOUT);
  }

  /**
   * Ends the traffic. Every load must be visible, every answer right and every replica complete.
   */
  TrafficResult verifyPromises() {
    TrafficResult result = stopTraffic();
    assertThat(result.loads().getTimings().stream().filter(load -> !load.succeeded()).count())
        .as("loads that never became visible, with the refusals %s", result.loads().getErrorKinds())
        .isZero();
    assertThat(new ReplicaAudit(listServingNodes()).verifyRepair(TIMEOUT)).isEmpty();
    CheckResult check = driver.checkHistory();
    assertThat(check.violations()).isEmpty();
    assertThat(check.undecidedCount())
        .as("undecided answers")
        .isLessThanOrEqualTo(check.verifiedCount() / 100);
    return result;
  }

  private List<Member> listServingNodes() {
    return cluster.getNodes().stream()
        .filter(node -> cluster.getProcess(node).isRunning())
        .toList();
  }

  @Override
  public void close() {
    try (testCluster;
        driver) {
      if (traffic != null) {
        traffic.stop(Duration.ZERO);
      }
    }
  }
}
