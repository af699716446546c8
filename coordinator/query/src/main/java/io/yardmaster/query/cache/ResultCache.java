package io.yardmaster.query.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The results of fragments over single partitions, finished or still being computed. Thread-safe.
 *
 * <p>A version of a partition never changes and fragments are deterministic (Q6), so an entry is
 * valid for exactly the queries that read its version, and nothing is ever invalidated. Only the
 * newest version is kept: frequency-based eviction would prefer yesterday's popular versions.
 *
 * <p>A result is one byte array, which costs the garbage collector one object.
 */
public final class ResultCache {
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int MAX_HISTORY_SIZE = 20_000;
  private static final Duration HISTORY_RETENTION = Duration.ofMinutes(30);

  /** {@code fingerprint} is collision-resistant, since users choose the fragments. */
  record Key(HashCode fingerprint, long partitionId) {}

  /** {@code rows} completes without a value if the query that was computing them gave up. */
  private record Entry(long version, CompletableFuture<Optional<ByteString>> rows, int byteCount) {}

  private record Misses(long version, int count) {}

  private final Cache<Key, Entry> entries;
  private final Set<HashCode> seenFingerprints;

  /** For each key, the fewest partitions of a stage that failed to compute its entry. */
  private final Map<Key, Integer> uncacheablePartitionCounts;

  private final Map<Key, Misses> missesByKey;
  private final Counter hitCounter;
  private final Counter missCounter;
  private final Counter sharedCounter;

  /**
   * The exclusive right to compute one entry. Other queries wait until it is fulfilled or
   * abandoned.
   */
  final class Claim {
    private final Key key;
    private final Entry pending;

    private Claim(Key key, Entry pending) {
      this.key = key;
      this.pending = pending;
    }

    void fulfill(ByteString rows) {
      pending.rows().complete(Optional.of(rows));
      entries
          .asMap()
          .replace(key, pending, new Entry(pending.version(), pending.rows(), rows.size()));
    }

    /** Has no effect after {@link #fulfill}. */
    void abandon() {
      if (!pending.rows().isDone()) {
        entries.asMap().remove(key, pending);
        pending.rows().complete(Optional.empty());
      }
    }
  }

  public ResultCache(long capacityBytes, MeterRegistry meterRegistry, EventLoop clock) {
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .<Key, Entry>weigher((_, entry) -> ENTRY_OVERHEAD_BYTES + entry.byteCount())
            .build();
    seenFingerprints = Collections.newSetFromMap(createHistory(clock));
    uncacheablePartitionCounts = createHistory(clock);
    missesByKey = createHistory(clock);
    hitCounter = meterRegistry.counter("yardmaster.query.result_cache.requests", "result", "hit");
    missCounter = meterRegistry.counter("yardmaster.query.result_cache.requests", "result", "miss");
    sharedCounter = meterRegistry.counter("yardmaster.query.result_cache.shared");
    Gauge.builder(
            "yardmaster.query.result_cache.bytes",
            () -> entries.policy().eviction().orElseThrow().weightedSize().orElseThrow())
        .register(meterRegistry);
  }

  /** Returns the rows of exactly {@code version}, which another query may still be computing. */
  @Nullable CompletableFuture<Optional<ByteString>> findRows(Key key, long version) {
    Entry entry = entries.getIfPresent(key);
    if (entry == null || entry.version() != version) {
      return null;
    }
    if (!entry.rows().isDone()) {
      sharedCounter.increment();
    }
    return entry.rows();
  }

  /**
   * Returns null if the key is uncacheable for a stage of {@code partitionCount} partitions, or has
   * an entry of this version or a later one.
   */
  @Nullable Claim tryClaim(Key key, long version, int partitionCount) {
    if (partitionCount >= uncacheablePartitionCounts.getOrDefault(key, Integer.MAX_VALUE)) {
      return null;
    }
    Entry pending = new Entry(version, new CompletableFuture<>(), 0);
    Entry current =
        entries.asMap().merge(key, pending, (old, _) -> old.version() < version ? pending : old);
    return pending.equals(current) ? new Claim(key, pending) : null;
  }

  /** Counts partitions that a query took from the cache, and those that it scanned. */
  void recordRequests(int hitCount, int missCount) {
    hitCounter.increment(hitCount);
    missCounter.increment(missCount);
  }

  /** Remembers a stage, and returns whether it was already known. */
  boolean recordOccurrence(HashCode fingerprint) {
    return seenFingerprints.contains(fingerprint) || !seenFingerprints.add(fingerprint);
  }

  /** Returns how many queries have missed this version of the key, including this one. */
  int countMiss(Key key, long version) {
    return missesByKey
        .merge(
            key,
            new Misses(version, 1),
            (old, first) -> old.version() == version ? new Misses(version, old.count() + 1) : first)
        .count();
  }

  /**
   * For a while, refuses claims of the key by stages of at least {@code partitionCount} partitions.
   * An existing entry stays.
   */
  void markUncacheable(Key key, int partitionCount) {
    uncacheablePartitionCounts.merge(key, partitionCount, Math::min);
  }

  private static <K, V> Map<K, V> createHistory(EventLoop clock) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .ticker(clock::nanoTime)
        .maximumSize(MAX_HISTORY_SIZE)
        .expireAfterWrite(HISTORY_RETENTION)
        .<K, V>build()
        .asMap();
  }
}
