package io.yardmaster.consensus.raft;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Detects a call that neither ends nor uses CPU time. Only one thread may run the checks. */
final class BlockedCallDetector {
  private static final int CHECKS_UNTIL_BLOCKED = 100;

  /** A thread that uses this much CPU time is slow, and not blocked. */
  private static final Duration MIN_CPU_PROGRESS = Duration.ofMillis(10);

  private record Call(long threadId, long index) {}

  private volatile @Nullable Call runningCall;
  private volatile @Nullable Call blockedCall;

  private @Nullable Call observedCall;
  private long observedCpuNanos;
  private long idleCheckCount;

  /** {@code index} must differ from that of the previous call. */
  void recordCallStart(long threadId, long index) {
    runningCall = new Call(threadId, index);
  }

  void recordCallEnd() {
    runningCall = null;
  }

  boolean hasRunningCall() {
    return runningCall != null;
  }

  boolean isBlocked() {
    Call call = runningCall;
    return call != null && call.equals(blockedCall);
  }

  /** Returns true once for each call that becomes blocked. */
  boolean checkCall() {
    Call call = runningCall;
    if (call == null) {
      return false;
    }
    long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(call.threadId());
    if (!call.equals(observedCall)
        || cpuNanos < 0
        || cpuNanos - observedCpuNanos >= MIN_CPU_PROGRESS.toNanos()) {
      observedCall = call;
      observedCpuNanos = cpuNanos;
      idleCheckCount = 0;
    } else if (++idleCheckCount == CHECKS_UNTIL_BLOCKED) {
      blockedCall = call;
      return true;
    }
    return false;
  }
}
