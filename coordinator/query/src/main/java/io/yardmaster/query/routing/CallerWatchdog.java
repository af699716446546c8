package io.yardmaster.query.routing;

import com.google.common.collect.Iterables;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Ends the routed queries of a caller that has died, and so cannot cancel them. A caller that was
 * only cut off from the master asks the other owner then. Thread-safe.
 */
record CallerWatchdog(EventLoop clock, Supplier<ClusterStatus> status) {
  /** A new master lists nobody as alive at first, so a caller must fail two checks in a row. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

  /** Completes {@code cancellation} if the caller dies. Stops once that is complete. */
  void watchCaller(String address, CompletableFuture<Void> cancellation) {
    scheduleCheck(address, cancellation, /* wasDead= */ false);
  }

  private void scheduleCheck(
      String address, CompletableFuture<Void> cancellation, boolean wasDead) {
    EventLoop.Cancellable timer =
        clock.schedule(
            CHECK_INTERVAL,
            () -> {
              boolean isDead = isDead(address);
              if (isDead && wasDead) {
                cancellation.complete(null);
              } else {
                scheduleCheck(address, cancellation, isDead);
              }
            });
    var _ = cancellation.thenRun(timer::cancel);
  }

  private boolean isDead(String address) {
    return !Iterables.any(
        status.get().getCoordinatorsList(),
        member -> member.getAlive() && member.getRpcAddress().equals(address));
  }
}
