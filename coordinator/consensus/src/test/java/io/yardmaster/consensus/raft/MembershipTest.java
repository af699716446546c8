package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.MemberRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class MembershipTest extends JournalFixture {
  /** F1. */
  @Test
  void removedVotersElectNoLeaderWhenTheyReturn() {
    startCluster(3);
    List<TestMember> originalVoters = List.copyOf(members);
    appendLines(10);
    for (TestMember originalVoter : originalVoters) {
      TestMember replacement = startNewMember(MemberRole.VOTER);
      runOnLeader(journal -> journal.addMember(replacement.address, MemberRole.VOTER));
      assertNothingLost();
      runOnLeader(journal -> journal.transferLeadership(Optional.of(replacement.address)));
      runOnLeader(journal -> journal.removeMember(originalVoter.address));
      originalVoter.kill();
      appendLines(10);
    }
    assertNothingLost();
    members.forEach(TestMember::kill);

    originalVoters.forEach(TestMember::start);

    List<CompletableFuture<List<String>>> reads =
        originalVoters.stream().map(TestMember::readLines).toList();
    assertNoLeaderIsElected();
    assertThat(reads).noneMatch(JournalFixture::hasSucceeded);
  }

  @Test
  void refusesAVoterThatCannotReadTheJournal() {
    TestMember leader = startCluster(1);
    leader.upgradeFormat(2);
    TestMember outdated = startNewMember(MemberRole.VOTER);

    assertThatThrownBy(leader.getJournal().addMember(outdated.address, MemberRole.VOTER)::join)
        .hasMessageContaining("reads formatVersion=1, and the journal has 2");

    outdated.upgradeFormat(2);
    runOnLeader(journal -> journal.addMember(outdated.address, MemberRole.VOTER));
  }

  @Test
  void writesContinueWhileSecondVoterCatchesUp() {
    addSlowVoterUnderWrites(40_000);
  }

  /** F4. */
  @Test
  @Tag("long")
  void writesContinueWhileSecondVoterCatchesUpOnLongJournal() {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "1000000");
    addSlowVoterUnderWrites(400_000);
  }

  @Test
  void founderWithDiskFromItsTimeAsOnlyVoterDoesNotLead() throws IOException {
    TestMember founder = startCluster(1);
    appendLines(10);
    founder.backUpDisk();
    for (int i = 0; i < 2; i++) {
      TestMember voter = startNewMember(MemberRole.VOTER);
      runOnLeader(journal -> journal.addMember(voter.address, MemberRole.VOTER));
      founder.putSetting(ConsensusSettings.PEERS, voter.address);
    }
    appendLines(10);
    assertNothingLost();

    founder.restoreDisk();
    founder.rebootMachine();
    listOthers(founder).forEach(voter -> voter.blockCallsTo(founder));
    founder.start();

    waitForDetail(founder, "Waiting for the master's journal entries");
    listOthers(founder).forEach(TestMember::kill);
    assertThat(tryReadLines(founder)).isEmpty();
    assertThat(founder.getJournal().getLeader()).isEmpty();
  }

  @Test
  void promotedObserverCountsTowardsMajorityAndWinsElection() {
    TestMember leader = startCluster(2);
    TestMember laggard = listOthers(leader).getFirst();
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    assertNothingLost();
    observer.kill();
    observer.start();
    runOnLeader(journal -> journal.addMember(observer.address, MemberRole.VOTER));
    assertNothingLost();
    isolateMember(laggard);
    appendLines(10);

    leader.kill();
    healNetwork();

    assertThat(waitForLeader()).isEqualTo(observer);
    assertNothingLost();
  }

  @Test
  void wipedObserverRejoinsWhileVoterIsDown() throws IOException {
    TestMember follower = listOthers(startCluster(3)).getFirst();
    TestMember observer = startNewMember(MemberRole.OBSERVER);
    appendLines(10);
    assertNothingLost();

    follower.kill();
    observer.wipeDisk();
    observer.start();

    assertNothingLost();
    waitUntil(
        "it is the only observer",
        () -> observer.getJournal().getMembership().observers().equals(List.of(observer.address)));
  }

  @Test
  void rebootOfAllMachinesDoesNotWaitForRemovedVoter() throws IOException {
    TestMember removedVoter = listOthers(startCluster(3)).getFirst();
    assertNothingLost();
    removedVoter.kill();
    runOnLeader(journal -> journal.removeMember(removedVoter.address));
    appendLines(10);
    waitUntil(
        "the removal is in snapshots",
        () ->
            listOthers(removedVoter).stream().noneMatch(member -> listSnapshots(member).isEmpty()));

    for (TestMember member : members) {
      member.rebootMachine();
    }
    listOthers(removedVoter).forEach(TestMember::start);

    assertNothingLost();
  }

  @Test
  void refusesRemovalsThatWouldStopTheJournal() {
    TestMember leader = startCluster(3);
    List<TestMember> followers = listOthers(leader);
    assertNothingLost();
    followers.getFirst().kill();
    RaftJournal<Integer> journal = leader.getJournal();

    assertThatThrownBy(journal.removeMember(leader.address)::join)
        .hasMessageContaining("transfer leadership first");
    assertThatThrownBy(journal.removeMember(followers.getLast().address)::join)
        .hasMessageContaining("only 1 of the remaining 2");
    assertThatThrownBy(journal.checkRemoval(followers.getLast().address)::join)
        .hasMessageContaining("only 1 of the remaining 2");
    journal.checkRemoval(followers.getFirst().address).join();
    assertThat(journal.getMembership().voters()).hasSize(3);
    assertThatThrownBy(followers.getLast().getJournal().removeMember(leader.address)::join)
        .hasMessageContaining("is not the master");
  }

  private void addSlowVoterUnderWrites(int entryCount) {
    TestMember leader = startCluster(1);
    appendLines(entryCount);
    long term = leader.getJournal().getStatus().term();
    TestMember newVoter = startNewMember(MemberRole.VOTER);
    leader.delayReplicationTo(newVoter, Duration.ofMillis(300));

    CompletableFuture<Void> addition =
        leader.getJournal().addMember(newVoter.address, MemberRole.VOTER);
    int catchUpWriteCount = 0;
    while (!addition.isDone()) {
      leader.appendLine("write " + UUID.randomUUID()).join();
      long appliedIndex = newVoter.getJournal().getStatus().appliedIndex();
      catchUpWriteCount += appliedIndex > 0 && appliedIndex < entryCount ? 1 : 0;
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    }

    addition.join();
    assertThat(catchUpWriteCount).isPositive();
    assertThat(leader.getJournal().getLeader()).contains(new Leader(leader.address, term));
    assertNothingLost();
  }

  @Test
  void voterThatMissedReplacementElectsNewVoter() {
    TestMember leader = startCluster(3);
    TestMember replacedVoter = listOthers(leader).getFirst();
    TestMember laggard = listOthers(leader).getLast();
    appendLines(1);
    assertNothingLost();
    laggard.kill();
    TestMember newVoter = startNewMember(MemberRole.VOTER);
    runOnLeader(journal -> journal.addMember(newVoter.address, MemberRole.VOTER));
    runOnLeader(journal -> journal.removeMember(replacedVoter.address));
    replacedVoter.kill();
    appendLines(1);
    assertNothingLost();

    leader.kill();
    laggard.start();

    appendLines(1);
    assertNothingLost();
  }

  @Test
  void leaderGrantsNoPreVoteToUnreachableFollower() {
    startCluster(3);
    for (int i = 0; i < 4; i++) {
      appendLines(1);
      assertNothingLost();
      TestMember leader = waitForLeader();
      TestMember follower = listOthers(leader).getFirst();

      isolateMember(follower);
      follower.healNetwork();
      follower.blockCallsTo(listOthers(leader).getLast());

      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1500));
      assertThat(follower.hasState(JournalStatus.State.LEADER)).isFalse();
      healNetwork();
    }
  }
}
