package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.LeadershipListener;
import io.yardmaster.consensus.MemberRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest extends JournalFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void appliesEntriesInSubmitOrderAndKeepsThemAcrossRestart(int voterCount) {
    TestMember leader = startCluster(voterCount);
    List<String> lines = IntStream.rangeClosed(1, 2_000).mapToObj(String::valueOf).toList();

    List<CompletableFuture<Integer>> outcomes = lines.stream().map(leader::appendLine).toList();

    assertThat(outcomes.stream().map(outcome -> outcome.join().toString()).toList())
        .isEqualTo(lines);
    acknowledgedLines.addAll(lines);
    members.forEach(TestMember::kill);
    members.forEach(TestMember::start);
    assertNothingLost();
  }

  @Test
  void everyMemberReadsEachAcknowledgedEntry() {
    startCluster(3);
    startNewMember(MemberRole.OBSERVER);

    for (int i = 0; i < 100; i++) {
      appendLines(1);
      assertNothingLost();
    }
  }

  /** F2. */
  @Test
  void isolatedLeaderServesNoReadAndDiscardsItsUncommittedEntries() {
    TestMember oldLeader = startCluster(3);
    appendLines(10);
    assertNothingLost();

    isolateMember(oldLeader);
    CompletableFuture<Integer> append = oldLeader.appendLine("uncommitted");
    CompletableFuture<List<String>> read = oldLeader.readLines();
    appendLines(10);

    assertThat(hasSucceeded(append)).isFalse();
    assertThatThrownBy(read::join).hasMessageContaining("read_barrier_timeout");
    healNetwork();
    assertNothingLost();
    assertThat(oldLeader.readLines().join()).doesNotContain("uncommitted");
  }

  /** The reader is a follower among five voters, or an observer of three. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void memberThatReachesOnlyTheLeaderServesNoReadWithoutMajority(int voterCount) {
    startCluster(voterCount);
    if (voterCount == 3) {
      startNewMember(MemberRole.OBSERVER);
    }
    appendLines(1);
    assertNothingLost();
    TestMember leader = waitForLeader();
    List<TestMember> others = new ArrayList<>(listOthers(leader));
    TestMember reader = others.removeLast();

    others.forEach(this::isolateMember);

    assertThat(tryReadLines(reader)).isEmpty();
  }

  @Test
  void followerAmongThreeVotersReadsWithoutHeartbeats() {
    TestMember leader = startCluster(3);
    appendLines(1);
    assertNothingLost();
    List<TestMember> followers = listOthers(leader);

    isolateMember(followers.getLast());
    leader.blockCallsTo(followers.getFirst());

    assertLinesContain(followers.getFirst().readLines().join(), acknowledgedLines);
  }

  /** F7. */
  @Test
  void followerThatGetsNoEntriesFailsReadsUntilItCatchesUp() {
    TestMember leader = startCluster(3);
    TestMember follower = listOthers(leader).getFirst();
    assertNothingLost();

    leader.delayReplicationTo(follower, Duration.ofSeconds(4));
    appendLines(1);

    assertThat(tryReadLines(follower)).isEmpty();
    healNetwork();
    assertNothingLost();
  }

  @Test
  void announcesEachTermOnceEvenIfTransferFails() {
    TestMember leader = startCluster(3);
    TestMember target = listOthers(leader).getFirst();
    assertNothingLost();
    List<String> events = new CopyOnWriteArrayList<>();
    leader
        .getJournal()
        .addListener(
            new LeadershipListener() {
              @Override
              public void onLeaderStart(long term) {
                events.add("start " + term);
              }

              @Override
              public void onLeaderStop() {
                events.add("stop");
              }
            });
    long term = leader.getJournal().getStatus().term();
    leader.delayReplicationTo(target, Duration.ofSeconds(2));
    appendLines(1);

    leader.getJournal().transferLeadership(Optional.of(target.address));

    waitUntil(
        "a later term has a leader", () -> waitForLeader().getJournal().getStatus().term() > term);
    assertThat(events).startsWith("start " + term, "stop").containsOnlyOnce("start " + term);
    assertThat(hasSucceeded(waitForLeader().getJournal().append(term, new byte[1]))).isFalse();
  }

  @Test
  void transfersLeadershipToNamedVoter() {
    TestMember leader = startCluster(3);
    TestMember target = listOthers(leader).getFirst();
    assertNothingLost();

    leader.getJournal().transferLeadership(Optional.of(target.address)).join();

    assertThat(waitForLeader()).isEqualTo(target);
  }

  @Test
  void sendsSnapshotToFollowerBehindTruncatedLogAndDeletesOldSnapshots() {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "50");
    TestMember leader = startCluster(3);
    TestMember follower = listOthers(leader).getFirst();
    assertNothingLost();
    follower.kill();
    appendUntilNextSnapshot(leader);
    appendUntilNextSnapshot(leader);

    follower.putSetting(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "1000");
    follower.start();

    assertNothingLost();
    Path copiedSnapshot = Iterables.getOnlyElement(listSnapshots(follower));
    appendLines(1_000);
    waitUntil("the copied snapshot is deleted", () -> Files.notExists(copiedSnapshot));
  }

  @Test
  void keepsTheLogForAMemberWhoseSnapshotCopyOutlastsSeveralSnapshotIntervals() {
    TestMember leader = startClusterWithHeldSnapshotCopy();

    for (int i = 0; i < 4; i++) {
      appendUntilNextSnapshot(listOthers(leader).getLast());
    }
    healNetwork();

    assertNothingLost();
    assertThat(leader.getSentSnapshotCount()).isOne();
    appendUntilNextSnapshot(leader);
  }

  @Test
  void truncatesTheLogAtCatchUpLogBytesDespiteAStalledSnapshotCopy() {
    settings = settings.with(ConsensusSettings.CATCH_UP_LOG_BYTES, "1KiB");
    TestMember leader = startClusterWithHeldSnapshotCopy();

    appendLines(200);

    // The snapshot that is being copied stays too.
    waitUntil("the leader saves another snapshot", () -> listSnapshots(leader).size() > 1);
    healNetwork();
    assertNothingLost();
  }

  @Test
  void replacesDamagedSnapshotOfLeaderBeforeSendingIt() throws IOException {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "50");
    TestMember leader = startCluster(1);
    appendUntilNextSnapshot(leader);
    appendUntilNextSnapshot(leader);

    Files.writeString(listSnapshots(leader).getFirst().resolve("state/nested/lines"), "damage");
    startNewMember(MemberRole.OBSERVER);

    assertNothingLost();
  }

  @Test
  void refusesSecondUseOfDataDirectory() {
    TestMember member = startCluster(1);
    Runnable bootstrap =
        () -> JournalAdministration.bootstrap(member.dataDirectory, List.of(member.address));

    assertThatThrownBy(bootstrap::run).hasMessageContaining("Another coordinator is using");
    member.kill();
    assertThatThrownBy(bootstrap::run).hasMessageContaining("already holds a journal");
  }

  /** Returns the leader, whose first follower has begun to copy a snapshot. */
  private TestMember startClusterWithHeldSnapshotCopy() {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "50");
    TestMember leader = startCluster(3);
    TestMember follower = listOthers(leader).getFirst();
    assertNothingLost();
    follower.kill();
    appendUntilNextSnapshot(leader);
    appendUntilNextSnapshot(leader);
    follower.holdSnapshotCopy();
    follower.start();
    waitUntil("the leader sends a snapshot", () -> leader.getSentSnapshotCount() > 0);
    return leader;
  }
}
