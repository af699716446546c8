package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.MemberRole;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Disks of another journal at a member's address. */
class JournalIdentityTest extends JournalFixture {
  @Test
  void voterWithDiskOfEarlierJournalIsRefilled() throws IOException {
    TestMember victim = listOthers(replaceJournal()).getFirst();

    victim.restoreDisk();
    victim.start();

    assertNothingLost();
    assertThat(listFiles(victim.journalDirectory.root(), "damaged-*")).hasSize(1);
    listOthers(victim).getFirst().kill();
    appendLines(1);
    assertNothingLost();
  }

  @Test
  void majorityWithDisksOfEarlierJournalWaitsForOperator() throws IOException {
    List<TestMember> victims = listOthers(replaceJournal());

    for (TestMember victim : victims) {
      victim.restoreDisk();
    }
    waitUntil("the leader steps down", () -> findLeader().isEmpty());
    victims.forEach(TestMember::start);

    victims.forEach(victim -> waitForDetail(victim, "hold another journal"));
    assertNoLeaderIsElected();
  }

  @Test
  void refusesToAddMemberWithAnotherJournal() throws IOException {
    TestMember leader = startCluster(1);
    TestMember foreignMember = startNewMember(MemberRole.VOTER);
    foreignMember.wipeDisk();
    foreignMember.putSetting(ConsensusSettings.PEERS, foreignMember.address);
    JournalAdministration.bootstrap(foreignMember.dataDirectory, List.of(foreignMember.address));
    foreignMember.start();
    waitUntil("it leads", () -> foreignMember.hasState(JournalStatus.State.LEADER));
    foreignMember.appendLine("foreign").join();
    leader.appendLine("own").join();

    assertThatThrownBy(leader.getJournal().addMember(foreignMember.address, MemberRole.VOTER)::join)
        .hasMessageContaining("holds another journal");

    assertThat(leader.readLines().join()).containsExactly("own");
    assertThat(foreignMember.readLines().join()).containsExactly("foreign");
  }

  @Test
  void leaderOfAnotherJournalAtVotersAddressChangesNothing() throws IOException {
    TestMember foreignMember = listOthers(startCluster(3)).getFirst();
    appendLines(3);
    assertNothingLost();
    foreignMember.wipeDisk();
    foreignMember.putSetting(ConsensusSettings.PEERS, foreignMember.address);
    JournalAdministration.bootstrap(foreignMember.dataDirectory, List.of(foreignMember.address));
    isolateMember(foreignMember);
    foreignMember.start();
    waitUntil("it has an entry", () -> hasSucceeded(foreignMember.appendLine("foreign")));

    healNetwork();
    for (TestMember voter : listOthers(foreignMember)) {
      hasSucceeded(voter.getJournal().transferLeadership(Optional.empty()));
      listOthers(foreignMember).forEach(member -> tryAppendLines(member, 10));
    }

    assertThat(foreignMember.readLines().join()).containsExactly("foreign");
    foreignMember.kill();
    assertNothingLost();
  }

  @Test
  void majorityThatIsBootstrappedAgainWaitsForOperator() throws IOException {
    TestMember laggard = listOthers(startCluster(3)).getFirst();
    appendLines(1);
    assertNothingLost();
    laggard.kill();
    appendLines(10);

    for (TestMember member : listOthers(laggard)) {
      bootstrapAgain(member);
    }
    members.forEach(TestMember::start);

    listOthers(laggard).forEach(member -> waitForDetail(member, "A majority of the voters"));
    assertNoLeaderIsElected();
  }

  @Test
  void observerWithCurrentDiskOfReplacedJournalStopsAndIsRefilled() throws IOException {
    TestMember voter = startCluster(1);
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    appendLines(20);
    assertNothingLost();
    observer.kill();
    bootstrapAgain(voter);
    acknowledgedLines.clear();
    voter.start();
    appendLines(1);

    observer.start();

    waitUntil("the observer stops", () -> observer.getFatalError().isDone());
    assertThat(observer.takeFatalError()).hasMessageContaining("replaced this journal");
    observer.kill();
    observer.start();
    assertNothingLost();
    assertThat(observer.readLines().join()).hasSameElementsAs(acknowledgedLines);
    assertThat(listFiles(observer.journalDirectory.root(), "damaged-*")).hasSize(1);
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "CORE-6: a foreign log without an identity passes for a lagging one",
      withExceptions = AssertionFailedError.class)
  void observerWithForeignDiskWithoutIdentityIsRefilled() throws IOException {
    TestMember voter = startCluster(1);
    voter.deferIdentity();
    bootstrapAgain(voter);
    voter.start();
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    appendLines(1);
    assertNothingLost();
    observer.kill();
    bootstrapAgain(voter);
    acknowledgedLines.clear();
    voter.start();
    for (int i = 0; i < 20; i++) {
      appendLines(1);
    }
    voter.appendLine(ListStateMachine.IDENTITY_LINE).join();
    long identityIndex = voter.getStateMachine().getLines().size() + 2L;
    waitUntil("an identity", () -> voter.getJournal().getStatus().appliedIndex() >= identityIndex);

    observer.start();
    runOnLeader(journal -> journal.addMember(observer.address, MemberRole.OBSERVER));

    assertThat(waitForValue("a read", () -> tryReadLines(observer)))
        .isEqualTo(voter.readLines().join());
  }

  /** Backs up a journal, replaces it with a shorter one, and returns the new leader. */
  private TestMember replaceJournal() throws IOException {
    startCluster(3);
    runOnLeader(journal -> journal.transferLeadership(Optional.empty()));
    appendLines(50);
    assertNothingLost();
    for (TestMember member : members) {
      member.backUpDisk();
    }
    for (TestMember member : members) {
      bootstrapAgain(member);
    }
    acknowledgedLines.clear();
    members.forEach(TestMember::start);
    appendLines(10);
    assertNothingLost();
    return waitForLeader();
  }

  private void bootstrapAgain(TestMember member) throws IOException {
    member.wipeDisk();
    JournalAdministration.bootstrap(member.dataDirectory, settings.get(ConsensusSettings.PEERS));
  }
}
