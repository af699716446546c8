package io.yardmaster.benchmark.fault;

import static io.yardmaster.benchmark.fault.LoadedCluster.SMALL_WAREHOUSE;
import static io.yardmaster.benchmark.fault.LoadedCluster.createClosedLoopTraffic;
import static io.yardmaster.benchmark.fault.ProbeTable.commitLoad;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import io.yardmaster.testing.fault.Fault;
import java.io.File;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Failures of loads and transactions that were reported against comparable systems. */
@Tag("long")
class LoadScenariosTest {
  @Test
  void remembersTwoPhaseOutcomesAfterHundredThousandLoads() {
    try (LoadedCluster loaded =
        LoadedCluster.start(TestCluster.builder(), SMALL_WAREHOUSE, createClosedLoopTraffic(500))) {
      CoordinatorClient client = loaded.getClients().getFirst();
      ProbeTable table = ProbeTable.create(client, "t");
      long committedId = table.preCommitLoad(client, "committed", 1);
      long abortedId = table.preCommitLoad(client, "aborted", 2);
      commitLoad(client, committedId);
      client.finishTwoPhaseLoad(ProbeTable.DATABASE, abortedId, "abort");

      loaded.waitForLoads(100_000);

      assertThat(commitLoad(client, committedId)).containsIgnoringCase("is already visible");
      assertThat(commitLoad(client, abortedId)).contains("is already aborted");
      assertThat(table.sendLoad(client, "committed", 1).path("ExistingJobStatus").asText())
          .isEqualTo("FINISHED");
      assertThat(table.selectIds(client)).containsExactly(1L);
      loaded.verifyPromises();
    }
  }

  @Test
  void storesMillionsOfLabelsInFixedHeapAndRestarts() {
    // A coordinator exits when it runs out of memory.
    TestCluster.Builder builder = TestCluster.builder().addCoordinatorJvmOption("-Xmx192m");
    try (LoadedCluster loaded =
        LoadedCluster.start(builder, SMALL_WAREHOUSE, createClosedLoopTraffic(1000))) {
      loaded.waitForLoads(Scale.scaleCount(2_000_000));
      loaded
          .cluster
          .getMembers()
          .forEach(member -> loaded.cluster.getProcess(member).requireRunning());

      loaded.faults.killMember(loaded.cluster.waitForMaster());
      loaded.cluster.start();

      loaded.waitForLoads(1000);
      loaded.verifyPromises();
    }
  }

  @Test
  void publishesOnRemainingMajorityWhenNodeDiesAfterCommit() {
    try (LoadedCluster loaded = LoadedCluster.start()) {
      Member node = loaded.cluster.getNodes().getFirst();
      // The node keeps staging the followers' writes, and gets no publish for them.
      try (Fault _ =
          loaded.network.blockOneWay(List.of(loaded.cluster.waitForMaster()), List.of(node))) {
        loaded.waitForLoads(5);
        loaded.faults.killMember(node);
      }

      loaded.waitForLoads(300);

      assertThat(loaded.stopTraffic().loads().getErrorKinds()).isEmpty();
      loaded.cluster.start();
      loaded.verifyPromises();
    }
  }

  @Test
  void neverReportsVersionLimitToOneRowInserts() {
    try (LoadedCluster loaded = LoadedCluster.start()) {
      List<CoordinatorClient> clients = loaded.getClients();
      ProbeTable table = ProbeTable.create(clients.getFirst(), "t");
      Instant end = Instant.now().plus(Scale.scaleDuration(Duration.ofMinutes(10)));

      int insertCount =
          Concurrency.runTasks(60, index -> insertUntil(clients.get(index % 3), table, end))
              .stream()
              .reduce(0, Integer::sum);

      assertThat(table.selectIds(clients.getFirst())).hasSize(insertCount);
      loaded.verifyPromises();
    }
  }

  @Test
  void recoversFromRetryStormAfterSlowJournal() {
    try (LoadedCluster loaded =
        LoadedCluster.start(
            TestCluster.builder(), SMALL_WAREHOUSE, createClosedLoopTraffic(2000))) {
      List<Member> coordinators = loaded.cluster.getCoordinators();

      // Two journal writes per load now exceed the second after which the clients retry.
      try (Fault _ =
          loaded.network.delayBothWays(coordinators, coordinators, Duration.ofMillis(300))) {
        Polling.sleep(Duration.ofSeconds(30));
        assertThat(coordinators)
            .allSatisfy(
                member ->
                    assertThat(
                            new File(
                                    "/proc/"
                                        + loaded
                                            .cluster
                                            .getProcess(member)
                                            .findHandle()
                                            .orElseThrow()
                                            .pid()
                                        + "/task")
                                .list())
                        .as("threads of %s", member)
                        .hasSizeLessThan(300));
      }

      loaded.waitForLoads(20_000);
      coordinators.forEach(member -> loaded.cluster.getProcess(member).requireRunning());
      loaded.verifyPromises();
    }
  }

  private static int insertUntil(CoordinatorClient client, ProbeTable table, Instant end) {
    try (Connection connection = client.openConnection();
        Statement statement = connection.createStatement()) {
      int rowCount = 0;
      while (Instant.now().isBefore(end)) {
        rowCount +=
            statement.executeUpdate("INSERT INTO %s VALUES (%d)".formatted(table, rowCount));
      }
      return rowCount;
    } catch (SQLException e) {
      throw new AssertionError("An INSERT failed", e);
    }
  }
}
