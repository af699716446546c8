package io.yardmaster.consensus.raft;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.storage.DurableState;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a blocked apply thread and a lock that the library has leaked. It counts its own checks
 * instead of reading a clock, so a paused or CPU-starved process triggers nothing. Thread-safe.
 */
final class MemberWatchdog implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(MemberWatchdog.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final int CHECKS_UNTIL_APPLY_BLOCKED = 100;
  private static final int ELECTION_TIMEOUTS_PER_LOCK_TIMEOUT = 50;

  /** An apply thread that uses this much CPU time is slow, and not blocked. */
  private static final Duration MIN_CPU_PROGRESS = Duration.ofMillis(10);

  private record ApplyCall(long threadId, long index) {}

  private final RaftNode node;
  private final DurableState state;
  private final LeadershipTracker leadership;
  private final Duration lockTimeout;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Thread thread =
      Thread.ofPlatform().name("journal-watchdog").daemon().unstarted(this::runChecks);
  private volatile @Nullable ApplyCall runningCall;
  private volatile @Nullable ApplyCall blockedCall;
  private @Nullable ApplyCall observedCall;
  private long observedCpuNanos;
  private long idleCheckCount;

  MemberWatchdog(
      RaftNode node,
      DurableState state,
      LeadershipTracker leadership,
      Duration electionTimeout,
      Consumer<Throwable> fatalErrorHandler) {
    this.node = node;
    this.state = state;
    this.leadership = leadership;
    this.fatalErrorHandler = fatalErrorHandler;
    lockTimeout = electionTimeout.multipliedBy(ELECTION_TIMEOUTS_PER_LOCK_TIMEOUT);
  }

  void start() {
    thread.start();
  }

  /** Call it on the apply thread. */
  void recordApplyStart(long index) {
    runningCall = new ApplyCall(Thread.currentThread().threadId(), index);
  }

  void recordApplyEnd() {
    runningCall = null;
  }

  /** Returns whether this member could not act as the master, and so must be no candidate. */
  boolean isApplyBlocked() {
    ApplyCall call = runningCall;
    return call != null && call.equals(blockedCall);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runChecks() {
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        awaitUnlocked();
        checkApplyThread();
      }
    } catch (InterruptedException e) {
      // The journal is closing.
    } catch (RuntimeException e) {
      fatalErrorHandler.accept(e);
    }
  }

  /** The library keeps its lock if {@code stepDown} throws in {@code handleVoteTimeout}. */
  private void awaitUnlocked() throws InterruptedException {
    long checkCount = 0;
    while (!node.awaitUnlocked(CHECK_INTERVAL)) {
      // It also holds the lock while it stores a term, and continues once the disk does.
      checkCount = state.isStoringMember() ? 0 : checkCount + 1;
      if (checkCount > lockTimeout.dividedBy(CHECK_INTERVAL)) {
        throw new YardmasterException(
            ErrorCode.INTERNAL_ERROR,
            "The Raft library has held its lock for more than %d s"
                .formatted(lockTimeout.toSeconds()));
      }
    }
  }

  private void checkApplyThread() {
    ApplyCall call = runningCall;
    if (call == null) {
      return;
    }
    long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(call.threadId());
    if (!call.equals(observedCall)
        || cpuNanos < 0
        || cpuNanos - observedCpuNanos >= MIN_CPU_PROGRESS.toNanos()) {
      observedCall = call;
      observedCpuNanos = cpuNanos;
      idleCheckCount = 0;
    } else if (++idleCheckCount == CHECKS_UNTIL_APPLY_BLOCKED) {
      logger.warn(
          "The apply thread is blocked at index={}, so another voter must lead", call.index());
      blockedCall = call;
    }
    if (isApplyBlocked() && node.isLeader(false) && state.getLatestPeerSets().voters().size() > 1) {
      // The library's callback would wait for the apply thread.
      leadership.stopLeading();
      new RaftMember(node).abandonTerm(state.getMember().getTerm());
    }
  }
}
