package io.yardmaster.ingest.transaction;

import io.yardmaster.admission.Reservation;
import io.yardmaster.common.EventLoop;
import java.time.Duration;

/**
 * Decides when a streaming transaction may send its next chunk, and for how long it waits for
 * replicas that no majority needs. See journal/write-window.md.
 */
final class StreamWindow {
  /** The bytes that a majority may lack. They cover a round trip of 100 ms at 300 MB/s. */
  static final long MAX_UNWRITTEN_BYTES = 32 << 20;

  /** The bytes that the slowest replica may lack. */
  static final long MAX_RETAINED_BYTES = 64 << 20;

  /** Keeps the queue in front of overloaded nodes far shorter than a chunk's timeout. */
  private static final Duration MAX_QUEUE_DELAY = Duration.ofSeconds(1);

  /**
   * How much longer a transaction may wait for a minority than it spends otherwise. So it tolerates
   * a pause of this length, and a node with half of the others' speed.
   */
  static final Duration MAX_LAG_WAIT = Duration.ofSeconds(2);

  private final EventLoop clock;
  private final Reservation reservation;

  /** Set from when the retained bytes reach their limit until they have fallen to half of it. */
  private boolean isDraining;

  private boolean isWaitingForMinority;
  private long lagWaitNanos;
  private long updateNanos;

  StreamWindow(EventLoop clock, Reservation reservation) {
    this.clock = clock;
    this.reservation = reservation;
    updateNanos = clock.nanoTime();
  }

  /**
   * Returns whether the next chunk may be sent. The load's own reservation covers one chunk in
   * flight, so the earlier ones must be reserved here.
   *
   * @param unwrittenBytes the size of the chunks that a majority lacks
   * @param queueNanos the age of the oldest of those chunks
   * @param retainedBytes the size of the items that any replica lacks
   */
  boolean tryAdmitChunk(long unwrittenBytes, long queueNanos, long retainedBytes) {
    isDraining = retainedBytes >= (isDraining ? MAX_RETAINED_BYTES / 2 : MAX_RETAINED_BYTES);
    boolean isAdmitted =
        !isDraining
            && unwrittenBytes < MAX_UNWRITTEN_BYTES
            && queueNanos < MAX_QUEUE_DELAY.toNanos()
            && reservation.tryGrowTo(retainedBytes, /* headroom= */ 0);
    long elapsedNanos = clock.nanoTime() - updateNanos;
    updateNanos += elapsedNanos;
    lagWaitNanos = Math.max(0, lagWaitNanos + (isWaitingForMinority ? 1 : -1) * elapsedNanos);
    isWaitingForMinority = !isAdmitted && unwrittenBytes == 0;
    return isAdmitted;
  }

  /** Returns whether the replicas that hold up the next chunk should be left to repair. */
  boolean hasExceededLagWait() {
    return isWaitingForMinority && lagWaitNanos >= MAX_LAG_WAIT.toNanos();
  }

  void shrinkReservation(long retainedBytes) {
    reservation.shrinkTo(retainedBytes);
  }
}
