package io.yardmaster.query.dispatch;

import io.yardmaster.admission.Permit;
import io.yardmaster.common.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The permit that a fragment holds while its node works on it. Without {@link #runWhenGranted}, the
 * other methods do nothing. Confined to its {@link FragmentGroup}.
 */
final class FragmentPermit {
  /**
   * A node pauses a fragment whose page is not read. Its reader may be waiting for a client, or for
   * another stage that needs the permit.
   */
  private static final Duration MAX_PAUSE = Duration.ofMillis(20);

  private final EventLoop clock;
  private @Nullable Permit permit;
  private EventLoop.Cancellable releaseTimer = () -> {};

  FragmentPermit(EventLoop clock) {
    this.clock = clock;
  }

  /**
   * Runs {@code action} once the permit is granted or rejected. A later grant continues on the
   * clock's thread, because fragments that fail at once would otherwise start each other
   * recursively.
   */
  void runWhenGranted(Permit requestedPermit, Runnable action) {
    permit = requestedPermit;
    if (permit.getGrant().isDone()) {
      action.run();
    } else {
      var _ = permit.getGrant().whenCompleteAsync((_, _) -> action.run(), clock);
    }
  }

  void beginPause() {
    if (permit != null) {
      releaseTimer = clock.schedule(MAX_PAUSE, permit::close);
    }
  }

  void endPause() {
    releaseTimer.cancel();
  }

  /** Returns the permit or leaves its queue. Idempotent. */
  void release() {
    if (permit != null) {
      permit.close();
      permit = null;
    }
  }
}
