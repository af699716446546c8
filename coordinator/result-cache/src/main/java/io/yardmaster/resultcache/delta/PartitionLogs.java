package io.yardmaster.resultcache.delta;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Collections2;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.admission.Reservation;
import io.yardmaster.metadata.replay.VersionChange;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The logs of all partitions, within the memory budget. Confined to the event loop, except where
 * noted.
 */
final class PartitionLogs {
  /**
   * Covers the time from pinning an image until the subscription has reached every writer, even one
   * that has just started. Without it, the loads in flight would be a gap after each first scan.
   */
  private static final Duration UNSUBSCRIBED_RETENTION =
      Subscriptions.RENEWAL_INTERVAL.multipliedBy(3);

  private static final Duration ABANDONED_WRITE_TIMEOUT = Duration.ofMinutes(1);

  /** Older versions are the first to be evicted. */
  private static final Duration RECENT_AGE = Duration.ofSeconds(20);

  /**
   * Entries in use advance every 6 s. A burst of large loads evicts its own deltas, rather than
   * others that are this recent.
   */
  private static final Duration PROTECTED_AGE = Duration.ofSeconds(8);

  /** Of the bytes that nothing else holds. The rest lets new pushes and reads start. */
  private static final int MAX_BUDGET_PERCENT = 75;

  /** Beyond this part of the limit the logs borrow from requests, and keep only recent versions. */
  private static final int MAX_OLD_BUDGET_PERCENT = 30;

  private final DeltaContext context;
  private final Subscriptions subscriptions;
  private final Reservation reservation;
  private final Map<Long, PartitionLog> logsByPartitionId = new ConcurrentHashMap<>();
  private final Map<Long, Long> readNanosByPartitionId = new ConcurrentHashMap<>();
  private long retainedBytes;
  private long reservedBytes;

  PartitionLogs(DeltaContext context, Subscriptions subscriptions) {
    this.context = context;
    this.subscriptions = subscriptions;
    reservation = new Reservation(context.memory());
  }

  /** Returns the memory that the logs leave to pushes and reads. */
  long getWorkingBytes() {
    return context.memory().getLimit() * (100 - MAX_BUDGET_PERCENT) / 100;
  }

  /** Returns false if the chunk's write is too large to be kept. */
  @CanIgnoreReturnValue
  boolean addChunk(ReceivedWrite chunk) {
    boolean isKept = getOrCreateLog(chunk.chunks().getFirst().partitionId()).addChunk(chunk);
    updateReservation();
    return isKept;
  }

  void addChange(VersionChange change) {
    getOrCreateLog(change.partitionId()).addChange(change);
    updateReservation();
  }

  void addDeltas(long partitionId, List<StoredDelta> deltas) {
    deltas.forEach(getOrCreateLog(partitionId)::addDelta);
    readNanosByPartitionId.merge(
        partitionId, deltas.stream().mapToLong(StoredDelta::readNanos).sum(), Long::sum);
    updateReservation();
  }

  /** Returns the nodes' time for the deltas that were added since the last call. Thread-safe. */
  long takeReadNanos(long partitionId) {
    return requireNonNullElse(readNanosByPartitionId.remove(partitionId), 0L);
  }

  /** See {@link PartitionLog#getLastReadNanosPerRow}. */
  long getLastReadNanosPerRow(long partitionId) {
    return getOrCreateLog(partitionId).getLastReadNanosPerRow();
  }

  void discardWrite(VisibleWrite write) {
    getOrCreateLog(write.change().partitionId()).discardWrite(write.change().version());
    updateReservation();
  }

  /** Starts to collect the deltas of {@code range}. The caller must finish the read. */
  PendingRead beginRead(DeltaRange range, Consumer<List<StoredDelta>> consumer) {
    PendingRead read = new PendingRead(range, context.loop(), consumer);
    getOrCreateLog(range.partitionId()).addRead(read);
    return read;
  }

  /** See {@link PartitionLog#awaitsChunks}. */
  boolean awaitsChunks(DeltaRange range, Duration maxAge) {
    return getOrCreateLog(range.partitionId()).awaitsChunks(range, maxAge);
  }

  /** See {@link PartitionLog#findGapCause}. */
  GapCause findGapCause(DeltaRange range) {
    return getOrCreateLog(range.partitionId()).findGapCause(range);
  }

  /** Evicts versions until the budget has {@code byteCount} free, but at most half of the logs. */
  void releaseMemory(long byteCount) {
    long missingBytes = byteCount - context.memory().getFreeAmount();
    if (missingBytes > 0) {
      shrinkTo(Math.max(retainedBytes - missingBytes, retainedBytes / 2));
    }
  }

  List<VisibleWrite> findWritesWithoutDelta(DeltaRange range) {
    return getOrCreateLog(range.partitionId()).findWritesWithoutDelta(range);
  }

  /** Returns the deltas of {@code range} that are stored, in order. Thread-safe. */
  List<StoredDelta> findDeltas(DeltaRange range) {
    PartitionLog log = logsByPartitionId.get(range.partitionId());
    return log == null ? List.of() : log.findDeltas(range);
  }

