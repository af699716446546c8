package io.yardmaster.consensus.raft;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("One test occupies the JVM's scheduler of virtual threads")
class ElectionTest extends JournalFixture {
  @Test
  void electsLeaderWhileClientsOccupyEveryCarrierThread() {
    TestMember leader = startCluster(3);
    appendLines(1);
    assertNothingLost();
    AtomicBoolean finished = new AtomicBoolean();
    try {
      for (int i = 0; i < Runtime.getRuntime().availableProcessors(); i++) {
        Thread.startVirtualThread(
            () -> {
              while (!finished.get()) {
                Thread.onSpinWait();
              }
            });
      }

      leader.kill();

      appendLines(1);
      assertNothingLost();
    } finally {
      finished.set(true);
    }
  }

  @Test
  void electsLeaderWhenVotesTakeLongerThanElectionTimeout() {
    TestMember leader = startCluster(3);
    appendLines(1);
    assertNothingLost();
    members.forEach(member -> member.delayVoteReplies(Duration.ofSeconds(1)));

    leader.kill();

    appendLines(1);
    assertNothingLost();
  }
}
