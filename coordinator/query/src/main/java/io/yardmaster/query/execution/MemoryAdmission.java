package io.yardmaster.query.execution;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Serializes one query with the others that need much memory. Confined to the query's thread.
 *
 * <p>The need is not known in advance, and a query that waited with its memory could deadlock. So
 * one that becomes memory-intensive takes the coordinator's single memory slot, or else releases
 * everything and restarts once it has that slot.
 */
final class MemoryAdmission {
  private static final Duration INITIAL_BACKOFF = Duration.ofMillis(50);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(5);
  private static final int BACKOFF_FACTOR = 3;

  /** Ends an attempt. The query must call {@link #awaitSlot} before the next one. */
  static final class SlotUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final ExecutionServices services;
  private final String user;
  private final QueryControl control;
  private AdmissionQueue.@Nullable Ticket ticket;
  private Duration backoff = INITIAL_BACKOFF;

  MemoryAdmission(ExecutionServices services, String user, QueryControl control) {
    this.services = services;
    this.user = user;
    this.control = control;
  }

  /** Throws {@link SlotUnavailableException} if the query may not keep {@code reservedBytes}. */
  void checkUsage(long reservedBytes) {
    if (ticket == null && services.memory().isMemoryIntensive(reservedBytes)) {
      ticket = services.admission().getMemoryQueue().requestTicket(user);
      if (!holdsSlot()) {
        throw new SlotUnavailableException();
      }
    }
  }

  boolean holdsSlot() {
    return ticket != null && ticket.getAdmission().state() == Future.State.SUCCESS;
  }

  void awaitSlot() {
    control.awaitResult(requireNonNull(ticket).getAdmission());
  }

  /**
   * Sleeps while other queries release memory, or throws {@code failure} after the last backoff.
   */
  void awaitRetry(RuntimeException failure) {
    if (backoff.compareTo(MAX_BACKOFF) > 0) {
      throw failure;
    }
    control.sleep(backoff);
    backoff = backoff.multipliedBy(BACKOFF_FACTOR);
  }

  void releaseSlot() {
    if (ticket != null) {
      ticket.release();
    }
  }
}
