package io.yardmaster.admission;

import io.yardmaster.admission.RejectedException.Reason;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits the connections of one port. At the limit, a new connection replaces the oldest that has
 * not authenticated, so clients without credentials cannot lock users out. Thread-safe.
 */
public final class ConnectionLimiter {
  private final Budget budget;

  // Guarded by this.
  private final SequencedSet<ConnectionPermit> evictionCandidates = new LinkedHashSet<>();

  /** One connection's right to stay open. */
  public final class ConnectionPermit implements AutoCloseable {
    private final Runnable disconnectAction;
    private boolean isHeld = true;
    private volatile boolean isAuthenticated;

    private ConnectionPermit(Runnable disconnectAction) {
      this.disconnectAction = disconnectAction;
    }

    /** Takes no lock, because its callers are virtual threads; see {@link Budget}. */
    public void markAuthenticated() {
      isAuthenticated = true;
    }

    /** Idempotent. */
    @Override
    public void close() {
      synchronized (ConnectionLimiter.this) {
        evictionCandidates.remove(this);
        if (isHeld) {
          isHeld = false;
          budget.release(1);
        }
      }
    }
  }

  ConnectionLimiter(Budget budget) {
    this.budget = budget;
  }

  /**
   * Returns a permit, which the caller must close, or null if authenticated connections hold all.
   *
   * @param disconnectAction closes the connection if another replaces it, and must not block
   */
  public synchronized @Nullable ConnectionPermit tryAcquirePermit(Runnable disconnectAction) {
    while (!budget.tryReserve(1)) {
      if (evictionCandidates.isEmpty()) {
        budget.countRejection(Reason.EXHAUSTED);
        return null;
      }
      ConnectionPermit oldest = evictionCandidates.removeFirst();
      if (!oldest.isAuthenticated) {
        budget.countRejection(Reason.UNAUTHENTICATED);
        oldest.close();
        oldest.disconnectAction.run();
      }
    }
    ConnectionPermit permit = new ConnectionPermit(disconnectAction);
    evictionCandidates.add(permit);
    return permit;
  }

  public Budget getBudget() {
    return budget;
  }
}
