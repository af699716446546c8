package io.yardmaster.benchmark.fault;

import static io.yardmaster.benchmark.fault.LoadedCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.google.common.base.Stopwatch;
import io.yardmaster.benchmark.driver.TrafficResult;
import io.yardmaster.benchmark.driver.TrafficShape;
import io.yardmaster.benchmark.report.RequestSummary;
import io.yardmaster.benchmark.workload.QueryMix;
import io.yardmaster.benchmark.workload.Warehouse;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberKind;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.PendingLoad;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Follows docs/operations.md under the benchmark's traffic and history checker. The system
 * properties below enlarge the run.
 */
@Tag("long")
class MaintenanceTest {
  private static final int NODE_COUNT = Integer.getInteger("nodes", 5);
  private static final int TABLET_COUNT = Integer.getInteger("tablets", 1_200);
  private static final int LOADS_PER_MINUTE = Integer.getInteger("loads_per_minute", 600);
  private static final int QUERIES_PER_SECOND = Integer.getInteger("queries_per_second", 10);
  private static final int ADDED_NODE_COUNT = 3;

  /** How far a node's replica count may be from the mean, as a fraction of it. */
  private static final double BALANCE_TOLERANCE = 0.1;

  private LoadedCluster loaded;
  private LocalCluster cluster;

  /** Runs without Maven, on a machine that has only the jars. */
  public static void main(String[] arguments) {
    new MaintenanceTest().runMaintenance(TestCluster.builder().useProductionJvmOptions());
  }

  @Test
  void refusesNoRequestWhileNodesAndCoordinatorsAreReplaced() {
    runMaintenance(TestCluster.builder());
  }

  private void runMaintenance(TestCluster.Builder builder) {
    loaded =
        LoadedCluster.start(
            builder.setNodeCount(NODE_COUNT),
            Warehouse.createScaled(TABLET_COUNT, new Warehouse.BucketCounts(8, 4, 1)),
            new TrafficShape(LOADS_PER_MINUTE, 0, QUERIES_PER_SECOND, QueryMix.DASHBOARDS, true));
    cluster = loaded.cluster;
    try (LoadedCluster _ = loaded) {
      runStep("decommissioning a node", this::decommissionNode);
      runStep("filling three new nodes", this::addNodes);
      runStep("replacing a voter", this::replaceVoter);
      runStep("restarting all coordinators", this::restartCoordinators);

      TrafficResult result = loaded.verifyPromises();

      System.out.println("RESULT loads: " + RequestSummary.summarizeLog(result.loads(), result));
      System.out.println(
          "RESULT queries: "
              + RequestSummary.summarizeLog(result.queries(), result)
              + result.queries().getErrorKinds());
      assertThat(result.loads().getErrorKinds()).isEmpty();
      assertThat(result.queries().getErrorKinds()).isEmpty();
    }
  }

  private void runStep(String name, Runnable step) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    step.run();
    System.out.printf(
        "RESULT %s took %s; replicas per node: %s%n", name, stopwatch, fetchReplicaCounts());
    loaded.waitForLoads(20);
  }

  private void decommissionNode() {
    Member node = cluster.getNodes().getFirst();
    alterSystem("DECOMMISSION BACKEND", node);
    Polling.requireWithin(
        TIMEOUT, node + " to be dropped", () -> fetchReplicaCounts().getCount() == NODE_COUNT - 1);
    stopMember(node);
  }

  private void addNodes() {
    for (int index = 0; index < ADDED_NODE_COUNT; index++) {
      alterSystem("ADD BACKEND", startNewMember(MemberKind.STORAGE_NODE));
    }
    assertThat(
            Polling.waitUntilAbsent(
                TIMEOUT, () -> Optional.of(fetchReplicaCounts()).filter(MaintenanceTest::isUneven)))
        .as("uneven replica counts")
        .isEmpty();
  }

  private static boolean isUneven(IntSummaryStatistics counts) {
    return counts.getMin() < counts.getAverage() * (1 - BALANCE_TOLERANCE)
        || counts.getMax() > counts.getAverage() * (1 + BALANCE_TOLERANCE);
  }

  private void replaceVoter() {
    Member oldVoter = cluster.getCoordinators().getLast();
    alterSystem("TRANSFER MASTER TO", cluster.getCoordinators().getFirst());
    Member newVoter = startNewMember(MemberKind.COORDINATOR);
    Polling.requireWithin(
        TIMEOUT,
        newVoter + " to start",
        () -> contentOf(newVoter.logFile().toFile(), UTF_8).contains("listens on"));
    alterSystem("ADD FOLLOWER", newVoter);
    alterSystem("DROP FOLLOWER", oldVoter);
    Polling.requireWithin(
        TIMEOUT, oldVoter + " to exit", () -> !cluster.getProcess(oldVoter).isRunning());
  }

  private void restartCoordinators() {
    List<Member> voters =
        cluster.getCoordinators().stream()
            .filter(member -> cluster.getProcess(member).isRunning())
            .toList();
    assertThat(voters).hasSize(3);
    voters
        .getFirst()
        .client()
        .executeSql("CREATE TABLE traffic.restarts (id INT) DISTRIBUTED BY HASH(id) BUCKETS 1");
    for (Member voter : voters) {
      if (voter.equals(cluster.waitForMaster())) {
        voter.client().executeSql("ALTER SYSTEM TRANSFER MASTER");
      }
      stopDuringLoad(voter);
      loaded.waitForLoads(10);
      cluster.startMember(voter);
      Polling.requireWithin(
          TIMEOUT, voter + " to be ready", () -> voter.client().fetchHealth().isAvailable());
    }
  }

  /** The driver retries, and so would hide a load that the shutdown cuts off. This one does not. */
  private void stopDuringLoad(Member voter) {
    CoordinatorClient client = voter.client();
    try (PendingLoad load = new PendingLoad(client, "traffic", "restarts")) {
      cluster.getProcess(voter).findHandle().orElseThrow().destroy();
      Polling.requireWithin(
          TIMEOUT, voter + " to close its port", () -> !client.fetchHealth().isAvailable());

      assertThat(load.finishLoad()).contains("\"Success\"");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Polling.requireWithin(
        TIMEOUT, voter + " to exit", () -> !cluster.getProcess(voter).isRunning());
  }

  private Member startNewMember(MemberKind kind) {
    Member member = cluster.getDirectory().addMember(kind, Map.of());
    loaded.network.addMember(member);
    cluster.startMember(member);
    return member;
  }

  private void stopMember(Member member) {
    MemberProcess.terminateAll(List.of(cluster.getProcess(member)));
  }

  private void alterSystem(String change, Member member) {
    loaded
        .getClients()
        .getFirst()
        .executeSql("ALTER SYSTEM %s '%s'".formatted(change, member.address()));
  }

  private IntSummaryStatistics fetchReplicaCounts() {
    return loaded.getClients().getFirst().executeSql("SHOW BACKENDS").stream()
        .mapToInt(row -> Integer.parseInt(row.get("TabletNum")))
        .summaryStatistics();
  }
}
