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
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many queries of one class run at once. A free slot goes to the waiting user with the
 * fewest running queries, so one user's backlog delays the others by at most one query.
 * Thread-safe.
 */
final class AdmissionQueue {
  private final String name;
  private final int concurrency;
  private final int maxQueueLength;
  private final Duration queueTimeout;
  private final EventLoop eventLoop;
  private final Map<String, Queue<Ticket>> waitingByUser = new LinkedHashMap<>();
  private final Multiset<String> runningUsers = HashMultiset.create();
  private int waitingCount;

  /** One query's position in the queue, and then its slot. */
  final class Ticket {
    private final String user;
    private final CompletableFuture<Ticket> admission = new CompletableFuture<>();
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

  AdmissionQueue(
      String name,
      int concurrency,
      int maxQueueLength,
      Duration queueTimeout,
      EventLoop eventLoop) {
    this.name = name;
    this.concurrency = concurrency;
    this.maxQueueLength = maxQueueLength;
    this.queueTimeout = queueTimeout;
    this.eventLoop = eventLoop;
  }

  /** Returns a ticket that the caller must release, or throws {@code OVERLOADED}. */
  synchronized Ticket requestTicket(String user) {
    Ticket ticket = new Ticket(user);
    if (runningUsers.size() < concurrency) {
      markRunning(ticket);
      ticket.admission.complete(ticket);
    } else if (waitingCount >= maxQueueLength) {
      throw createRefusal(
          "query_max_queue_length=%d queries are waiting".formatted(maxQueueLength));
    } else {
      waitingByUser.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(ticket);
      waitingCount++;
      ticket.expiry = eventLoop.schedule(queueTimeout, () -> expireTicket(ticket));
    }
    return ticket;
  }

  synchronized int getRunningCount() {
    return runningUsers.size();
  }

  synchronized int getWaitingCount() {
    return waitingCount;
  }

  private void expireTicket(Ticket ticket) {
    ticket.admission.completeExceptionally(
        createRefusal(
            "no slot became free within query_%s_queue_timeout=%dms"
                .formatted(name, queueTimeout.toMillis())));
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
    Queue<Ticket> waiting = requireNonNull(waitingByUser.remove(user));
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
    Queue<Ticket> waiting = waitingByUser.get(ticket.user);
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
        "Too many %s queries: query_%s_concurrency=%d are running and %s; retry later"
            .formatted(name, name, concurrency, reason));
  }
}
