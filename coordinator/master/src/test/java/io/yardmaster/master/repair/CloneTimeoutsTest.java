package io.yardmaster.master.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CloneTimeoutsTest {
  private static final long NODE_ID = 7;

  private final CloneTimeouts timeouts = new CloneTimeouts();

  @BeforeEach
  void timeOutTwoConcurrentClones() {
    CloneTimeouts.Attempt first = createAttempt(0);
    CloneTimeouts.Attempt second = createAttempt(1);
    timeouts.recordTimeout(first);
    timeouts.recordTimeout(second);
  }

  @Test
  void doublesOnceForAllTabletsOfSlowDestination() {
    timeouts.recordSuccess(createAttempt(0), Duration.ofSeconds(15));

    assertThat(createAttempt(2).timeout()).hasSeconds(20);
    assertThat(timeouts.createAttempt(new TabletKey(1, 2), NODE_ID + 1, 0, 0).timeout())
        .hasSeconds(10);
  }

  @Test
  void fastCloneResetsDestinationButNotTabletThatTimedOut() {
    timeouts.recordSuccess(createAttempt(2), Duration.ofSeconds(1));

    assertThat(createAttempt(3).timeout()).hasSeconds(10);
    assertThat(createAttempt(0).timeout()).hasSeconds(20);
  }

  @Test
  void allowsTimeForWholeReplicaOnlyAfterTimeoutOfGap() {
    TabletKey tablet = new TabletKey(2, 0);
    CloneTimeouts.Attempt first = timeouts.createAttempt(tablet, NODE_ID + 1, 4 << 20, 4L << 30);
    timeouts.recordTimeout(first);

    assertThat(first.timeout()).hasSeconds(12);
    assertThat(timeouts.createAttempt(tablet, NODE_ID + 1, 4 << 20, 4L << 30).timeout())
        .hasSeconds(2 * (10 + 2048));
  }

  private CloneTimeouts.Attempt createAttempt(int bucket) {
    return timeouts.createAttempt(
        new TabletKey(1, bucket), NODE_ID, /* gapBytes= */ 0, /* replicaBytes= */ 0);
  }
}
