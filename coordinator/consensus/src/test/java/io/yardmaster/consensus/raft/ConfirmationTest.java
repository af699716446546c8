package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.Epochs;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.PendingConfirmation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Losses that no poll of the voters reveals. */
class ConfirmationTest extends JournalFixture {
  @Test
  void rebootedOnlyVoterAnswersNothingUntilOperatorAcceptsLoss() throws IOException {
    TestMember voter = startCluster(1);
    appendLines(1);
    voter.disableConfirmation();
    voter.rebootMachine();
    voter.start();
    waitForDetail(voter, "Comparing the journal");
    // The new watermark must not end the wait.
    voter.kill();
    voter.start();
    waitForDetail(voter, "Comparing the journal");

    voter.getJournal().findPendingConfirmation().orElseThrow().reportLoss("version=7");

    assertThatThrownBy(voter.readLines()::join)
        .hasMessageContainingAll("version=7", "force-recovery");
    assertThat(voter.getJournal().findPendingConfirmation().orElseThrow().hasLossReport()).isTrue();
    JournalAdministration.forceRecovery(voter.dataDirectory);
    waitUntil(
        "a forced term",
        () ->
            voter
                .getJournal()
                .getLeader()
                .filter(leader -> leader.term() > Epochs.FORCED_RECOVERY_STEP)
                .isPresent());
    PendingConfirmation confirmation = voter.getJournal().findPendingConfirmation().orElseThrow();
    waitUntil("the end of the report", () -> !confirmation.hasLossReport());
    assertThat(confirmation.hasRecoveryOrder(voter.getJournal().getStatus().term())).isTrue();
    confirmation.confirmJournal();
    assertNothingLost();
  }

  @Test
  void laggingVoterElectedByOldDisksGivesNoReadIndex() throws IOException {
    TestMember laggard = listOthers(startCluster(3)).getFirst();
    List<TestMember> victims = listOthers(laggard);
    assertNothingLost();
    for (TestMember victim : victims) {
      victim.backUpDisk();
    }
    appendLines(1);
    assertNothingLost();
    isolateMember(laggard);
    waitUntil(
        "the marker is deleted",
        () -> Files.notExists(laggard.journalDirectory.unconfirmedMarkerFile()));
    members.forEach(TestMember::disableConfirmation);
    laggard.kill();
    laggard.start();
    appendLines(5);
    for (TestMember victim : victims) {
      victim.restoreDisk();
      victim.rebootMachine();
    }

    healNetwork();
    victims.forEach(TestMember::start);

    waitForDetail(laggard, "Comparing the journal");
    assertThat(members.stream().map(TestMember::readLines).toList())
        .noneMatch(JournalFixture::hasSucceeded);
  }

  @ParameterizedTest
  @Tag("long")
  @ValueSource(ints = {0, 2})
  void currentDisksRestoredOneByOneKeepTheirEntries(int leaderRestoreIndex) throws IOException {
    TestMember leader = startOnOutdatedDisks();
    List<TestMember> restoreOrder = new ArrayList<>(listOthers(leader));
    restoreOrder.add(leaderRestoreIndex, leader);

    for (TestMember voter : restoreOrder) {
      assertNoLeaderIsElected();
      voter.rebootMachine();
      restoreCurrentDisk(voter);
      voter.start();
    }

    assertNothingLost();
  }

  @Test
  @Tag("long")
  void watermarksOfOutdatedJournalDoNotRejectCurrentDisks() throws IOException {
    var _ = startOnOutdatedDisks();
    assertNoLeaderIsElected();

    for (TestMember voter : members) {
      restoreCurrentDisk(voter);
    }
    members.forEach(TestMember::start);

    assertNothingLost();
  }

  @Test
  @Tag("long")
  void voterThatMissedForcedRecoveryDoesNotBlockStartAfterPowerLoss() throws IOException {
    TestMember leader = startOnOutdatedDisks();
    assertNoLeaderIsElected();
    listOthers(leader).getFirst().kill();
    JournalAdministration.forceRecovery(leader.dataDirectory);
    waitUntil(
        "a forced term",
        () -> leader.getJournal().getStatus().term() > Epochs.FORCED_RECOVERY_STEP);
    waitForUnconfirmedLeader()
        .getJournal()
        .findPendingConfirmation()
        .orElseThrow()
        .confirmJournal();
    acknowledgedLines.clear();
    appendLines(1);
    assertNothingLost();

    for (TestMember voter : members) {
      voter.rebootMachine();
      voter.enableConfirmation();
    }
    members.forEach(TestMember::start);

    assertNothingLost();
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value =
          "JOURNAL-12: before a loss is reported, the entries of a restored disk look uncommitted",
      withExceptions = AssertionFailedError.class)
  void currentDiskRestoredBeforeLossReportKeepsItsEntries() throws IOException {
    TestMember leader = electLeaderOnOutdatedDisks();
    TestMember restoredVoter = listOthers(leader).getFirst();
    restoredVoter.rebootMachine();
    restoreCurrentDisk(restoredVoter);
    restoredVoter.disableConfirmation();

    restoredVoter.start();

    waitUntil(
        "the voter applies entries or waits",
        () -> {
          JournalStatus status = restoredVoter.getJournal().getStatus();
          return status.appliedIndex() > 0 || status.detail().contains("outdated");
        });
    assertThat(restoredVoter.getJournal().getStatus().appliedIndex())
        .as("the index up to which it has applied the outdated leader's log")
        .isEqualTo(0);
  }

