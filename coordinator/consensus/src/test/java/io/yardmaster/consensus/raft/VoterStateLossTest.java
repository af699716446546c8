package io.yardmaster.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.storage.JournalDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** S11 and F3. */
class VoterStateLossTest extends JournalFixture {
  enum DiskFault {
    EMPTY,
    OLD,
    OLD_AFTER_REBOOT,
    BOOTSTRAPPED_AGAIN,
    LOG_DELETED,
    LOG_DAMAGED,
    SNAPSHOT_DELETED,
    SNAPSHOT_DAMAGED,
    SNAPSHOT_TABLE_DAMAGED
  }

  /** The case in which plain Raft loses entries: only the leader and the victim have them. */
  @ParameterizedTest
  @EnumSource(DiskFault.class)
  void voterThatLostEntriesElectsNoLaggingVoter(DiskFault fault) throws IOException {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "50");
    TestMember leader = startCluster(3);
    TestMember victim = listOthers(leader).getFirst();
    TestMember laggard = listOthers(leader).getLast();
    assertNothingLost();
    appendUntilNextSnapshot(victim);
    appendUntilNextSnapshot(victim);
    appendLines(1);
    assertNothingLost();
    victim.backUpDisk();
    assertNothingLost();
    isolateMember(laggard);
    appendLines(20);

    leader.kill();
    injectFault(victim, fault);
    healNetwork();
    victim.start();

