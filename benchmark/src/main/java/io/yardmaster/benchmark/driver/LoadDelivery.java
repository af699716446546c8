package io.yardmaster.benchmark.driver;

import io.netty.channel.EventLoop;
import io.yardmaster.testing.history.LoadRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one label until it is visible. An attempt that stays unanswered for the retry timeout is
 * repeated on the next coordinator while it remains open, and a refused one is repeated with
 * exponential backoff. Confined to one event loop.
 */
final class LoadDelivery {
  private static final long MAX_BACKOFF_MILLIS = 1000;
  private static final long INITIAL_BACKOFF_MILLIS = 20;

  /** Receives the outcome of a delivery on its event loop. */
  interface Listener {
    /** Called once, with {@link LoadRecord#NEVER} if the delivery was abandoned. */
    void onFinished(long visibleNanos);

    /** Called once, after {@link #onFinished}, when no attempt is open or planned any more. */
    void onSettled(LoadDelivery delivery, LoadOutcome outcome);
  }

  private final EventLoop eventLoop;
  private final List<LoadClient> clients;
  private final long retryTimeoutMillis;
  private final RequestLog log;
  private final Listener listener;
  private final BitSet openAttempts = new BitSet();

  /** When the attempts that may take effect were sent, ascending. */
  private final LongArrayList effectiveAttemptNanos = new LongArrayList(1);

  private final Set<Long> transactionIds = new HashSet<>(2);
  private Map<String, Long> microsByPhase = Map.of();
  private @Nullable Future<?> retryTimer;
  private int nextClientIndex;
  private int retryCount;
  private long visibleNanos = LoadRecord.NEVER;
  private boolean duplicatePlanned;
  private boolean settled;

  LoadDelivery(
      EventLoop eventLoop,
      List<LoadClient> clients,
      Duration retryTimeout,
      RequestLog log,
      Listener listener) {
    this.eventLoop = eventLoop;
    this.clients = clients;
    retryTimeoutMillis = retryTimeout.toMillis();
    this.log = log;
    this.listener = listener;
  }

  /** With {@code duplicateDelay}, the label is sent a second time whatever the first reply is. */
  void start(int clientIndex, Optional<Duration> duplicateDelay) {
    nextClientIndex = clientIndex;
    duplicatePlanned = duplicateDelay.isPresent();
    duplicateDelay.ifPresent(
        delay -> eventLoop.schedule(this::sendDuplicate, delay.toNanos(), TimeUnit.NANOSECONDS));
    scheduleRetry(retryTimeoutMillis);
    sendAttempt();
  }

  /** Stops waiting and retrying. An open attempt may still take effect. */
  void abandon() {
    if (!settled) {
      if (!isVisible()) {
        listener.onFinished(LoadRecord.NEVER);
      }
      settle();
    }
  }

  private void sendDuplicate() {
    duplicatePlanned = false;
    sendAttempt();
  }

  private void sendRetry() {
    retryCount++;
    scheduleRetry(retryTimeoutMillis);
    sendAttempt();
  }

  private void sendAttempt() {
    if (settled || openAttempts.cardinality() == clients.size()) {
      return;
    }
    while (openAttempts.get(nextClientIndex % clients.size())) {
      nextClientIndex++;
    }
    int clientIndex = nextClientIndex++ % clients.size();
    long sentNanos = DriverClock.readNanos();
    openAttempts.set(clientIndex);
    effectiveAttemptNanos.add(sentNanos);
    clients
        .get(clientIndex)
        .sendAttempt(
            reply -> {
              openAttempts.clear(clientIndex);
              if (!settled) {
                recordReply(reply, sentNanos);
                planNextStep();
              }
            });
  }

  private void recordReply(LoadReply reply, long sentNanos) {
    switch (reply.outcome()) {
      case SUCCESS -> {
        transactionIds.add(reply.transactionId());
        microsByPhase = reply.microsByPhase();
        log.recordPhases(microsByPhase);
        markVisible();
      }
      case FINISHED -> markVisible();
      case RUNNING, PRECOMMITTED -> {}
      case REFUSED -> {
        effectiveAttemptNanos.rem(sentNanos);
        log.recordRefusal(reply.message());
      }
      case PENDING -> log.recordRefusal(reply.message());
      case UNANSWERED -> log.recordConnectionFailure();
      case NOT_SENT -> {
        effectiveAttemptNanos.rem(sentNanos);
        log.recordConnectionFailure();
      }
    }
  }

  private void planNextStep() {
    if (isVisible()) {
      if (openAttempts.isEmpty() && !duplicatePlanned) {
        settle();
      }
    } else if (openAttempts.isEmpty() || retryCount > 0) {
      long backoffMillis =
          Math.min(MAX_BACKOFF_MILLIS, INITIAL_BACKOFF_MILLIS << Math.min(retryCount, 10));
      scheduleRetry(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
    }
  }

  private boolean isVisible() {
    return visibleNanos != LoadRecord.NEVER;
  }

  private void markVisible() {
    if (!isVisible()) {
      visibleNanos = DriverClock.readNanos();
      cancelRetry();
      listener.onFinished(visibleNanos);
    }
  }

  private void scheduleRetry(long delayMillis) {
    cancelRetry();
    retryTimer = eventLoop.schedule(this::sendRetry, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void cancelRetry() {
    if (retryTimer != null) {
      retryTimer.cancel(false);
    }
  }

  private void settle() {
    settled = true;
    cancelRetry();
    long sentNanos =
        effectiveAttemptNanos.isEmpty() ? LoadRecord.NEVER : effectiveAttemptNanos.getLong(0);
    listener.onSettled(
        this, new LoadOutcome(sentNanos, visibleNanos, Set.copyOf(transactionIds), microsByPhase));
  }
}
