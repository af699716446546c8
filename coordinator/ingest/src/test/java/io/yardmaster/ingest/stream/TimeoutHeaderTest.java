package io.yardmaster.ingest.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimeoutHeaderTest {
  @Test
  void onlyExplicitTimeoutExtendsPrecommit() {
    assertThat(readMinPrecommitTimeout(Map.of("two_phase_commit", "true"))).isZero();
    assertThat(readMinPrecommitTimeout(Map.of("two_phase_commit", "true", "timeout", "604800")))
        .hasDays(7);
  }

  private static Duration readMinPrecommitTimeout(Map<String, String> headers) {
    return StreamLoadOptions.read(new HeaderReader(headers), ZoneOffset.UTC).minPrecommitTimeout();
  }
}
