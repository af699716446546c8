package io.yardmaster.benchmark.fault;

import static io.yardmaster.benchmark.fault.LoadedCluster.TIMEOUT;
import static io.yardmaster.benchmark.fault.ProbeTable.commitLoad;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import io.yardmaster.testing.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The reported failures that take seconds to reproduce. They share one cluster under traffic, whose
 * history and replicas are checked after the last of them.
 */
class ShortScenariosTest {
  private static LoadedCluster loaded;

  @BeforeAll
  static void startCluster() {
    // Some scenarios need a staged pre-commit, which commits while the nodes are unreachable.
    loaded =
        LoadedCluster.start(
            TestCluster.builder()
                .putCoordinatorSetting("max_logged_load_bytes", "0")
                .setNodeCount(4));
  }

  @AfterEach
  void dropProbeTables() {
    loaded.getClients().getFirst().executeSql("DROP DATABASE " + ProbeTable.DATABASE + " FORCE");
  }

  @AfterAll
  static void verifyPromisesAndStopCluster() {
    try (LoadedCluster _ = loaded) {
      loaded.verifyPromises();
    }
  }

  @Test
  void deduplicatesRetriesOfLoadsThatShareVersions() {
    int clientCount = 200;
    int loadsPerClient = 10;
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
  }

  @Test
  void commitsCheckpointOnceWhenMasterDiesAmongItsCommits() {
    int writerCount = 200;
    List<CoordinatorClient> clients = loaded.getClients();
    ProbeTable table = ProbeTable.create(clients.getFirst(), "t");
    List<Long> transactionIds =
        Concurrency.runTasks(
            writerCount, id -> table.preCommitLoad(clients.get(id % 3), "load-" + id, id));
    Member master = loaded.cluster.waitForMaster();
    CoordinatorClient survivor = loaded.getFollowers().getFirst().client();
    AtomicBoolean masterKilled = new AtomicBoolean();

    Concurrency.runTasks(
        writerCount,
        id ->
            catchException(
                () -> {
                  commitLoad(clients.get(id % 3), transactionIds.get(id));
                  if (!masterKilled.getAndSet(true)) {
                    loaded.faults.killMember(master);
                  }
                }));
    List<String> replies =
        Concurrency.runTasks(writerCount, id -> commitLoad(survivor, transactionIds.get(id)));
    loaded.cluster.start();

    assertThat(replies)
        .allMatch(reply -> reply.matches(".*(commit successfully|is already VISIBLE).*"));
    assertThat(table.selectIds(survivor))
        .isEqualTo(LongStream.range(0, writerCount).boxed().toList());
    assertThat(survivor.executeSql("SHOW PARTITIONS FROM " + table))
        .allMatch(row -> Long.parseLong(row.get("VisibleVersion")) < writerCount / 4);
  }

  /** No later load reveals that a replica has missed the last write to its tablet. */
  @Test
  void keepsLoadsIntoFewTabletsAtomicWhileANodeAndTheMasterDie() {
    CoordinatorClient client = loaded.getFollowers().getFirst().client();
    ProbeTable table = ProbeTable.create(client, "t", /* bucketCount= */ 64);
    int loadCount = 30;
    int rowsPerLoad = 3;

    for (int index = 0; index < loadCount; index++) {
      if (index == loadCount / 3) {
        loaded.faults.killMember(loaded.cluster.getNodes().getFirst());
      }
      String label = "load-" + index;
      long endId = (index + 1L) * rowsPerLoad;
      long[] ids = LongStream.range(endId - rowsPerLoad, endId).toArray();
      CompletableFuture<?> load =
          Concurrency.startTask(
              () ->
                  Polling.waitUntil(
                      TIMEOUT, () -> ProbeTable.isVisible(table.sendLoad(client, label, ids))));
      if (index == 2 * loadCount / 3) {
        loaded.faults.killMember(loaded.cluster.waitForMaster());
      }
      assertThat(table.selectIds(client).size() % rowsPerLoad).isZero();
      load.join();
      assertThat(table.selectIds(client)).isEqualTo(LongStream.range(0, endId).boxed().toList());
    }
    loaded.cluster.start();

    assertThat(client.executeSql("SHOW TABLETS FROM " + table))
        .allMatch(row -> Long.parseLong(row.get("VisibleVersion")) < loadCount / 3);
    Polling.requireWithin(
        TIMEOUT,
        "the repair",
        () ->
            client.executeSql("SHOW TABLETS FROM " + table).stream()
                .allMatch(row -> row.get("Status").equals("OK")));
  }

