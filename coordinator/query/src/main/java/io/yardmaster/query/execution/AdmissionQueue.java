package io.yardmaster.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many queries of one class run at once. A free slot goes to the waiting user with the
 * fewest running queries, so one user's backlog delays the others by at most one query. Refusals
 * also go to the user with the backlog. Thread-safe.
 */
final class AdmissionQueue {
  /**
   * The bounds of one class of queries.
   *
   * @param settingPrefix names the settings of the two durations in error messages
   * @param maxQueueDelay a user's new queries are refused while an earlier one has waited longer
   */
  record Limits(
      int concurrency,
      int maxQueueLength,
      String settingPrefix,
      Duration maxQueueDelay,
      Duration queueTimeout) {
    Limits withConcurrency(int newConcurrency) {
      return new Limits(newConcurrency, maxQueueLength, settingPrefix, maxQueueDelay, queueTimeout);
    }
  }

  private final String concurrencyName;
  private final Limits limits;
  private final EventLoop eventLoop;
  private final Map<String, Deque<Ticket>> waitingByUser = new LinkedHashMap<>();
  private final Multiset<String> runningUsers = HashMultiset.create();
  private int waitingCount;

  /** One query's position in the queue, and then its slot. */
  final class Ticket {
    private final String user;
    private final CompletableFuture<Ticket> admission = new CompletableFuture<>();
    private final long arrivalNanos = eventLoop.nanoTime();
    private EventLoop.Cancellable expiry = () -> {};
    private boolean running;

    private Ticket(String user) {
      this.user = user;
    }

    /** Completes when the query may run, or fails with {@code OVERLOADED}. */
    CompletableFuture<Ticket> getAdmission() {
      return admission;
    }

    /** Frees the slot or leaves the queue. Idempotent. */
    void release() {
      Ticket successor = releaseTicket(this);
      if (successor != null) {
        successor.admission.complete(successor);
      }
    }
  }

  /** {@code concurrencyName} names the number of slots in error messages. */
  AdmissionQueue(String concurrencyName, Limits limits, EventLoop eventLoop) {
    this.concurrencyName = concurrencyName;
    this.limits = limits;
    this.eventLoop = eventLoop;
  }

  /** Returns a ticket that the caller must release, or throws {@code OVERLOADED}. */
  synchronized Ticket requestTicket(String user) {
    Ticket ticket = new Ticket(user);
    if (runningUsers.size() < limits.concurrency()) {
      markRunning(ticket);
      ticket.admission.complete(ticket);
    } else {
      checkQueueDelay(ticket);
      if (waitingCount >= limits.maxQueueLength()) {
        evictTicketFor(user);
      }
      waitingByUser.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(ticket);
      waitingCount++;
      ticket.expiry = eventLoop.schedule(limits.queueTimeout(), () -> expireTicket(ticket));
    }
    return ticket;
  }

  synchronized int getRunningCount() {
    return runningUsers.size();
  }

  synchronized int getWaitingCount() {
    return waitingCount;
  }

  private void checkQueueDelay(Ticket ticket) {
    Deque<Ticket> backlog = waitingByUser.get(ticket.user);
    if (backlog != null
        && ticket.arrivalNanos - backlog.getFirst().arrivalNanos
            > limits.maxQueueDelay().toNanos()) {
      throw createRefusal(
          "a query of user=%s has waited longer than %s_max_queue_delay=%dms"
              .formatted(ticket.user, limits.settingPrefix(), limits.maxQueueDelay().toMillis()));
    }
  }

  /**
   * Refuses the newest query of the longest backlog, which may be the one that has just arrived.
   */
  private void evictTicketFor(String user) {
    YardmasterException refusal =
        createRefusal(
            "query_max_queue_length=%d queries are waiting".formatted(limits.maxQueueLength()));
    Deque<Ticket> ownBacklog = waitingByUser.get(user);
    int ownLength = ownBacklog == null ? 1 : ownBacklog.size() + 1;
    Ticket evicted =
        waitingByUser.values().stream()
            .max(Comparator.comparingInt(Deque::size))
            .filter(backlog -> backlog.size() > ownLength)
            .orElseThrow(() -> refusal)
            .getLast();
    removeWaiting(evicted);
    evicted.admission.completeExceptionally(refusal);
  }

  private void expireTicket(Ticket ticket) {
    ticket.admission.completeExceptionally(
        createRefusal(
            "no slot became free within %s_queue_timeout=%dms"
                .formatted(limits.settingPrefix(), limits.queueTimeout().toMillis())));
  }

  /** Returns the ticket that takes over the slot, if any. */
  private synchronized @Nullable Ticket releaseTicket(Ticket ticket) {
    if (!ticket.running) {
      removeWaiting(ticket);
      return null;
    }
    ticket.running = false;
    runningUsers.remove(ticket.user);
    if (waitingByUser.isEmpty()) {
      return null;
    }
    String user =
        Collections.min(waitingByUser.keySet(), Comparator.comparingInt(runningUsers::count));
    // The user moves to the end, so that users with equal counts take turns.
    Deque<Ticket> waiting = requireNonNull(waitingByUser.remove(user));
    waitingByUser.put(user, waiting);
    Ticket successor = waiting.element();
    removeWaiting(successor);
    markRunning(successor);
    return successor;
  }

  private void markRunning(Ticket ticket) {
    ticket.running = true;
    runningUsers.add(ticket.user);
  }

  private void removeWaiting(Ticket ticket) {
    Deque<Ticket> waiting = waitingByUser.get(ticket.user);
    if (waiting != null && waiting.remove(ticket)) {
      ticket.expiry.cancel();
      waitingCount--;
      if (waiting.isEmpty()) {
        waitingByUser.remove(ticket.user);
      }
    }
  }

  private YardmasterException createRefusal(String reason) {
    return new YardmasterException(
        ErrorCode.OVERLOADED,
        "Too many queries: %s=%d are running and %s; retry later"
            .formatted(concurrencyName, limits.concurrency(), reason));
  }
}
