package io.yardmaster.consensus.raft;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Detects a blocked event loop by a task that it does not run. Only one thread may check. */
final class EventLoopProbe {
  private record WatchedLoop(Executor executor, long threadId) {}

  private final BlockedCallDetector detector = new BlockedCallDetector();
  private volatile @Nullable WatchedLoop watchedLoop;
  private long probeCount;

  void watchLoop(Executor loop) {
    loop.execute(() -> watchedLoop = new WatchedLoop(loop, Thread.currentThread().threadId()));
  }

  boolean isBlocked() {
    return detector.isBlocked();
  }

  /** Returns true once each time that the loop becomes blocked. */
  boolean checkLoop() {
    WatchedLoop loop = watchedLoop;
    if (loop == null || detector.hasRunningCall()) {
      return detector.checkCall();
    }
    detector.recordCallStart(loop.threadId(), ++probeCount);
    loop.executor().execute(detector::recordCallEnd);
    return false;
  }
}
