package io.yardmaster.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ThreadEventLoopTest {
  @Test
  void acceptsDelayBeyondNanosecondRange() {
    try (ThreadEventLoop loop = new ThreadEventLoop("test")) {
      CompletableFuture<String> firstTask = new CompletableFuture<>();

      var _ = loop.schedule(Duration.ofMillis(Long.MAX_VALUE), () -> firstTask.complete("late"));
      var _ = loop.schedule(Duration.ofMillis(1), () -> firstTask.complete("early"));

      assertThat(firstTask.join()).isEqualTo("early");
    }
  }
}