    waitForDetail(victim, "waits for the voters [" + leader.address + "]");
    assertNoLeaderIsElected();
    leader.start();
    assertNothingLost();
    waitUntil("the victim has recovered", () -> !victim.hasState(JournalStatus.State.RECOVERING));
    leader.kill();
    appendLines(1);
    assertNothingLost();
  }

  @Test
  void voterBelowItsFloorElectsNoLaggingVoter() throws IOException {
    TestMember leader = startCluster(3);
    TestMember victim = listOthers(leader).getFirst();
    TestMember laggard = listOthers(leader).getLast();
    assertNothingLost();
    victim.backUpDisk();
    assertNothingLost();
    isolateMember(laggard);
    appendLines(20);

    // The old leader answers the poll, but can neither replicate nor win an election.
    victim.restoreDisk();
    leader.blockCallsTo(victim);
    victim.healNetwork();
    laggard.healNetwork();
    waitUntil("the leader steps down", () -> findLeader().isEmpty());
    victim.start();

    waitForDetail(victim, "Waiting for the master's journal entries");
    assertNoLeaderIsElected();
    healNetwork();
    assertNothingLost();
  }

  @Test
  void voterRecoversFromLossOfCopiedSnapshotThatNoEntryFollows() throws IOException {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "1");
    TestMember leader = startCluster(3);
    TestMember victim = listOthers(leader).getFirst();
    assertNothingLost();
    victim.wipeDisk();
    for (int i = 0; i < 3; i++) {
      appendUntilNextSnapshot(leader);
    }
    victim.start();
    assertNothingLost();

    injectFault(victim, DiskFault.SNAPSHOT_DELETED);
    victim.start();

    assertNothingLost();
  }

  @Test
  void voterWithDamagedMemberRecordRecovers() throws IOException {
    TestMember leader = startCluster(3);
    appendLines(10);
    assertNothingLost();

    leader.kill();
    flipByte(leader.journalDirectory.memberFile());
    leader.start();

    assertNothingLost();
  }

  @Test
  void voterWithDamagedCopyOfMembershipRecovers() throws IOException {
    TestMember victim = listOthers(startCluster(3)).getFirst();
    appendLines(10);
    assertNothingLost();
    // A restart flushes the write-ahead log into one table file for each column family.
    victim.kill();
    victim.start();
    assertNothingLost();
    victim.kill();
    for (Path file : listFiles(victim.journalDirectory.logDirectory(), "*.sst")) {
      byte[] bytes = Files.readAllBytes(file);
      if (new String(bytes, UTF_8).contains("Configuration")) {
        bytes[10] ^= 1;
        Files.write(file, bytes);
      }
    }

    victim.start();

    assertNothingLost();
    assertThat(listFiles(victim.journalDirectory.root(), "damaged-*")).hasSize(1);
  }

  @Test
  void divergedLeaderWaitsForAllVotersAndIsRefilled() {
    startCluster(3);
    appendLines(10);
    assertNothingLost();
    TestMember leader = waitForLeader();
    TestMember absentVoter = listOthers(leader).getFirst();
    absentVoter.kill();

    leader.getJournal().stopDivergedMember("The digest differs");

    assertThat(leader.takeFatalError()).hasMessageContaining("The digest differs");
    leader.kill();
    leader.start();
    waitForDetail(leader, "waits for the voters [" + absentVoter.address + "]");
    absentVoter.start();
    assertNothingLost();
    assertThat(listFiles(leader.journalDirectory.root(), "damaged-*")).hasSize(1);
  }

  @Test
  void voterWithCurrentWatermarkRestartsWhileAnotherIsDown() {
    startCluster(3);
    appendLines(10);
    assertNothingLost();

    members.get(0).kill();
    members.get(1).kill();
    members.get(1).start();

    appendLines(10);
    assertNothingLost();
  }

  @Test
  void rebootOfAllMachinesWaitsForEveryVoterUntilOperatorOverrides() throws IOException {
    startCluster(3);
    appendLines(10);
    assertNothingLost();
    for (TestMember member : members) {
      member.rebootMachine();
    }
    List<TestMember> survivors = listOthers(members.getLast());

    survivors.forEach(TestMember::start);
    survivors.forEach(member -> waitForDetail(member, "force-recovery"));
    assertNoLeaderIsElected();
    survivors.forEach(member -> JournalAdministration.forceRecovery(member.dataDirectory));

    appendLines(10);
    members.getLast().start();
    assertNothingLost();
    survivors.forEach(member -> assertThat(member.journalDirectory.overrideFile()).doesNotExist());
  }

  @Test
  void majorityThatLostCommittedEntriesWaitsForOperator() throws IOException {
    TestMember laggard = listOthers(startCluster(3)).getFirst();
    appendLines(10);
    assertNothingLost();
    Set<String> survivingLines = Set.copyOf(acknowledgedLines);
    isolateMember(laggard);
    appendLines(10);

    for (TestMember member : listOthers(laggard)) {
      member.wipeDisk();
    }
    healNetwork();
    listOthers(laggard).forEach(TestMember::start);

    listOthers(laggard).forEach(member -> waitForDetail(member, "A majority of the voters"));
    assertNoLeaderIsElected();
    listOthers(laggard)
        .forEach(member -> JournalAdministration.forceRecovery(member.dataDirectory));
    acknowledgedLines.retainAll(survivingLines);
    assertNothingLost();
  }

  @Test
  void wipedMajorityRecoversIfWatermarksShowThatSurvivorHasEverything() throws IOException {
    TestMember survivor = startCluster(3);
    appendLines(10);
    assertNothingLost();

    for (TestMember member : listOthers(survivor)) {
      member.wipeDisk();
    }
    waitUntil("the survivor steps down", () -> findLeader().isEmpty());
    listOthers(survivor).forEach(TestMember::start);

    assertNothingLost();
  }

  @ParameterizedTest
  @CsvSource({
    "EMPTY, bootstrap",
    "OLD, force-recovery",
    "LOG_DELETED, force-recovery",
    "LOG_DAMAGED, force-recovery"
  })
  void onlyVoterServesNothingAfterLosingEntries(DiskFault fault, String expectedCommand)
      throws IOException {
    TestMember member = startCluster(1);
    member.backUpDisk();
    appendLines(20);

    injectFault(member, fault);
    member.start();

    waitForDetail(member, expectedCommand);
    assertThatThrownBy(member.readLines()::join).hasMessageContaining(expectedCommand);
  }

  @Test
  void wipedVoterRejoinsUnderNewPeerIdWhileAnotherOfFiveIsUnresponsive() throws IOException {
    List<TestMember> followers = listOthers(startCluster(5));
    appendLines(10);
    assertNothingLost();
    TestMember victim = followers.get(1);

    followers.get(0).kill();
    victim.wipeDisk();
    victim.start();

    assertNothingLost();
    runOnLeader(journal -> journal.addMember(victim.address, MemberRole.VOTER));
    followers.get(2).kill();
    appendLines(10);
    assertThat(victim.getJournal().getMembership().voters()).hasSize(5);
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT_DAMAGED", "EMPTY"})
  void firstVoterOfGrownClusterRecoversWithItsOriginalPeers(DiskFault fault) throws IOException {
    TestMember firstVoter = growCluster();

    injectFault(firstVoter, fault);
    firstVoter.start();

    appendLines(1);
    assertNothingLost();
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "JOURNAL-11: the first voter learns of the others only from their calls",
      withExceptions = AssertionFailedError.class)
  void unreachedFirstVoterOfGrownClusterFindsLeader() throws IOException {
    TestMember firstVoter = growCluster();
    injectFault(firstVoter, DiskFault.SNAPSHOT_DAMAGED);
    listOthers(firstVoter).forEach(voter -> voter.blockCallsTo(firstVoter));
    appendLines(1);

    firstVoter.start();

    BooleanSupplier hasStartedRepair =
        () -> !listFiles(firstVoter.journalDirectory.root(), "damaged-*").isEmpty();
    waitUntil(
        "the voter repairs its disk or waits for an operator",
        () ->
            hasStartedRepair.getAsBoolean()
                || firstVoter.getJournal().getStatus().detail().contains("force-recovery"));
    assertThat(hasStartedRepair.getAsBoolean()).isTrue();
  }

  /** Returns the first voter, whose log no longer has the addition of the other two. */
  private TestMember growCluster() {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "50");
    TestMember firstVoter = startCluster(1);
    for (int i = 0; i < 2; i++) {
      TestMember voter = startNewMember(MemberRole.VOTER);
      runOnLeader(journal -> journal.addMember(voter.address, MemberRole.VOTER));
    }
    assertNothingLost();
    for (int i = 0; i < 3; i++) {
      appendUntilNextSnapshot(firstVoter);
    }
    assertNothingLost();
    return firstVoter;
  }

  private static void injectFault(TestMember member, DiskFault fault) throws IOException {
    member.kill();
    JournalDirectory files = member.journalDirectory;
    switch (fault) {
      case EMPTY -> member.wipeDisk();
      case OLD -> member.restoreDisk();
      case OLD_AFTER_REBOOT -> {
        member.restoreDisk();
        member.rebootMachine();
      }
      case BOOTSTRAPPED_AGAIN -> {
        member.wipeDisk();
        JournalAdministration.bootstrap(
            member.dataDirectory, member.getJournal().getMembership().voters());
      }
      case LOG_DELETED -> {
        FileUtils.deleteDirectory(files.logDirectory().toFile());
        member.rebootMachine();
      }
      case LOG_DAMAGED -> {
        flipByte(listFiles(files.logDirectory(), "*.log").getLast());
        member.rebootMachine();
      }
      case SNAPSHOT_DELETED -> FileUtils.deleteDirectory(files.snapshotsDirectory().toFile());
      case SNAPSHOT_DAMAGED ->
          flipByte(listSnapshots(member).getFirst().resolve("state/nested/lines"));
      case SNAPSHOT_TABLE_DAMAGED ->
          flipByte(listSnapshots(member).getFirst().resolve("__raft_snapshot_meta"));
    }
  }

  private static void flipByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }
}
