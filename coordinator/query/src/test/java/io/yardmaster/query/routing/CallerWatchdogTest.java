package io.yardmaster.query.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.query.testing.ManualEventLoop;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CallerWatchdogTest {
  private static final String CALLER = "caller:9010";

  private final ManualEventLoop clock = new ManualEventLoop();
  private boolean isCallerAlive;

  @Test
  void cancelsOnlyAfterTwoFailedChecksInARow() {
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    new CallerWatchdog(clock, this::createStatus).watchCaller(CALLER, cancellation);

    for (boolean isAlive : new boolean[] {true, false, true, false}) {
      isCallerAlive = isAlive;
      clock.runNextTimer();
      assertThat(cancellation).isNotDone();
    }
    clock.runNextTimer();

    assertThat(cancellation).isCompleted();
  }

  private ClusterStatus createStatus() {
    return ClusterStatus.newBuilder()
        .addCoordinators(
            CoordinatorStatus.newBuilder().setRpcAddress(CALLER).setAlive(isCallerAlive))
        .build();
  }
}
