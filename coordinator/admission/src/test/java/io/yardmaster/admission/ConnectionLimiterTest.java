package io.yardmaster.admission;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.ConnectionLimiter.ConnectionPermit;
import io.yardmaster.common.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  private final ConnectionLimiter limiter =
      new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), new ManualClock())
          .createMysqlConnectionLimiter(3);
  private final List<String> disconnectedNames = new ArrayList<>();

  @Test
  void replacesTheOldestUnauthenticatedConnection() {
    openConnection("user").markAuthenticated();
    ConnectionPermit oldest = openConnection("oldest");
    openConnection("newer");

    openConnection("newest");
    oldest.close();

    assertThat(disconnectedNames).containsExactly("oldest");
    assertThat(limiter.getBudget().getUsedAmount()).isEqualTo(3);
  }

  @Test
  void rejectsANewConnectionWhenAllOthersHaveAuthenticated() {
    Stream.of("first", "second", "third").forEach(name -> openConnection(name).markAuthenticated());

    assertThat(limiter.tryAcquirePermit(() -> {})).isNull();
    assertThat(disconnectedNames).isEmpty();
  }

  private ConnectionPermit openConnection(String name) {
    return requireNonNull(limiter.tryAcquirePermit(() -> disconnectedNames.add(name)));
  }
}
