package io.yardmaster.master.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FlapDetectorTest {
  private final FlapDetector detector = new FlapDetector();

  @Test
  void suspendsForFiveMinutesAfterRepeatedFailuresThatTwoPeersSaw() {
    recordFailures("slow", /* second= */ 0, "a", "b", "a");

    assertThat(isSuspended("slow", /* second= */ 299)).isTrue();
    assertThat(isSuspended("slow", /* second= */ 300)).isFalse();
  }

  @Test
  void ignoresSinglePausesAndOneReporter() {
    recordFailures("paused", /* second= */ 0, "a", "b", "c");
    recordFailures("paused", /* second= */ 31, "a", "b", "c");
    recordFailures("healthy", /* second= */ 31, "slow", "slow", "slow");

    assertThat(isSuspended("paused", /* second= */ 31)).isFalse();
    assertThat(isSuspended("healthy", /* second= */ 31)).isFalse();
  }

  @Test
  void suspendsNobodyWhileAllAreOverloaded() {
    for (int round = 0; round < 3; round++) {
      recordFailures("a", round, "b", "c");
      recordFailures("b", round, "a", "c");
      recordFailures("c", round, "a", "b");
    }

    assertThat(List.of("a", "b", "c")).noneMatch(address -> isSuspended(address, /* second= */ 3));
  }

  @Test
  void suspendsAtMostOneSixth() {
    recordFailures("first", /* second= */ 0, "a", "b", "a");
    recordFailures("second", /* second= */ 0, "a", "b", "a");
    recordFailures("third", /* second= */ 0, "a", "b", "a");

    assertThat(isSuspended("second", /* second= */ 0)).isTrue();
    assertThat(isSuspended("third", /* second= */ 0)).isFalse();
  }

  private void recordFailures(String address, int second, String... reporters) {
    for (String reporter : reporters) {
      var _ =
          detector.recordFailure(
              reporter, address, /* memberCount= */ 12, TimeUnit.SECONDS.toNanos(second));
    }
  }

  private boolean isSuspended(String address, int second) {
    return detector.isSuspended(address, TimeUnit.SECONDS.toNanos(second));
  }
}
