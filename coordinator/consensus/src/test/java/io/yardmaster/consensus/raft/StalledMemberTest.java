package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.NodeImpl;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.JournalStatus;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Members that run, but cannot do their part. */
class StalledMemberTest extends JournalFixture {
  @Test
  void leaderThatCannotStoreNextTermStopsItsHeartbeats() throws IOException, InterruptedException {
    startCluster(3);
    appendLines(1);
    assertNothingLost();
    TestMember leader = waitForLeader();
    // An empty member file is replaced through this path, and opening a FIFO blocks.
    Path fifo = leader.journalDirectory.root().resolve("member.tmp");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    Files.write(leader.journalDirectory.memberFile(), new byte[0]);
    try {
      // A refused entry ends the term.
      hasSucceeded(
          leader.getJournal().append(leader.getJournal().getStatus().term() + 1, new byte[1]));

      waitForSuccessor(leader);
    } finally {
      Files.readAllBytes(fifo);
    }
    assertThat(leader.takeFatalError()).isNotNull();
  }

  @Test
  @Tag("long")
  void leaderWithBlockedApplyThreadStepsDownAndResumesAsFollower() {
    startCluster(3);
    appendLines(1);
    assertNothingLost();
    TestMember leader = waitForLeader();
    CompletableFuture<Void> gate = leader.getStateMachine().blockApplyThread();
    try {
      var _ = leader.appendLine("blocked");

      waitForSuccessor(leader);
      assertThat(leader.hasState(JournalStatus.State.LEADER)).isFalse();
      appendLines(1);
    } finally {
      gate.complete(null);
    }
    assertNothingLost();
    runOnLeader(journal -> journal.transferLeadership(Optional.of(leader.address)));
  }

  @Test
  @Tag("long")
  void leaderWithBlockedEventLoopStepsDownAndResumesAsFollower() {
    TestMember leader = startCluster(3);
    CompletableFuture<Void> gate = new CompletableFuture<>();
    try (ThreadEventLoop loop = new ThreadEventLoop("master")) {
      leader.getJournal().watchMasterLoop(loop);
      loop.execute(gate::join);
      try {
        waitForSuccessor(leader);
        appendLines(1);
      } finally {
        gate.complete(null);
      }
      assertNothingLost();
      runOnLeader(journal -> journal.transferLeadership(Optional.of(leader.address)));
    }
  }

  @Test
  @Tag("long")
  void leaderWithUnreachablePortTransfersLeadership() {
    startCluster(3);
    appendLines(1);
    assertNothingLost();
    TestMember leader = waitForLeader();

    listOthers(leader).forEach(follower -> follower.blockCallsTo(leader));

    waitForSuccessor(leader);
    appendLines(1);
    healNetwork();
    assertNothingLost();
  }

  /** The library leaks the lock if {@code stepDown} throws in {@code handleVoteTimeout}. */
  @Test
  @Tag("long")
  void memberWithLeakedLockStops() throws ReflectiveOperationException {
    settings = settings.with(ConsensusSettings.ELECTION_TIMEOUT, "160ms");
    TestMember member = startCluster(1);
    RunningJournal journal =
        (RunningJournal) readField(RaftJournal.class, "running", member.getJournal());
    Lock lock = (Lock) readField(NodeImpl.class, "writeLock", journal.getMember().node());

    lock.lock();
    try {
      waitUntil("the member stops", member.getFatalError()::isDone);
    } finally {
      lock.unlock();
    }

    assertThat(member.takeFatalError()).hasMessageContaining("lock");
  }

  private void waitForSuccessor(TestMember leader) {
    waitUntil(
        "another voter leads",
        () ->
            listOthers(leader).stream()
                .anyMatch(member -> member.hasState(JournalStatus.State.LEADER)));
  }

  private static Object readField(Class<?> type, String name, Object instance)
      throws ReflectiveOperationException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field.get(instance);
  }
}
