package io.yardmaster.consensus.raft;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.storage.DurableState;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a blocked apply thread or master event loop, and a lock that the library has leaked. It
 * counts its own checks instead of reading a clock, so a paused or CPU-starved process triggers
 * nothing. Thread-safe.
 */
final class MemberWatchdog implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(MemberWatchdog.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final int ELECTION_TIMEOUTS_PER_LOCK_TIMEOUT = 50;

  private final BlockedCallDetector applyCalls = new BlockedCallDetector();
  private final EventLoopProbe masterLoop;
  private final RaftNode node;
  private final DurableState state;
  private final LeadershipTracker leadership;
  private final Duration lockTimeout;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Thread thread =
      Thread.ofPlatform().name("journal-watchdog").daemon().unstarted(this::runChecks);

  MemberWatchdog(
      RaftNode node,
      DurableState state,
      LeadershipTracker leadership,
      EventLoopProbe masterLoop,
      Duration electionTimeout,
      Consumer<Throwable> fatalErrorHandler) {
    this.node = node;
    this.state = state;
    this.leadership = leadership;
    this.masterLoop = masterLoop;
    this.fatalErrorHandler = fatalErrorHandler;
    lockTimeout = electionTimeout.multipliedBy(ELECTION_TIMEOUTS_PER_LOCK_TIMEOUT);
  }

  void start() {
    thread.start();
  }

  /** Call it on the apply thread. */
  void recordApplyStart(long index) {
    applyCalls.recordCallStart(Thread.currentThread().threadId(), index);
  }

  void recordApplyEnd() {
    applyCalls.recordCallEnd();
  }

  /** Returns whether this member could not act as the master, and so must be no candidate. */
  boolean hasBlockedThread() {
    return applyCalls.isBlocked() || masterLoop.isBlocked();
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
        checkThreads();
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

  private void checkThreads() {
    boolean isApplyNewlyBlocked = applyCalls.checkCall();
    boolean isLoopNewlyBlocked = masterLoop.checkLoop();
    if (hasBlockedThread()
        && node.isLeader(false)
        && state.getLatestPeerSets().voters().size() > 1) {
      if (applyCalls.isBlocked()) {
        // The library's callback would wait for the apply thread.
        leadership.stopLeading();
      }
      new RaftMember(node).abandonTerm(state.getMember().getTerm());
    }
    // These come last, because the event loop may be blocked on the log output.
    if (isApplyNewlyBlocked) {
      logger.warn("The apply thread is blocked, so another voter must lead");
    }
    if (isLoopNewlyBlocked) {
      logger.warn("The master's event loop is blocked, so another voter must lead");
    }
  }
}
