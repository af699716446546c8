package io.yardmaster.ingest.precommit;

import com.google.common.primitives.Longs;
import io.micrometer.core.instrument.Counter;
import io.yardmaster.common.Backoff;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.PartitionGuard;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.metadata.proto.LoggedRows;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Appends the parts of many loads to {@link SharedLog}s of one replication factor, in shared
 * transactions. After any failure it writes them to another log. Thread-safe.
 */
final class SharedLogWriter {

  /** For parts of bodies that are still arriving. */
  private static final long LINGER_NANOS = Duration.ofMillis(200).toNanos();

  /** While writes take longer, the next one goes to a further log. */
  private static final long OVERLAP_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private static final int MAX_LOG_COUNT = 4;
  private static final long MAX_WRITE_BYTES = 4 << 20;

  private static final Backoff BACKOFF =
      new Backoff(Duration.ofMillis(10), 2, Duration.ofSeconds(1));

  private final TransactionContext context;
  private final Counter writtenBytes;
  private final List<SharedLog> logs = new ArrayList<>();
  private final Deque<LogPart> queue = new ArrayDeque<>();
  private long queuedBytes;
  private long lingerEndNanos;
  private long overlapNanos;
  private long backoffEndNanos;
  private int retryCount;
  private boolean isUrgent;
  private String lastFailure = "no write has ended";
  private EventLoop.@Nullable Cancellable wakeup;

  SharedLogWriter(TransactionContext context) {
    this.context = context;
    writtenBytes = context.cluster().meterRegistry().counter("yardmaster.load.redo.log.bytes");
    backoffEndNanos = context.loop().nanoTime();
  }

  /** Completes the result of {@code part} by the deadline, never with {@code OUTCOME_UNKNOWN}. */
  void appendPart(LogPart part, long deadlineNanos) {
    context.loop().execute(() -> enqueuePart(part, deadlineNanos));
  }

  /** Writes the parts that have been appended without waiting for further ones. */
  void flushParts() {
    context
        .loop()
        .execute(
            () -> {
              isUrgent = !queue.isEmpty();
              startDueWrites();
            });
  }

  private void enqueuePart(LogPart part, long deadlineNanos) {
    CompletableFuture<LoggedRows.Extent> result = part.result();
    EventLoop.Cancellable timer =
        context
            .loop()
            .schedule(
                context.getRemainingTime(deadlineNanos),
                () ->
                    result.completeExceptionally(
                        new YardmasterException(
                            ErrorCode.REPLICA_UNAVAILABLE,
                            "Cannot write the rows to a redo log: " + lastFailure)));
    result.whenComplete((_, _) -> timer.cancel());
    if (queue.isEmpty()) {
      lingerEndNanos = context.loop().nanoTime() + LINGER_NANOS;
    }
    queue.add(part);
    queuedBytes += part.bytes().size();
    startDueWrites();
  }

  private void startDueWrites() {
    context.loop().checkThread();
    if (wakeup != null) {
      wakeup.cancel();
    }
    while (!queue.isEmpty()) {
      logs.forEach(log -> log.retireIfFull(isUrgent));
      logs.removeIf(SharedLog::isRetired);
      Optional<SharedLog> idleLog = logs.stream().filter(log -> !log.isWriting()).findFirst();
      if (idleLog.isEmpty() && logs.size() == MAX_LOG_COUNT) {
        return;
      }
      long nowNanos = context.loop().nanoTime();
      boolean isFull = queuedBytes >= MAX_WRITE_BYTES;
      long delayNanos =
          Longs.max(
              backoffEndNanos - nowNanos,
              isFull || isUrgent ? 0 : lingerEndNanos - nowNanos,
              isFull || idleLog.isPresent() || logs.isEmpty() ? 0 : overlapNanos - nowNanos);
      if (delayNanos > 0) {
        wakeup = context.loop().schedule(Duration.ofNanos(delayNanos), this::startDueWrites);
        return;
      }
      List<LogPart> parts = takeParts();
      idleLog.or(() -> createLog(parts)).ifPresent(log -> startWrite(log, parts));
    }
  }

  private List<LogPart> takeParts() {
    List<LogPart> parts = new ArrayList<>();
    long previousBytes = queuedBytes;
    while (!queue.isEmpty() && previousBytes - queuedBytes < MAX_WRITE_BYTES) {
      LogPart part = queue.remove();
      queuedBytes -= part.bytes().size();
      if (part.isAwaited()) {
        parts.add(part);
      }
    }
    isUrgent &= !queue.isEmpty();
    return parts;
  }

  /** Removes and fails the leading {@code parts} whose own partitions cannot be written. */
  private Optional<SharedLog> createLog(List<LogPart> parts) {
    while (!parts.isEmpty()) {
      // A switch may have replaced the partition while the part was queued.
      long partitionId =
          context.getImage().catalog().rewrites().resolveId(parts.getFirst().partitionId());
      try {
        context.guard().checkPartitions(List.of(partitionId));
        logs.add(
            new SharedLog(
                context, PartitionGuard.getLivePartition(context.getImage(), partitionId)));
        return Optional.of(logs.getLast());
      } catch (YardmasterException e) {
        parts.removeFirst().result().completeExceptionally(e);
      }
    }
    return Optional.empty();
  }

  private void startWrite(SharedLog log, List<LogPart> parts) {
    if (parts.isEmpty()) {
      return;
    }
    overlapNanos = context.loop().nanoTime() + OVERLAP_INTERVAL_NANOS;
    log.writeParts(parts)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                retryCount = 0;
                parts.forEach(part -> writtenBytes.increment(part.bytes().size()));
              } else {
                requeueParts(parts, YardmasterException.from(failure));
              }
              startDueWrites();
            },
            context.loop());
  }

  private void requeueParts(List<LogPart> parts, YardmasterException failure) {
    lastFailure = String.valueOf(failure.getMessage());
    backoffEndNanos = context.loop().nanoTime() + BACKOFF.getDelay(retryCount++).toNanos();
    isUrgent = true;
    for (LogPart part : parts.reversed()) {
      queue.addFirst(part);
      queuedBytes += part.bytes().size();
    }
    // Another load's partition places the next log.
    queue.addLast(queue.removeFirst());
  }
}
