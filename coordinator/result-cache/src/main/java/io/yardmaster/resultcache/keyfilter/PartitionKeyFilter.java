package io.yardmaster.resultcache.keyfilter;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.delta.DeltaSource;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A superset of one partition's keys at each version from that of its scan to that of its newest
 * delta. Keys are never removed. Thread-safe, and never blocks.
 */
final class PartitionKeyFilter {
  /** A query adds up to this many keys itself, which takes about as long as a seek. */
  private static final long MAX_INLINE_ROW_COUNT = 4_000;

  private final long partitionId;
  private final List<Column> columns;
  private final long firstVersion;
  private final long costPerDeltaRow;
  private final DeltaSource deltas;
  private final DeltaSource.Subscription subscription;
  private final Executor executor;
  private final KeyFilterMemory.Account memory;
  private final KeyHashSet keys;
  private final long maxCredit;

  /** The cost that the filter has saved, less that of its deltas. */
  private final AtomicLong credit;

  /** Only the thread that has set it adds keys. The scan holds it first. */
  private final AtomicBoolean isAdding = new AtomicBoolean(true);

  /** Written after the keys of its version. Below {@link #firstVersion} during the scan. */
  private volatile long lastVersion = -1;

  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** {@code rowCount} is that of the partition at {@code version}. */
  record Source(
      long partitionId, List<Column> columns, long version, long rowCount, long costPerDeltaRow) {}

  PartitionKeyFilter(
      Source source, DeltaSource deltas, Executor executor, KeyFilterMemory.Account memory) {
    this.partitionId = source.partitionId();
    this.columns = source.columns();
    this.firstVersion = source.version();
    this.costPerDeltaRow = source.costPerDeltaRow();
    this.deltas = deltas;
    this.executor = executor;
    this.memory = memory;
    this.keys = new KeyHashSet(source.rowCount(), memory::tryGrowTo);
    this.maxCredit = source.rowCount() + KeyFilters.MIN_BUILD_COST;
    this.credit = new AtomicLong(maxCredit);
    this.subscription = deltas.subscribe(partitionId, columns);
  }

  /** Returns false if the memory is refused. */
  boolean tryBeginScan() {
    return keys.tryGrow();
  }

  /** Returns false if the scan should end, because the filter is closed or the memory refused. */
  boolean tryAddScannedKeys(Batch batch) {
    return !isClosed() && keys.tryAddKeys(batch);
  }

  void finishScan() {
    lastVersion = firstVersion;
    isAdding.set(false);
  }

  /** Returns whether the filter has all keys of {@code version}. It never waits for deltas. */
  boolean tryAdvanceTo(long version) {
    if (version > lastVersion && !isClosed() && isAdding.compareAndSet(false, true)) {
      advance(version);
    }
    return version >= firstVersion && version <= lastVersion;
  }

  boolean mightContain(int hash) {
    return keys.mightContain(hash);
  }

  boolean mightContainAll(Batch batch) {
    return Arrays.stream(KeyHashSet.hashKeys(batch)).allMatch(keys::mightContain);
  }

  /** Returns whether the filter is in use, and has applied a delta. */
  boolean hasAdvanced() {
    return lastVersion > firstVersion && !isClosed();
  }

  List<Column> getColumns() {
    return columns;
  }

  void recordSaving(long cost) {
    if (credit.get() < maxCredit) {
      credit.addAndGet(cost);
    }
  }

  boolean isClosed() {
    return isClosed.get();
  }

  /** Idempotent. The versions that the filter covers stay correct for its current readers. */
  void close() {
    if (isClosed.compareAndSet(false, true)) {
      subscription.close();
      memory.release();
    }
  }

  private void advance(long version) {
    CompletableFuture<Optional<List<Delta>>> read =
        deltas.readDeltas(partitionId, Math.min(lastVersion, version), version, columns);
    if (read.isDone() && countRows(read.join().orElse(List.of())) <= MAX_INLINE_ROW_COUNT) {
      addDeltas(read.join());
    } else {
      var _ = read.thenAcceptAsync(this::addDeltas, executor);
    }
  }

  /** An empty {@code range} is a gap. */
  private void addDeltas(Optional<List<Delta>> range) {
    if (range.isEmpty() || credit.addAndGet(-countRows(range.get()) * costPerDeltaRow) < 0) {
      close();
      return;
    }
    for (Delta delta : range.get()) {
      if (!keys.tryAddKeys(delta.added())) {
        close();
        return;
      }
      lastVersion = delta.version();
    }
    isAdding.set(false);
  }

  private static long countRows(List<Delta> range) {
    return range.stream().mapToLong(delta -> delta.added().getRowCount()).sum();
  }
}
