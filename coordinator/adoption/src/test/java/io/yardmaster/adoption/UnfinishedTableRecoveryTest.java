package io.yardmaster.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovers from a backup that was written during a CREATE TABLE AS SELECT. */
@Tag("long")
class UnfinishedTableRecoveryTest {
  private static final String CREATE_TABLE =
      "CREATE TABLE IF NOT EXISTS freight.copied DISTRIBUTED BY HASH(k) BUCKETS 1 PROPERTIES ('replication_num' = '1') AS SELECT 1 AS k";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repetitionOfAnUncommittedStatementLoadsItsRows(boolean isCutOverFinal) throws IOException {
    try (CutOverFixture fixture =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(1))) {
      exportDuringStatement(fixture, isCutOverFinal).cancel(false);
      fixture.testCluster.replaceCoordinators();
      getNodeProcess(fixture).resume();

      recoverCluster(fixture);

      Polling.requireWithin(
          CutOverFixture.TIMEOUT.dividedBy(6),
          "the table to be dropped",
          () -> fixture.getClient().executeSql("SHOW TABLES FROM freight").isEmpty());
      fixture.getClient().executeSql(CREATE_TABLE);
      assertThat(fixture.getClient().executeSql("SELECT k FROM freight.copied")).hasSize(1);
    }
  }

  @Test
  void keepsTheRowsOfAStatementThatCommittedAfterTheBackup() throws IOException {
    try (CutOverFixture fixture =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(1))) {
      CompletableFuture<?> statement = exportDuringStatement(fixture, /* isCutOverFinal= */ true);
      getNodeProcess(fixture).resume();
      statement.join();
      fixture.testCluster.replaceCoordinators();

      recoverCluster(fixture);

      fixture.getClient().executeSql(CREATE_TABLE);
      assertThat(fixture.getClient().executeSql("SELECT k FROM freight.copied")).hasSize(1);
    }
  }

  /** Returns the statement, which waits for the paused node. */
  private static CompletableFuture<?> exportDuringStatement(
      CutOverFixture fixture, boolean isCutOverFinal) throws IOException {
    fixture.adoptTier();
    if (isCutOverFinal) {
      fixture.getClient().executeSql("ALTER SYSTEM FINALIZE CUTOVER");
    }
    fixture.getClient().executeSql(CREATE_TABLE);
    fixture.getClient().executeSql("DROP TABLE freight.copied");
    getNodeProcess(fixture).pause();
    CompletableFuture<?> statement =
        CompletableFuture.supplyAsync(
            () -> fixture.getClient().executeSql(CREATE_TABLE), Thread::startVirtualThread);
    Polling.requireWithin(
        CutOverFixture.TIMEOUT,
        "the table to exist",
        () -> !fixture.getClient().executeSql("SHOW TABLES FROM freight").isEmpty());
    fixture.runCommand("export --output " + fixture.resolveFile("backup.jsonl")).requireSuccess();
    return statement;
  }

  private static void recoverCluster(CutOverFixture fixture) {
    String option = " --manifest " + fixture.resolveFile("backup.jsonl");
    fixture.runCommand("adopt fence" + option).requireSuccess();
    fixture.runCommand("adopt run --recover" + option).requireSuccess();
  }

  private static MemberProcess getNodeProcess(CutOverFixture fixture) {
    return fixture.cluster.getProcess(fixture.cluster.getNodes().getFirst());
  }
}
