package io.yardmaster.query.dispatch;

import io.yardmaster.admission.Permit;
import io.yardmaster.common.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The permit that a fragment of a paced scan holds while its node works on it. Without {@link
 * #runWhenGranted}, the other methods do nothing. Confined to its {@link FragmentGroup}.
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
   * Runs {@code action} once the permit is granted. It also runs after the queue's timeout, because
   * the nodes keep the query's versions only for a limited time.
   */
  void runWhenGranted(Permit requestedPermit, Runnable action) {
    permit = requestedPermit;
    var _ = permit.getGrant().whenComplete((_, _) -> action.run());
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
