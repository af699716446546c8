package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.MemberRole;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that hold entries which the voters' old disks lack. */
class ForcedRecoveryTest extends JournalFixture {
  @ParameterizedTest
  @ValueSource(strings = {"10", "1000"})
  void observerWithDiscardedEntriesStopsAndIsRefilled(String snapshotEntryCount)
      throws IOException {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, snapshotEntryCount);
    TestMember voter = startCluster(1);
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    assertNothingLost();
    voter.backUpDisk();
    appendLines(20);
    assertNothingLost();

    forceOldDisks(List.of(voter));

    assertThat(tryReadLines(observer)).isEmpty();
    assertThat(observer.takeFatalError()).hasMessageContaining("contradicts");
    observer.kill();
    observer.start();
    assertNothingLost();
    assertThat(observer.readLines().join()).hasSameElementsAs(acknowledgedLines);
  }

  @Test
  @Tag("long")
  void observerStopsIfDiscardedEntriesAreBehindItsTruncatedLog() throws IOException {
    TestMember voter = startCluster(1);
    // More than the leader sends before the first reply.
    appendLines(40_000);
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "20");
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    assertNothingLost();
    voter.backUpDisk();
    for (int i = 0; i < 4; i++) {
      appendUntilNextSnapshot(observer);
    }

    forceOldDisks(List.of(voter));

    waitUntil("the observer stops", observer.getFatalError()::isDone);
    assertThat(observer.takeFatalError()).hasMessageContaining("contradicts");
  }

  @Test
  void restartedObserverOfOnlyVoterAppliesLogShorterThanItsOwn() throws IOException {
    TestMember voter = startCluster(1);
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    assertNothingLost();
    // A new member takes one snapshot, which must not contain a discarded entry.
    waitUntil("the observer has a snapshot", () -> !listSnapshots(observer).isEmpty());
    voter.backUpDisk();
    appendLines(20);
    assertNothingLost();
    observer.kill();
    forceOldDisks(List.of(voter));

    observer.start();

    assertNothingLost();
    assertThat(observer.readLines().join()).hasSameElementsAs(acknowledgedLines);
  }

  @Test
  void restartedObserverWithDiscardedEntriesInItsSnapshotStopsAndIsRefilled() throws IOException {
    TestMember voter = startCluster(1);
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "20");
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    assertNothingLost();
    waitUntil("the observer has a snapshot", () -> !listSnapshots(observer).isEmpty());
    voter.backUpDisk();
    appendUntilNextSnapshot(observer);
    observer.kill();
    forceOldDisks(List.of(voter));

    observer.start();

    assertThat(observer.takeFatalError()).hasMessageContaining("contradicts");
    observer.kill();
    observer.start();
    assertNothingLost();
    assertThat(observer.readLines().join()).hasSameElementsAs(acknowledgedLines);
  }

  @Test
  void returningVoterWithLaterTermsDoesNotUndoNewEntries() throws IOException {
    startCluster(3);
    assertNothingLost();
    TestMember absentVoter = members.getLast();
    for (TestMember member : listOthers(absentVoter)) {
      member.backUpDisk();
    }
    for (int i = 0; i < 5; i++) {
      runOnLeader(journal -> journal.transferLeadership(Optional.empty()));
    }
    appendLines(20);
    assertNothingLost();
    absentVoter.kill();

    forceOldDisks(listOthers(absentVoter));
    assertNothingLost();
    members.getFirst().kill();
    absentVoter.start();

    appendLines(1);
    assertNothingLost();
  }

  @Test
  void formerOnlyVoterWaitsForItsObserversAfterReboot() throws IOException {
    TestMember voter = startCluster(1);
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    assertNothingLost();
    voter.backUpDisk();
    runOnLeader(journal -> journal.addMember(observer.address, MemberRole.VOTER));
    appendLines(10);

    voter.restoreDisk();
    voter.rebootMachine();
    isolateMember(voter);
    voter.start();

    waitForDetail(voter, "[" + observer.address + "]");
    healNetwork();
    assertNothingLost();
  }

  @Test
  void onlyVoterWaitsForOperatorIfObserverHasAppliedMore() throws IOException {
    TestMember voter = startCluster(1);
    startNewMember(MemberRole.OBSERVER);
    assertNothingLost();
    voter.backUpDisk();
    appendLines(10);
    assertNothingLost();

    voter.restoreDisk();
    voter.rebootMachine();
    voter.start();

    waitForDetail(voter, "A majority of the voters");
  }

  @Test
  void onlyVoterWaitsForOperatorIfRebootedObserverHoldsMore() throws IOException {
    TestMember voter = startCluster(1);
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    assertNothingLost();
    voter.backUpDisk();
    appendLines(10);
    assertNothingLost();

    voter.restoreDisk();
    voter.rebootMachine();
    observer.rebootMachine();
    observer.start();
    voter.start();

    waitForDetail(voter, "A majority of the voters");
  }

  @Test
  void onlyVoterWithCurrentDiskStartsAfterRebootOfAllMachines() throws IOException {
    startCluster(1);
    startNewMember(MemberRole.OBSERVER);
    appendLines(10);
    assertNothingLost();

    for (TestMember member : members) {
      member.rebootMachine();
    }
    members.forEach(TestMember::start);

    appendLines(1);
    assertNothingLost();
  }

  @Test
  void unlistedObserverAnswersNoReadFromDiscardedEntries() throws IOException {
    TestMember voter = startCluster(1);
    appendLines(1);
    voter.backUpDisk();
    // The observer keeps its leader for the whole test, as a paused one would.
    settings = settings.with(ConsensusSettings.ELECTION_TIMEOUT, "60s");
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    appendLines(20);
    assertNothingLost();
    observer.blockCallsTo(voter);

    forceOldDisks(List.of(voter));
    observer.healNetwork();

    assertThat(tryReadLines(observer)).isEmpty();
  }

  /** Loses all acknowledged lines, and appends a new one. */
  private void forceOldDisks(List<TestMember> voters) throws IOException {
    for (TestMember voter : voters) {
      voter.restoreDisk();
      JournalAdministration.forceRecovery(voter.dataDirectory);
    }
    voters.forEach(TestMember::start);
    acknowledgedLines.clear();
    appendLines(1);
  }
}
