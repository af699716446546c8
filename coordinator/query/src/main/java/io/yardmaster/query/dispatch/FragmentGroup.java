package io.yardmaster.query.dispatch;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.MoreExecutors;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The fragments that share one {@code query_id}: one execution of a stage and its sources.
 *
 * <p>As an {@link Executor}, it runs tasks one at a time on the threads that submit them. All state
 * of the execution is confined to these tasks, which needs no hand-off to another thread. A task
 * that throws fails the group.
 */
final class FragmentGroup implements Executor {
  private static final Duration MAX_CHECK_INTERVAL = Duration.ofMillis(250);

  private final DispatchServices services;
  private final DispatchContext context;
  private final long queryId;
  private final Executor serialExecutor =
      MoreExecutors.newSequentialExecutor(MoreExecutors.directExecutor());
  private final List<RemoteFragment> fragments = new ArrayList<>();
  private final List<Runnable> closeListeners = new ArrayList<>();
  private Consumer<YardmasterException> failureListener = _ -> {};
  private EventLoop.Cancellable nextCheck = () -> {};
  private boolean closed;

  FragmentGroup(DispatchServices services, DispatchContext context) {
    this.services = services;
    this.context = context;
    this.queryId = services.random().nextLong(1, Long.MAX_VALUE);
  }

  DispatchContext getContext() {
    return context;
  }

  long getQueryId() {
    return queryId;
  }

  /** Must be called before the first task. */
  void setFailureListener(Consumer<YardmasterException> listener) {
    failureListener = listener;
  }

  void addCloseListener(Runnable listener) {
    closeListeners.add(listener);
  }

  @Override
  public void execute(Runnable task) {
    serialExecutor.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            fail(YardmasterException.from(e));
          }
        });
  }

  RemoteFragment createFragment(NodeScan scan) {
    context.failures().checkResendAllowed();
    RemoteFragment fragment = new RemoteFragment(services, this, fragments.size() + 1, scan);
    fragments.add(fragment);
    return fragment;
  }

  /**
   * Until the group closes, fails the fragments of dead nodes and runs {@code listener}, at growing
   * intervals. A paused node keeps its connections open, so nothing else would end its calls.
   */
  void startChecks(Runnable listener) {
    scheduleCheck(services.hedgePolicy().getDelay(), listener);
  }

  long countUnfinishedFragments() {
    return fragments.stream().filter(RemoteFragment::isUnfinished).count();
  }

  void fail(YardmasterException failure) {
    if (!closed) {
      close();
      failureListener.accept(failure);
    }
  }

  /** Cancels the unfinished fragments. None of their callbacks runs afterwards. */
  void close() {
    closed = true;
    nextCheck.cancel();
    fragments.forEach(RemoteFragment::cancel);
    closeListeners.forEach(Runnable::run);
    closeListeners.clear();
  }

  private void scheduleCheck(Duration delay, Runnable listener) {
    nextCheck =
        services.eventLoop().schedule(delay, () -> execute(() -> runCheck(delay, listener)));
  }

  private void runCheck(Duration delay, Runnable listener) {
    // A dead node's part may be finished, so it matters only while a call is unanswered.
    if (fragments.stream().anyMatch(RemoteFragment::isAwaitingReply)) {
      List.copyOf(fragments).forEach(RemoteFragment::failIfNodeIsDead);
    }
    if (!closed) {
      scheduleCheck(Comparators.min(delay.plus(delay.dividedBy(2)), MAX_CHECK_INTERVAL), listener);
      listener.run();
    }
  }
}
