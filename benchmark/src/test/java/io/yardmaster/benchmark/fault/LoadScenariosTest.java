package io.yardmaster.benchmark.fault;

import static io.yardmaster.benchmark.fault.LoadedCluster.SMALL_WAREHOUSE;
import static io.yardmaster.benchmark.fault.LoadedCluster.TIMEOUT;
import static io.yardmaster.benchmark.fault.LoadedCluster.createClosedLoopTraffic;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Failures of loads and transactions that were reported against comparable systems. */
@Tag("long")
class LoadScenariosTest {
  @Test
  void deduplicatesRetriesOfLoadsThatShareVersions() {
    int clientCount = 200;
    int loadsPerClient = 10;
    try (LoadedCluster loaded = LoadedCluster.start()) {
      List<CoordinatorClient> clients = loaded.getClients();
      ProbeTable table = ProbeTable.create(clients.getFirst(), "t");

      List<List<Long>> transactionIds =
          Concurrency.runTasks(
              clientCount,
              client ->
                  IntStream.range(0, loadsPerClient)
                      .mapToObj(
                          sequence -> {
                            int id = client * loadsPerClient + sequence;
                            JsonNode reply =
                                table.sendLoad(clients.get(client % 3), "load-" + id, id);
                            assertThat(reply.path("Status").asText())
                                .as(reply.toString())
                                .isEqualTo("Success");
                            if (sequence == client % loadsPerClient) {
                              assertThat(
                                      table
                                          .sendLoad(clients.get((client + 1) % 3), "load-" + id, id)
                                          .path("ExistingJobStatus")
                                          .asText())
                                  .isEqualTo("FINISHED");
                            }
                            return reply.path("TxnId").asLong();
                          })
                      .toList());

      int loadCount = clientCount * loadsPerClient;
      assertThat(transactionIds.stream().flatMap(List::stream).distinct().count())
          .isLessThan(loadCount / 4);
      assertThat(table.selectIds(clients.getLast()))
          .isEqualTo(LongStream.range(0, loadCount).boxed().toList());
      loaded.verifyPromises();
    }
  }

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
  void commitsPreCommittedLoadsAfterRestarts() {
    try (LoadedCluster loaded = LoadedCluster.start()) {
      Member receiver = loaded.getFollowers().getFirst();
      ProbeTable table = ProbeTable.create(receiver.client(), "t");
      List<Long> transactionIds =
          IntStream.range(0, 3)
              .mapToObj(id -> table.preCommitLoad(receiver.client(), "load-" + id, id))
              .toList();

      loaded.faults.killMember(receiver);
      loaded.cluster.start();
      loaded.faults.killMember(loaded.cluster.waitForMaster());
      loaded.cluster.start();

      assertThat(table.selectIds(receiver.client())).isEmpty();
      for (int index = 0; index < transactionIds.size(); index++) {
        assertThat(commitLoad(loaded.getClients().get(index), transactionIds.get(index)))
            .contains("commit successfully");
      }
      assertThat(table.selectIds(receiver.client())).containsExactly(0L, 1L, 2L);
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

  @ParameterizedTest
  @CsvSource({"ALTER TABLE probe.t DROP PARTITION low, 1", "TRUNCATE TABLE probe.t, 0"})
  void finishesCommittedLoadWhosePartitionIsRemoved(String statement, int expectedRowCount) {
    try (LoadedCluster loaded = LoadedCluster.start()) {
      CoordinatorClient client = loaded.getFollowers().getFirst().client();
      ProbeTable table = ProbeTable.create(client, "t");
      long transactionId = table.preCommitLoad(client, "spanning", 1, ProbeTable.HIGH_ID);

      CompletableFuture<?> removal;
      try (Fault _ =
          loaded.network.blockOneWay(loaded.cluster.getCoordinators(), loaded.cluster.getNodes())) {
        Concurrency.startTask(() -> commitLoad(client, transactionId));
        waitForLoadState(client, "spanning", Set.of("COMMITTED"));
        // TRUNCATE creates replicas, so it can finish only once the nodes are reachable.
        removal = Concurrency.startTask(() -> client.executeSql(statement));
        Polling.waitUntil(Duration.ofMillis(500), removal::isDone);
      }
      removal.join();

      waitForLoadState(client, "spanning", Set.of("VISIBLE"));
      assertThat(table.selectIds(client)).hasSize(expectedRowCount).doesNotContain(1L);
      assertThat(ProbeTable.isVisible(table.sendLoad(client, "later", ProbeTable.HIGH_ID + 1)))
          .isTrue();
      loaded.verifyPromises();
    }
  }

  @Test
  void finishesPreCommittedLoadWhoseTableIsDropped() {
    try (LoadedCluster loaded = LoadedCluster.start()) {
      CoordinatorClient client = loaded.getClients().getFirst();
      long transactionId = ProbeTable.create(client, "t").preCommitLoad(client, "prepared", 1);
      client.executeSql("DROP TABLE probe.t");
      ProbeTable successor = ProbeTable.create(client, "t");

      commitLoad(client, transactionId);

      waitForLoadState(client, "prepared", Set.of("VISIBLE", "ABORTED"));
      assertThat(ProbeTable.isVisible(successor.sendLoad(client, "later", 2))).isTrue();
      assertThat(successor.selectIds(client)).containsExactly(2L);
      loaded.verifyPromises();
    }
  }

  private static String commitLoad(CoordinatorClient client, long transactionId) {
    return client
        .finishTwoPhaseLoad(ProbeTable.DATABASE, transactionId, "commit")
        .path("msg")
        .asText();
  }

  private static void waitForLoadState(CoordinatorClient client, String label, Set<String> states) {
    Polling.requireWithin(
        TIMEOUT,
        label + " to be " + states,
        () -> states.contains(client.fetchLoadState(ProbeTable.DATABASE, label)));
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
