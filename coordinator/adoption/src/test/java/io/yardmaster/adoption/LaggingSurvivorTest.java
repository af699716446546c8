package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static io.yardmaster.adoption.CutOverFixture.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

@Tag("long")
class LaggingSurvivorTest {
  @Test
  void refusesAVoterThatMissedLoadsButAcceptsACurrentOneAfterAFence() throws IOException {
    try (CutOverFixture fixture = new CutOverFixture(TestCluster.builder().setNodeCount(1))) {
      fixture.adoptTier();
      fixture
          .getClient()
          .executeSql(
              "CREATE TABLE freight.scans (k INT) DISTRIBUTED BY HASH(k) BUCKETS 1 PROPERTIES ('replication_num' = '1')");
      List<Member> voters = fixture.cluster.getCoordinators();
      Member master = fixture.cluster.waitForMaster();
      Member follower = voters.get((voters.indexOf(master) + 1) % 3);
      follower.client().executeSql("SELECT * FROM freight.scans");
      fixture.cluster.getProcess(follower).kill();
      master.client().executeSql("INSERT INTO freight.scans WITH LABEL last_load VALUES (1)");
      MemberProcess.killAll(Lists.transform(voters, fixture.cluster::getProcess));
      Path file = fixture.resolveFile("survivor.jsonl");

      assertRefused(fixture.exportDisk(follower, file), "1 replicas have later loads");
      fixture.exportDisk(follower, file, "--allow-outdated").requireSuccess();
      assertThat(file).content().contains("scans").doesNotContain("last_load");

      Path movedDirectory = Files.move(master.dataDirectory(), fixture.resolveFile("moved"));
      Files.createDirectory(master.dataDirectory());
      fixture.testCluster.replaceCoordinators();
      fixture.runCommand("adopt fence --manifest " + file).requireSuccess();
      fixture.testCluster.destroyDisk(master);
      Files.move(movedDirectory, master.dataDirectory());
      fixture.exportDisk(master, file).requireSuccess();
      assertThat(file).content().contains("last_load");
    }
  }

  @Test
  @ExpectedToFail(
      value = "OPERATOR-24: DDL without a later load or backup leaves no trace",
      withExceptions = AssertionFailedError.class)
  void refusesAVoterThatMissedOnlyDefinitions() throws IOException {
    try (CutOverFixture fixture = new CutOverFixture(TestCluster.builder().setNodeCount(1))) {
      fixture.adoptTier();
      List<Member> voters = fixture.cluster.getCoordinators();
      Member master = fixture.cluster.waitForMaster();
      Member follower = voters.get((voters.indexOf(master) + 1) % 3);
      follower.client().executeSql("CREATE USER auditor IDENTIFIED BY 'secret'");
      fixture.cluster.getProcess(follower).kill();
      master.client().executeSql("DROP USER auditor");
      MemberProcess.killAll(Lists.transform(voters, fixture.cluster::getProcess));

      int exitCode = fixture.exportDisk(follower, fixture.resolveFile("survivor.jsonl")).exitCode();

      assertThat(exitCode).isEqualTo(1);
    }
  }

  @Test
  void refusesAVoterThatEndsBeforeABackup() throws IOException {

    TestCluster.Builder builder = TestCluster.builder().setNodeCount(1);
    try (CutOverFixture fixture = new CutOverFixture(builder)) {
      fixture.adoptTier();
      List<Member> voters = fixture.cluster.getCoordinators();
      Member master = fixture.cluster.waitForMaster();
      Member follower = voters.get((voters.indexOf(master) + 1) % 3);
      follower.client().executeSql("ALTER SYSTEM FINALIZE CUTOVER");
      follower
          .client()
          .executeSql(
              "CREATE TABLE freight.scans (k INT) DISTRIBUTED BY HASH(k) BUCKETS 1 PROPERTIES ('replication_num' = '1')");
      fixture.cluster.getProcess(follower).kill();
      assertStatus(
          master
              .client()
              .sendStreamLoad(
                  "freight", "scans", Map.of("label", "prepared", "two_phase_commit", "true"), "1"),
          "Success");
      Path backupFile = fixture.resolveFile("backup.jsonl");
      fixture
          .runCommandWithConfig(master.configFile(), "export --output " + backupFile)
          .requireSuccess();
      MemberProcess.killAll(Lists.transform(voters, fixture.cluster::getProcess));
      Path file = fixture.resolveFile("survivor.jsonl");

      assertRefused(fixture.exportDisk(follower, file), "backup.jsonl is later");
      assertRefused(
          fixture.exportDisk(follower, backupFile, "--allow-outdated"), "backup.jsonl is later");
      assertThat(backupFile).content().contains("prepared");
      fixture.exportDisk(follower, file, "--allow-outdated").requireSuccess();
      fixture.exportDisk(master, file).requireSuccess();

      // Unlike a file mode, a dangling link is unreadable for root too.
      Files.delete(backupFile);
      Files.delete(file);
      Files.createSymbolicLink(backupFile, fixture.resolveFile("unmounted"));
      assertRefused(fixture.exportDisk(follower, file), "Cannot read", "backup.jsonl");
      Files.delete(backupFile);
    }
  }
}
