package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.Epochs;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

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
    JournalAdministration.forceRecovery(voter.dataDirectory);
    waitUntil(
        "a forced term",
        () ->
            voter
                .getJournal()
                .getLeader()
                .filter(leader -> leader.term() > Epochs.FORCED_RECOVERY_STEP)
                .isPresent());
    voter.getJournal().findPendingConfirmation().orElseThrow().confirmJournal();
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
}
