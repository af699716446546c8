package io.yardmaster.benchmark.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.fault.Fault;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Failures of elections and of the journal that were reported against comparable systems. */
@Tag("long")
class JournalScenariosTest {
  @Test
  void replacesPausedMasterWhichRejoinsWithoutRestart() {
    try (LoadedCluster loaded = LoadedCluster.start()) {
      Member master = loaded.cluster.waitForMaster();

      try (Fault _ = loaded.faults.pauseMember(master)) {
        Polling.sleep(Duration.ofSeconds(40));
        loaded.waitForLoads(20);
      }

      Polling.requireWithin(
          LoadedCluster.TIMEOUT,
          master + " to follow",
          () -> master.client().fetchHealth().role().equals("follower"));
      loaded.waitForLoads(50);
      loaded.verifyPromises();
    }
  }

  @Test
  void replaysRacingDropsIntoIdenticalCatalogs() {
    try (LoadedCluster loaded = LoadedCluster.start()) {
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
      loaded.verifyPromises();
    }
  }

  @Test
  void keepsPreCommittedLoadUnderMasterWhoseClockIsAhead() {
    try (LoadedCluster loaded = LoadedCluster.start()) {
      Member skewed = loaded.getFollowers().getFirst();
      loaded.faults.skewClock(skewed, Duration.ofSeconds(30));
      loaded.cluster.start();
      CoordinatorClient client = loaded.cluster.waitForMaster().client();
      ProbeTable table = ProbeTable.create(client, "t");
      long transactionId = table.preCommitLoad(client, "prepared", 1);

      Polling.requireWithin(
          LoadedCluster.TIMEOUT,
          skewed + " to win an election",
          () -> {
            loaded.faults.killMember(loaded.cluster.waitForMaster());
            loaded.cluster.start();
            return loaded.cluster.waitForMaster().equals(skewed);
          });
      loaded.waitForLoads(100);
      skewed.client().finishTwoPhaseLoad(ProbeTable.DATABASE, transactionId, "commit");

      assertThat(
              Long.parseLong(
                  skewed
                      .client()
                      .executeSql("SELECT UNIX_TIMESTAMP() AS seconds")
                      .getFirst()
                      .get("seconds")))
          .isGreaterThan(Instant.now().getEpochSecond() + 15);
      assertThat(table.selectIds(client)).containsExactly(1L);
      loaded.verifyPromises();
    }
  }

  private static List<String> describeCatalog(CoordinatorClient client) {
    return client.executeSql("SHOW TABLES FROM " + ProbeTable.DATABASE).stream()
        .flatMap(row -> row.values().stream())
        .map(name -> client.executeSql("SHOW CREATE TABLE " + new ProbeTable(name)).toString())
        .toList();
  }
}
