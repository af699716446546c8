package io.yardmaster.benchmark.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.fault.Fault;
import java.time.Duration;
import java.time.Instant;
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
}
