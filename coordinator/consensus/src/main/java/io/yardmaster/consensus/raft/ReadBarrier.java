package io.yardmaster.consensus.raft;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.LeadershipListener;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares ReadIndex rounds between callers (S8). A caller never joins a round that has started,
 * because that round's index may predate a write that the caller has seen acknowledged. So all
 * callers that arrive during one round form a batch, and the next round serves it. That round
 * starts early if the previous one is slow. Thread-safe.
 */
public final class ReadBarrier implements LeadershipListener {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);

  /** Without overlapping rounds, a caller waits for one and a half. See journal/read-barrier.md. */
  private static final Duration MIN_OVERLAP_AGE = Duration.ofMillis(5);

  /** Bounds the requests to a leader that does not answer. */
  private static final int MAX_OVERLAPPING_ROUND_COUNT = 16;

  /** A round this old is repeated beside itself, in case its messages were lost. */
  private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(1);

  private final Supplier<CompletableFuture<Void>> readIndex;
  private final EventLoop eventLoop;
  private final Duration timeout;

  /** Oldest first. */
  private final Deque<Batch> batches = new ArrayDeque<>();

  /**
   * The batch that no round serves yet. Callers join it without the lock: the loop would otherwise
   * queue behind virtual threads, each of which first needs a carrier.
   */
  private final AtomicReference<@Nullable Batch> openBatch = new AtomicReference<>();

  private @Nullable Round currentRound;
  private boolean checkScheduled;
  private boolean closed;
  private String lastFailure = "";

  private record Batch(long startNanos, CompletableFuture<Void> result) {}

  private record Round(long startNanos, List<Batch> batches) {}

  /**
   * @param readIndex starts a ReadIndex without blocking, which completes once it is applied here
   * @param eventLoop runs the timers and completes the results, so that callers' dependent actions
   *     never delay Raft
   */
  public ReadBarrier(
      Supplier<CompletableFuture<Void>> readIndex, EventLoop eventLoop, Duration timeout) {
    this.readIndex = readIndex;
    this.eventLoop = eventLoop;
    this.timeout = timeout;
  }

  /** See {@link MetadataJournal#awaitReadBarrier}. */
  public CompletableFuture<Void> awaitBarrier() {
    Batch batch = openBatch.get();
    if (batch == null) {
      Batch newBatch = new Batch(eventLoop.nanoTime(), new CompletableFuture<>());
      batch = openBatch.compareAndExchange(null, newBatch);
      if (batch == null) {
        batch = newBatch;
        enqueueBatch(newBatch);
      }
    }
    return batch.result().copy();
  }

  @Override
  public synchronized void onLeaderChange(Optional<Leader> leader) {
    if (leader.isPresent()) {
      startRound();
    }
  }

  /** Fails the waiting callers and all later ones. */
  void close() {
    List<Batch> failedBatches;
    synchronized (this) {
      closed = true;
      failedBatches = List.copyOf(batches);
      batches.clear();
    }
    failedBatches.forEach(batch -> batch.result().completeExceptionally(createClosedFailure()));
  }

  private synchronized void enqueueBatch(Batch batch) {
    if (closed) {
      batch.result().completeExceptionally(createClosedFailure());
      return;
    }
    batches.add(batch);
    if (batches.size() == 1) {
      startRound();
      scheduleCheck();
    }
  }

  private void startRound() {
    if (batches.isEmpty()) {
      return;
    }
    Round round = new Round(eventLoop.nanoTime(), List.copyOf(batches));
    currentRound = round;
    openBatch.compareAndSet(batches.getLast(), null);
    readIndex.get().whenCompleteAsync((_, failure) -> finishRound(round, failure), eventLoop);
  }

  private void finishRound(Round round, @Nullable Throwable failure) {
    synchronized (this) {
      if (round.equals(currentRound)) {
        currentRound = null;
      }
      if (failure != null) {
        lastFailure = ": " + YardmasterException.from(failure).getMessage();
        return;
      }
      lastFailure = "";
      batches.removeAll(round.batches());
      if (currentRound == null) {
        startRound();
      }
    }
    round.batches().forEach(batch -> batch.result().complete(null));
  }

  private void scheduleCheck() {
    if (!checkScheduled && !batches.isEmpty()) {
      checkScheduled = true;
      eventLoop.schedule(CHECK_INTERVAL, this::checkTimeouts);
    }
  }

  /**
   * Fails the batches that have timed out, and starts a round if the last has failed or is slow.
   */
  private synchronized void checkTimeouts() {
    checkScheduled = false;
    long nowNanos = eventLoop.nanoTime();
    while (!batches.isEmpty() && nowNanos - batches.getFirst().startNanos() >= timeout.toNanos()) {
      Batch batch = batches.removeFirst();
      openBatch.compareAndSet(batch, null);
      YardmasterException failure =
          new YardmasterException(
              ErrorCode.UNAVAILABLE,
              "This coordinator could not confirm that its metadata is current within read_barrier_timeout=%dms%s"
                  .formatted(timeout.toMillis(), lastFailure));
      eventLoop.execute(() -> batch.result().completeExceptionally(failure));
    }
    if (currentRound == null
        || nowNanos - currentRound.startNanos() >= getMinRoundAge().toNanos()) {
      startRound();
    }
    scheduleCheck();
  }

  /** Returns the age of the current round from which another starts beside it. */
  private Duration getMinRoundAge() {
    boolean hasUnservedBatch = openBatch.get() != null;
    return hasUnservedBatch && batches.size() <= MAX_OVERLAPPING_ROUND_COUNT
        ? MIN_OVERLAP_AGE
        : ROUND_TIMEOUT;
  }

  private static YardmasterException createClosedFailure() {
    return new YardmasterException(ErrorCode.UNAVAILABLE, "The journal is closed");
  }
}