  @Test
  void commitsPreCommittedLoadsAfterRestarts() {
    Member receiver = loaded.getFollowers().getFirst();
    ProbeTable table = ProbeTable.create(receiver.client(), "t");
    List<Long> transactionIds =
        IntStream.range(0, 3)
            .mapToObj(id -> table.preCommitLoad(receiver.client(), "load-" + id, id))
            .toList();
    ProbeTable stagedTable = ProbeTable.create(receiver.client(), "staged");
    long stagedId = stagedTable.preCommitLargeLoad(receiver.client(), "staged");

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
    assertThat(stagedTable.selectIds(receiver.client())).isEmpty();
    assertThat(commitLoad(receiver.client(), stagedId)).contains("commit successfully");
    assertThat(stagedTable.selectIds(receiver.client())).hasSize(ProbeTable.PADDING_ROW_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"ALTER TABLE probe.t DROP PARTITION low, 1", "TRUNCATE TABLE probe.t, 0"})
  void finishesCommittedLoadWhosePartitionIsRemoved(String statement, int expectedRowCount) {
    CoordinatorClient client = loaded.getFollowers().getFirst().client();
    ProbeTable table = ProbeTable.create(client, "t");
    long transactionId = table.preCommitLargeLoad(client, "spanning", 1, ProbeTable.HIGH_ID);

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
  }

  @ParameterizedTest
  @CsvSource({"journaled, false", "staged, true"})
  void finishesPreCommittedLoadWhoseTableIsDropped(String label, boolean isLarge) {
    CoordinatorClient client = loaded.getClients().getFirst();
    ProbeTable table = ProbeTable.create(client, "t");
    long transactionId =
        isLarge
            ? table.preCommitLargeLoad(client, label, 1)
            : table.preCommitLoad(client, label, 1);
    assertThatThrownBy(() -> client.executeSql("DROP TABLE probe.t"))
        .hasStackTraceContaining("label=" + label + " is pre-committed");
    client.executeSql("DROP TABLE probe.t FORCE");
    ProbeTable successor = ProbeTable.create(client, "t");

    commitLoad(client, transactionId);

    waitForLoadState(client, label, Set.of("VISIBLE", "ABORTED"));
    assertThat(ProbeTable.isVisible(successor.sendLoad(client, "later", 2))).isTrue();
    assertThat(successor.selectIds(client)).containsExactly(2L);
  }

  @Test
  void replaysRacingDropsIntoIdenticalCatalogs() {
    List<CoordinatorClient> clients = loaded.getClients();
    List<ProbeTable> tables =
        IntStream.range(0, 24)
            .mapToObj(index -> ProbeTable.create(clients.getFirst(), "t" + index))
            .toList();

    for (int index = 0; index < tables.size(); index++) {
      ProbeTable table = tables.get(index);
      List<String> statements =
          List.of(
              index % 3 == 0
                  ? "TRUNCATE TABLE " + table
                  : "DROP TABLE " + table + (index % 3 == 1 ? " FORCE" : ""),
              "ALTER TABLE " + table + " DROP PARTITION low",
              "ALTER TABLE " + table + " DROP PARTITION low FORCE");
      if (index % 6 == 0) {
        loaded.faults.killMember(loaded.cluster.getNodes().get(index / 6)).close();
      }
      // A statement that loses the race is refused.
      Concurrency.runTasks(
          statements.size(),
          task -> catchException(() -> clients.get(task).executeSql(statements.get(task))));
    }
    loaded
        .cluster
        .getCoordinators()
        .forEach(member -> loaded.cluster.getProcess(member).requireRunning());
    List<String> expectedCatalog = describeCatalog(clients.getFirst());
    loaded.cluster.getCoordinators().forEach(loaded.faults::killMember);
    loaded.cluster.start();

    assertThat(expectedCatalog).hasSize(tables.size() / 3);
    assertThat(clients)
        .allSatisfy(client -> assertThat(describeCatalog(client)).isEqualTo(expectedCatalog));
  }

  private static List<String> describeCatalog(CoordinatorClient client) {
    return client.executeSql("SHOW TABLES FROM " + ProbeTable.DATABASE).stream()
        .flatMap(row -> row.values().stream())
        .map(name -> client.executeSql("SHOW CREATE TABLE " + new ProbeTable(name)).toString())
        .toList();
  }

  private static void waitForLoadState(CoordinatorClient client, String label, Set<String> states) {
    Polling.requireWithin(
        TIMEOUT,
        label + " to be " + states,
        () -> states.contains(client.fetchLoadState(ProbeTable.DATABASE, label)));
  }
}
