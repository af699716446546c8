package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.TIMEOUT;
import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** After a change of master, all voters have stopped, and one at a time restarts. */
@Tag("long")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StaleExportTest {
  private CutOverFixture fixture;
  private Member deposedMaster;
  private Member currentVoter;

  @BeforeAll
  void loseMajority() throws IOException {
    fixture = new CutOverFixture(TestCluster.builder().setNodeCount(1));
    fixture.adoptTier();
    fixture
        .getClient()
        .executeSql(
            "CREATE TABLE freight.scans (k INT) DISTRIBUTED BY HASH(k) BUCKETS 1 PROPERTIES ('replication_num' = '1')");
    deposedMaster = fixture.cluster.waitForMaster();
    fixture.cluster.getProcess(deposedMaster).kill();
    int otherIndex = (fixture.cluster.getCoordinators().indexOf(deposedMaster) + 1) % 3;
    fixture
        .testCluster
        .getClient(otherIndex)
        .executeSql("INSERT INTO freight.scans WITH LABEL last_load VALUES (1)");
    currentVoter = fixture.cluster.getCoordinators().get(otherIndex);
    MemberProcess.killAll(
        Lists.transform(fixture.cluster.getCoordinators(), fixture.cluster::getProcess));
  }

  @AfterAll
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void exportsTheLogOfARestartedSurvivor() {
    Path file = fixture.resolveFile("survivor.jsonl");

    exportAfterRestart(currentVoter, file).requireSuccess();

    assertThat(file).content().contains("scans", "last_load");
  }

  @Test
  void refusesTheJournalOfADeposedMaster() {
    Path file = fixture.resolveFile("deposed.jsonl");

    assertRefused(exportAfterRestart(deposedMaster, file), "journal is outdated");

    assertThat(file).doesNotExist();
  }

  @Test
  void reportsNoRepairStateWithoutAMaster() {
    String metrics =
        callAfterRestart(
            currentVoter, () -> getClient(currentVoter).fetchText("/metrics", TIMEOUT));

    assertThat(metrics)
        .contains(
            "yardmaster_cluster_repair_pending_tablets NaN",
            "yardmaster_cluster_nodes_alive NaN",
            "yardmaster_cluster_status_current 0");
  }

  private ProgramResult exportAfterRestart(Member member, Path file) {
    return callAfterRestart(member, () -> fixture.exportDisk(member, file));
  }

  private <T> T callAfterRestart(Member member, Supplier<T> action) {
    fixture.cluster.startMember(member);
    try {
      Polling.requireWithin(
          TIMEOUT,
          "the coordinator to answer",
          () -> getClient(member).fetchHealth().isAvailable());
      return action.get();
    } finally {
      fixture.cluster.getProcess(member).kill();
    }
  }

  private CoordinatorClient getClient(Member member) {
    return fixture.testCluster.getClient(fixture.cluster.getCoordinators().indexOf(member));
  }
}
