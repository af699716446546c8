package io.yardmaster.statement.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.statement.security.Identity;
import org.junit.jupiter.api.Test;

class SessionTest {
  @Test
  void userVariablesOfAllSessionsShareOneBudget() {
    SessionVariables defaults = SessionVariables.fromSettings(Settings.DEFAULTS);
    SessionVariables large = defaults.withUserValue("a", "x".repeat(60_000));
    try (ThreadEventLoop clock = new ThreadEventLoop("clock")) {
      Admission admission =
          new Admission(
              Settings.DEFAULTS, new SimpleMeterRegistry(), clock, /* heapBytes= */ 1 << 20);
      Session first =
          new Session(1, new Identity("root", "localhost", 0), defaults, admission, () -> {});
      Session second = new Session(2, first.getIdentity(), defaults, admission, () -> {});
      first.setVariables(large);

      assertThatThrownBy(() -> second.setVariables(large)).hasMessageContaining("session_state");

      first.markClosed();
      second.setVariables(large);
      assertThat(second.getVariables()).isSameAs(large);
    }
  }
}
