package io.yardmaster.query.resource;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.yardmaster.admission.Permit;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.common.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The permit of one query, across its attempts. A query has at most one, and closes it before it
 * queues for another group, so queries cannot wait in a cycle. Confined to the query's thread.
 */
public final class QueryPermit {
  /**
   * A query returns its permit once it has waited this long in total for its client, so that slow
   * readers cannot hold all permits. It covers the time in which an export fills the buffers of its
   * nodes and its socket (journal/query-shapes.md).
   */
  private static final Duration MAX_CLIENT_WAIT = Duration.ofMillis(250);

  /** A permit also admits the work of the groups before its own. */
  private static final ImmutableList<ResourceGroup> GROUPS =
      ImmutableList.of(
          ResourceGroup.CPU_INTENSIVE_QUERIES,
          ResourceGroup.MEDIUM_QUERIES,
          ResourceGroup.LARGE_QUERIES,
          ResourceGroup.EXPORTS,
          ResourceGroup.MEMORY_INTENSIVE_QUERIES);

  /**
   * Ends an attempt that holds too much memory to wait. The next one starts after {@link
   * #awaitGrant}.
   */
  public static final class NotGrantedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final EventLoop clock;
  private final RequestControl control;
  private @Nullable ResourceGroup group;
  private @Nullable Permit permit;
  private long remainingClientWaitNanos = MAX_CLIENT_WAIT.toNanos();
  private long clientWaitStartNanos;
  private EventLoop.@Nullable Cancellable releaseTimer;

  public QueryPermit(EventLoop clock, RequestControl control) {
    this.clock = clock;
    this.control = control;
  }

  /** Queues for {@code requiredGroup} if necessary, and returns whether the work may start now. */
  boolean requestGroup(ResourceGroup requiredGroup) {
    if (group != null && GROUPS.indexOf(group) >= GROUPS.indexOf(requiredGroup)) {
      return true;
    }
    release();
    permit = control.requestPermitWithinDeadline(requiredGroup);
    group = requiredGroup;
    return permit.isGranted();
  }

  boolean isMemoryIntensive() {
    return group == ResourceGroup.MEMORY_INTENSIVE_QUERIES;
  }

  public void awaitGrant() {
    control.awaitPermit(requireNonNull(permit));
  }

  /** Declares that the client has a batch, and that the query pauses until it asks for the next. */
  public void beginClientWait() {
    if (group == ResourceGroup.CPU_INTENSIVE_QUERIES || group == ResourceGroup.MEDIUM_QUERIES) {
      release(); // Little of its scan remains, and dashboards must not wait for its client.
    } else if (permit != null) {
      clientWaitStartNanos = clock.nanoTime();
      releaseTimer = clock.schedule(Duration.ofNanos(remainingClientWaitNanos), permit::close);
    }
  }

  public void endClientWait() {
    if (releaseTimer != null) {
      releaseTimer.cancel();
      releaseTimer = null;
      remainingClientWaitNanos -= clock.nanoTime() - clientWaitStartNanos;
      if (remainingClientWaitNanos <= 0) {
        release();
      }
    }
  }

  /** Like {@link #release}, but later work queues again. */
  void leaveGroup() {
    release();
    group = null;
  }

  /** Idempotent. */
  public void release() {
    if (permit != null) {
      permit.close();
      permit = null;
      remainingClientWaitNanos = MAX_CLIENT_WAIT.toNanos();
    }
  }
}