  /**
   * Returns the smallest part of {@code range} that has all its missing deltas, if there are any.
   */
  Optional<DeltaRange> findMissingRange(DeltaRange range) {
    List<StoredDelta> deltas = findDeltas(range);
    if (deltas.size() == range.countVersions()) {
      return Optional.empty();
    }

    long fromVersion = range.fromVersion();
    long toVersion = range.toVersion();
    for (int index = 0; index < deltas.size(); index++) {
      if (deltas.get(index).version() == fromVersion + 1) {
        fromVersion++;
      }
      if (deltas.reversed().get(index).version() == toVersion) {
        toVersion--;
      }
    }
    return Optional.of(
        new DeltaRange(range.partitionId(), fromVersion, toVersion, range.columns()));
  }

  /** Thread-safe. */
  OptionalLong findTxnId(long partitionId, long version) {
    PartitionLog log = logsByPartitionId.get(partitionId);
    return log == null ? OptionalLong.empty() : log.findTxnId(version);
  }

  void removeExpiredEntries() {
    logsByPartitionId.values().forEach(log -> log.removeAbandonedWrites(ABANDONED_WRITE_TIMEOUT));
    removeUnsubscribedRows(UNSUBSCRIBED_RETENTION);
    // The reads that only peers needed are no charge for a later entry of this coordinator.
    readNanosByPartitionId
        .keySet()
        .removeIf(partitionId -> !subscriptions.hasLocalSubscriber(partitionId));
    logsByPartitionId.values().removeIf(PartitionLog::isUnused);
    long maxIdleBytes = context.memory().getLimit() * MAX_OLD_BUDGET_PERCENT / 100;
    while (retainedBytes > maxIdleBytes && tryEvictVersionsOlderThan(RECENT_AGE)) {
      // Each call evicts an eighth of the ages.
    }
    updateReservation();
  }

  private void removeUnsubscribedRows(Duration minAge) {
    logsByPartitionId.forEach(
        (partitionId, log) -> {
          if (!subscriptions.hasSubscriber(partitionId)) {
            log.removeVersionsOlderThan(minAge);
          } else if (log.hasWideVersions()) {
            log.narrowVersions(subscriptions.findNeededColumns(partitionId), minAge);
          }
        });
  }

  private PartitionLog getOrCreateLog(long partitionId) {
    context.loop().checkThread();
    return logsByPartitionId.computeIfAbsent(
        partitionId, _ -> new PartitionLog(context, byteCount -> retainedBytes += byteCount));
  }

  private void updateReservation() {
    shrinkTo((reservedBytes + context.memory().getFreeAmount()) * MAX_BUDGET_PERCENT / 100);
  }

  private void shrinkTo(long maxBytes) {
    while (retainedBytes > maxBytes || !reservation.tryGrowTo(retainedBytes, 0)) {
      evictOldestVersions();
    }
    reservation.shrinkTo(retainedBytes);
    reservedBytes = retainedBytes;
  }

  /**
   * Entries in use advance every few seconds, so only recent deltas are needed. Equal shares would
   * leave the busiest partition less than a second of them, once thousands of quiet ones have logs.
   */
  private void evictOldestVersions() {
    if (tryEvictVersionsOlderThan(RECENT_AGE)) {
      return;
    }
    Collection<PartitionLog> logs = logsByPartitionId.values();
    // What only a future subscriber might need goes before what the present ones do need.
    long targetBytes = retainedBytes / 8 * 7;
    for (Duration minAge : List.of(Subscriptions.RENEWAL_INTERVAL, Duration.ZERO)) {
      logs.forEach(log -> log.discardResolvedWrites(minAge));
      removeUnsubscribedRows(minAge);
      if (retainedBytes <= targetBytes) {
        return;
      }
    }
    logsByPartitionId.forEach(
        (partitionId, log) -> {
          if (log.hasPendingWrites() && subscriptions.hasSubscriber(partitionId)) {
            log.narrowPendingWrites(subscriptions.findNeededColumns(partitionId));
          }
        });
    while (retainedBytes > targetBytes && tryEvictVersionsOlderThan(PROTECTED_AGE)) {
      // Each call evicts an eighth of the ages.
    }
    if (retainedBytes <= targetBytes) {
      return;
    }
    PartitionLog largest =
        Collections.max(logs, Comparator.comparingLong(PartitionLog::getRetainedBytes));
    largest.shrinkTo(largest.getRetainedBytes() / 8 * 7);
  }

  /** Evicts the oldest eighth of the ages, or returns false if no version exceeds {@code age}. */
  private boolean tryEvictVersionsOlderThan(Duration age) {
    Collection<PartitionLog> logs = logsByPartitionId.values();
    Duration maxAge = Collections.max(Collections2.transform(logs, PartitionLog::getOldestAge));
    if (maxAge.compareTo(age) <= 0) {
      return false;
    }
    logs.forEach(log -> log.removeVersionsOlderThan(maxAge.dividedBy(8).multipliedBy(7)));
    return true;
  }
}
