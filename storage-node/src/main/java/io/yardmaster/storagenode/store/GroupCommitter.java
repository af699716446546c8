package io.yardmaster.storagenode.store;

import io.yardmaster.storagenode.log.SegmentLog;
import io.yardmaster.storagenode.rpc.Call;
import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Syncs the log once for everything that is waiting, then runs the waiting actions in their order.
 *
 * <p>The thread that received a small order normally commits it too, since waking another thread
 * would add half to its CPU time. Large writes and a slow disk use a background thread, so that the
 * connection is read meanwhile. See journal/node-threads.md.
 */
final class GroupCommitter {
  private static final long MAX_INLINE_BYTES = 16 << 10;
  private static final long MAX_INLINE_SYNC_NANOS = Duration.ofMillis(20).toNanos();

  /** Beyond this, whoever appends to the log waits for the disk. */
  private static final long MAX_QUEUED_BYTES = 2 << 20;

  private final SegmentLog log;
  private final Executor threads;
  private final Object commitLock = new Object();
  private final AtomicBoolean backgroundCommitPending = new AtomicBoolean();
  private volatile long lastSyncNanos;

  /** Guarded by this. */
  private List<Runnable> waitingActions = new ArrayList<>();

  /** Guarded by {@link #commitLock}. */
  private boolean stopped;

  GroupCommitter(SegmentLog log, Executor threads) {
    this.log = log;
    this.threads = threads;
  }

  /** Makes the next commit run {@code action}, after it has synced all that the log holds now. */
  synchronized void addAction(Runnable action) {
    waitingActions.add(action);
  }

  /** Makes sure that a commit follows soon. Only the handler of {@code call} may use it. */
  void scheduleCommit(Call call) {
    long queuedBytes = log.getQueuedBytes();
    if (queuedBytes > MAX_QUEUED_BYTES) {
      commit();
    } else if (queuedBytes <= MAX_INLINE_BYTES && lastSyncNanos <= MAX_INLINE_SYNC_NANOS) {
      call.runAfterDispatch(this::commit);
    } else if (backgroundCommitPending.compareAndSet(false, true)) {
      threads.execute(this::commitInBackground);
    }
  }

  void limitQueuedBytes() {
    if (log.getQueuedBytes() > MAX_QUEUED_BYTES) {
      commit();
    }
  }

  /**
   * Throws {@link IOError}, which stops the process, if this or any earlier sync has failed (O4).
   */
  void commit() {
    synchronized (commitLock) {
      List<Runnable> actions = takeActions();
      if (stopped) {
        throw new IOError(new IOException("The log is closed or has failed"));
      }
      if (log.getQueuedBytes() > 0) {
        syncLog();
      }
      actions.forEach(Runnable::run);
    }
  }

  /** Waits for a running commit, and refuses all later ones. */
  void stop() {
    synchronized (commitLock) {
      stopped = true;
    }
  }

  private void commitInBackground() {
    synchronized (commitLock) {
      backgroundCommitPending.set(false);
      commit();
    }
  }

  private void syncLog() {
    long startNanos = System.nanoTime();
    stopped = true; // It stays set whatever is thrown.
    try {
      log.sync();
    } catch (IOException e) {
      throw new IOError(e);
    }
    stopped = false;
    lastSyncNanos = System.nanoTime() - startNanos;
  }

  private synchronized List<Runnable> takeActions() {
    List<Runnable> actions = waitingActions;
    waitingActions = new ArrayList<>();
    return actions;
  }
}
