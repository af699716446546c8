package io.yardmaster.admission;

import io.yardmaster.common.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** One request's position in an {@link AdmissionQueue}, and then its grant. Thread-safe. */
public final class Permit implements AutoCloseable {
  final String user;
  final long arrivalNanos;

  // Guarded by the queue's lock.
  EventLoop.Cancellable expiry = () -> {};
  long amount;
  boolean isHeld;

  private final AdmissionQueue queue;
  private final CompletableFuture<Permit> grant = new CompletableFuture<>();

  Permit(AdmissionQueue queue, String user, long amount, long arrivalNanos) {
    this.queue = queue;
    this.user = user;
    this.amount = amount;
    this.arrivalNanos = arrivalNanos;
  }

  /** Completes when the work may start, or fails with {@link RejectedException}. */
  public CompletableFuture<Permit> getGrant() {
    return grant;
  }

  public boolean isGranted() {
    return grant.state() == Future.State.SUCCESS;
  }

  /** Adds to a permit that is held, even beyond the limit, so that later requests wait longer. */
  public void forceAdd(long addedAmount) {
    queue.forceAdd(this, addedAmount);
  }

  /** Lowers a permit that is held to at most {@code newAmount}, which is positive. */
  public void shrinkTo(long newAmount) {
    queue.shrinkPermit(this, newAmount);
  }

  /** Returns the granted amount, or leaves the queue. Idempotent. */
  @Override
  public void close() {
    queue.releasePermit(this);
  }
}