  @Test
  @Tag("long")
  void observerOfOutdatedJournalStopsIfItsTermContinuesWithoutReport() throws IOException {
    TestMember voter = startCluster(1);
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    assertNothingLost();
    voter.disableConfirmation();
    voter.rebootMachine();
    voter.start();
    PendingConfirmation confirmation =
        waitForUnconfirmedLeader().getJournal().findPendingConfirmation().orElseThrow();
    waitUntil(
        "the observer has caught up",
        () ->
            observer.getJournal().getStatus().appliedIndex()
                == voter.getJournal().getStatus().appliedIndex());
    confirmation.reportLoss("version=7");
    assertNoLeaderIsElected();

    // Its heartbeats then equal those of a leader on restored disks that reuses the term.
    confirmation.confirmJournal();

    waitUntil("the observer stops", observer.getFatalError()::isDone);
    assertThat(observer.takeFatalError()).hasMessageContaining("contradicts");
  }

  @Test
  @Tag("long")
  void candidateThatMissedLossReportInheritsIt() throws IOException {
    TestMember leader = electLeaderOnOutdatedDisks();
    TestMember candidate = listOthers(leader).getFirst();
    waitUntil(
        "the candidate has caught up",
        () ->
            candidate.getJournal().getStatus().appliedIndex()
                == leader.getJournal().getStatus().appliedIndex());
    assertNoLeaderIsElected();
    candidate.kill();
    leader.getJournal().findPendingConfirmation().orElseThrow().reportLoss("version=7");
    assertNoLeaderIsElected();
    leader.kill();
    listOthers(leader).getLast().blockCallsTo(candidate);

    candidate.start();

    assertThat(waitForUnconfirmedLeader()).isSameAs(candidate);
    assertThat(candidate.getJournal().findPendingConfirmation().orElseThrow().hasLossReport())
        .isTrue();
  }

  /** Returns the leader that reports the loss. */
  private TestMember startOnOutdatedDisks() throws IOException {
    TestMember leader = electLeaderOnOutdatedDisks();
    leader.getJournal().findPendingConfirmation().orElseThrow().reportLoss("version=7");
    return leader;
  }

  /** Reboots three voters with outdated disks. */
  private TestMember electLeaderOnOutdatedDisks() throws IOException {
    startCluster(3);
    appendLines(1);
    assertNothingLost();
    members.forEach(TestMember::kill);
    for (TestMember voter : members) {
      voter.backUpDisk();
    }
    appendLines(9);
    assertNothingLost();
    for (TestMember voter : members) {
      voter.rebootMachine();
      FileUtils.copyDirectory(voter.dataDirectory.toFile(), getCurrentDiskDirectory(voter));
      voter.restoreDisk();
      voter.disableConfirmation();
    }
    // The outdated log must end in a later term than the current one.
    long currentTerm =
        members.stream()
            .mapToLong(voter -> voter.getJournal().getStatus().term())
            .max()
            .orElseThrow();
    TestMember leader;
    do {
      members.forEach(TestMember::kill);
      members.forEach(TestMember::start);
      leader = waitForUnconfirmedLeader();
    } while (leader.getJournal().getStatus().term() <= currentTerm);
    return leader;
  }

  private TestMember waitForUnconfirmedLeader() {
    return waitForValue(
        "an unconfirmed leader",
        () ->
            members.stream()
                .filter(TestMember::isRunning)
                .filter(voter -> voter.getJournal().getStatus().detail().startsWith("Comparing"))
                .findAny());
  }

  private static void restoreCurrentDisk(TestMember voter) throws IOException {
    voter.wipeDisk();
    FileUtils.copyDirectory(getCurrentDiskDirectory(voter), voter.dataDirectory.toFile());
    voter.enableConfirmation();
  }

  private static File getCurrentDiskDirectory(TestMember voter) {
    return voter.dataDirectory.resolveSibling("current").toFile();
  }
}
