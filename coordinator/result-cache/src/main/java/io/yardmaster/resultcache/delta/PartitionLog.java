package io.yardmaster.resultcache.delta;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.WrittenChunk;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.replay.VersionChange;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The recent versions of one partition, and the writes that may become its next ones. Confined to
 * the event loop, except where noted.
 */
final class PartitionLog {
  /** The map entries and records of one version or write. */
  private static final long ENTRY_BYTES = 512;

  /**
   * What is known of one visible version.
   *
   * @param change null if this process did not replay it, or needs it no longer
   */
  private record Version(
      long txnId,
      long arrivalNanos,
      @Nullable VersionChange change,
      ReceivedWrite write,
      @Nullable StoredDelta delta) {
    long getRetainedBytes() {
      return ENTRY_BYTES
          + (change == null ? 0 : (long) Long.BYTES * change.after().layout().getBucketCount())
          + write.retainedBytes()
          + (delta == null ? 0 : delta.getRetainedBytes());
    }

    boolean hasDelta(List<Column> columns) {
      return delta != null && delta.hasColumns(columns);
    }
  }

  /** A write without a visible version. It is {@code oversized} once its chunks were discarded. */
  private record PendingWrite(ReceivedWrite write, long lastChunkNanos, boolean oversized) {
    long getRetainedBytes() {
      return ENTRY_BYTES + write.retainedBytes();
    }
  }

  private final DeltaContext context;
  private final LongConsumer sizeListener;
  private final ConcurrentNavigableMap<Long, Version> versions = new ConcurrentSkipListMap<>();
  private final Map<Long, Long> versionsByTxnId = new HashMap<>();
  private final SequencedMap<Long, PendingWrite> pendingWritesByTxnId = new LinkedHashMap<>();
  private final List<PendingRead> pendingReads = new ArrayList<>();
  private long retainedBytes;
  private long lastReadNanosPerRow = Long.MAX_VALUE;

  /** The versions up to this one have had their unneeded columns discarded. */
  private long narrowedVersion;

  /** {@code sizeListener} gets each change of {@link #getRetainedBytes}. */
  PartitionLog(DeltaContext context, LongConsumer sizeListener) {
    this.context = context;
    this.sizeListener = sizeListener;
  }

  /** Returns false if the chunk's write is too large to be kept. */
  boolean addChunk(ReceivedWrite received) {
    WrittenChunk chunk = received.chunks().getFirst();
    Long versionNumber = versionsByTxnId.get(chunk.txnId());
    if (versionNumber != null) {
      Version version = requireNonNull(versions.get(versionNumber));
      if (version.change() != null && version.delta() == null) {
        putWrite(version.change(), version.write().withChunk(received));
      }
      return true;
    }

    PendingWrite previous = removePendingWrite(chunk.txnId());
    ReceivedWrite write = previous.write().withChunk(received);
    boolean oversized = previous.oversized() || write.retainedBytes() > context.getMaxDeltaBytes();
    PendingWrite pending =
        new PendingWrite(
            oversized ? ReceivedWrite.EMPTY : write, context.loop().nanoTime(), oversized);
    pendingWritesByTxnId.put(chunk.txnId(), pending);
    addRetainedBytes(pending.getRetainedBytes());
    return !oversized;
  }

  void addChange(VersionChange change) {
    putWrite(change, removePendingWrite(change.txnId()).write());
  }

  void addDelta(StoredDelta delta) {
    Version known = versions.get(delta.version());
    if (known != null) {
      checkState(
          known.txnId() == delta.txnId(),
          "The delta of version=%s has txnId=%s, expected %s",
          delta.version(),
          delta.txnId(),
          known.txnId());
    }

    pendingReads.removeIf(PendingRead::isFinished);
    pendingReads.forEach(read -> read.offerDelta(delta));
    if (delta.readNanos() > 0) {
      lastReadNanosPerRow = delta.readNanos() / Math.max(1, delta.added().batch().getRowCount());
    }
    // Images are read again for a reader that needs other columns, which takes the write.
    putVersion(
        delta.version(),
        known == null || delta.hasAllColumns()
            ? new Version(
                delta.txnId(), context.loop().nanoTime(), null, ReceivedWrite.EMPTY, delta)
            : new Version(
                delta.txnId(), known.arrivalNanos(), known.change(), known.write(), delta));
  }

  /** Offers {@code read} the stored deltas, and the later ones until it is finished. */
  void addRead(PendingRead read) {
    findDeltas(read.getRemainingRange()).forEach(read::offerDelta);
    pendingReads.add(read);
  }

  /** Returns whether it has neither a version, a write nor a pending read. */
  boolean isUnused() {
    pendingReads.removeIf(PendingRead::isFinished);
    return retainedBytes == 0 && pendingReads.isEmpty();
  }

  /** Keeps later readers from repeating a read of the nodes that has failed. */
  void discardWrite(long versionNumber) {
    Version version = versions.get(versionNumber);
    if (version != null) {
      putVersion(
          versionNumber,
          new Version(
              version.txnId(), version.arrivalNanos(), null, ReceivedWrite.EMPTY, version.delta()));
    }
  }

  /** Returns the deltas of {@code range} that are stored, in order. Thread-safe. */
  List<StoredDelta> findDeltas(DeltaRange range) {
    List<StoredDelta> deltas = new ArrayList<>();
    for (Version version : getVersions(range)) {
      if (version.hasDelta(range.columns())) {
        deltas.add(requireNonNull(version.delta()));
      }
    }
    return deltas;
  }

  /** Returns the writes from which the other deltas of {@code range} can be computed, in order. */
  List<VisibleWrite> findWritesWithoutDelta(DeltaRange range) {
    List<VisibleWrite> writes = new ArrayList<>();
    for (Version version : getVersions(range)) {
      if (version.change() != null && !version.hasDelta(range.columns())) {
        VisibleWrite write = version.write().toVisibleWrite(version.change());
        if (write != null && write.hasColumns(range.columns())) {
          writes.add(write);
        }
      }
    }
    return writes;
  }

  /** Returns whether a version of {@code range} below {@code maxAge} still lacks a chunk. */
  boolean awaitsChunks(DeltaRange range, Duration maxAge) {
    return getVersions(range).stream()
        .anyMatch(
            version ->
                version.change() != null
                    && version.delta() == null
                    && !isOlderThan(version.arrivalNanos(), maxAge)
                    && !version.write().isComplete(version.change()));
  }

  /** Returns why the first version of {@code range} has no delta. */
  GapCause findGapCause(DeltaRange range) {
    Version version = versions.get(range.fromVersion() + 1);
    if (version == null) {
      return GapCause.EVICTED;
    }
    if (version.change() == null) {
      return version.delta() == null ? GapCause.FAILED_READ : GapCause.MISSING_COLUMNS;
    }
    VisibleWrite write = version.write().toVisibleWrite(version.change());
    if (write == null) {
      return GapCause.MISSING_ROWS;
    }
    return write.hasColumns(range.columns()) ? GapCause.UNREAD : GapCause.MISSING_COLUMNS;
  }

  /** Thread-safe. */
  OptionalLong findTxnId(long versionNumber) {
    Version version = versions.get(versionNumber);
    return version == null ? OptionalLong.empty() : OptionalLong.of(version.txnId());
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns what the last delta with a known cost took for each added row, or the highest long. */
  long getLastReadNanosPerRow() {
    return lastReadNanosPerRow;
  }

  /** Returns the age of the lowest version, or zero if there is none. */
  Duration getOldestAge() {
    Map.Entry<Long, Version> oldest = versions.firstEntry();
    return oldest == null
        ? Duration.ZERO
        : Duration.ofNanos(context.loop().nanoTime() - oldest.getValue().arrivalNanos());
  }

  void removeVersionsOlderThan(Duration maxAge) {
    versions.forEach(
        (versionNumber, version) -> {
          if (isOlderThan(version.arrivalNanos(), maxAge)) {
            removeVersion(versionNumber);
          }
        });
  }

  boolean hasWideVersions() {
    return versions.higherKey(narrowedVersion) != null;
  }

  /** Discards the columns that fail {@code isKept} from the versions that have {@code minAge}. */
  void narrowVersions(IntPredicate isKept, Duration minAge) {
    for (Map.Entry<Long, Version> entry : versions.tailMap(narrowedVersion, false).entrySet()) {
      Version version = entry.getValue();
      if (context.loop().nanoTime() - version.arrivalNanos() < minAge.toNanos()) {
        return;
      }
      narrowedVersion = entry.getKey();
      putVersion(
          narrowedVersion,
          new Version(
              version.txnId(),
              version.arrivalNanos(),
              version.change(),
              version.write().retainColumns(isKept),
              version.delta() == null ? null : version.delta().retainColumns(isKept)));
    }
  }

  /** Like {@link #narrowVersions}, for the writes that are not yet visible, of any age. */
  void narrowPendingWrites(IntPredicate isKept) {
    pendingWritesByTxnId.replaceAll(
        (_, wide) -> {
          PendingWrite narrow =
              new PendingWrite(
                  wide.write().retainColumns(isKept), wide.lastChunkNanos(), wide.oversized());
          addRetainedBytes(narrow.getRetainedBytes() - wide.getRetainedBytes());
          return narrow;
        });
  }

  boolean hasPendingWrites() {
    return !pendingWritesByTxnId.isEmpty();
  }

  /** Discards the writes of {@code minAge} that only a reader of further columns would need. */
  void discardResolvedWrites(Duration minAge) {
    versions.forEach(
        (versionNumber, version) -> {
          if (version.change() != null
              && version.delta() != null
              && context.loop().nanoTime() - version.arrivalNanos() >= minAge.toNanos()) {
            discardWrite(versionNumber);
          }
        });
  }

  /**
   * Removes the writes that have had no chunk for {@code maxAge}, and that the journal does not
   * hold.
   */
  void removeAbandonedWrites(Duration maxAge) {
    Map<Long, UnfinishedTransaction> unfinished = context.getImage().unfinishedTransactions();
    pendingWritesByTxnId.entrySet().stream()
        .filter(entry -> isOlderThan(entry.getValue().lastChunkNanos(), maxAge))
        .map(Map.Entry::getKey)
        .filter(txnId -> !unfinished.containsKey(txnId))
        .toList()
        .forEach(this::removePendingWrite);
  }

  /** Removes the oldest versions, and then the oldest pending writes. */
  void shrinkTo(long maxBytes) {
    while (retainedBytes > maxBytes) {
      if (versions.isEmpty()) {
        removePendingWrite(pendingWritesByTxnId.sequencedKeySet().getFirst());
      } else {
        removeVersion(versions.firstKey());
      }
    }
  }

  /** The rows that a DUPLICATE table appends are their own delta. */
  private void putWrite(VersionChange change, ReceivedWrite write) {
    Table table = context.findTable(change.partitionId());
    if (table != null
        && table.definition().getKeyModel() == KeyModel.DUPLICATE
        && write.toVisibleWrite(change) instanceof VisibleWrite.Rows append) {
      addDelta(StoredDelta.ofAppend(change, append.rows()));
    } else {
      putVersion(
          change.version(),
          new Version(change.txnId(), context.loop().nanoTime(), change, write, null));
    }
  }

  private Collection<Version> getVersions(DeltaRange range) {
    return versions.subMap(range.fromVersion() + 1, range.toVersion() + 1).values();
  }

  private void putVersion(long versionNumber, Version version) {
    Version previous = versions.put(versionNumber, version);
    versionsByTxnId.put(version.txnId(), versionNumber);
    addRetainedBytes(
        version.getRetainedBytes() - (previous == null ? 0 : previous.getRetainedBytes()));
  }

  private void removeVersion(long versionNumber) {
    Version version = requireNonNull(versions.remove(versionNumber));
    versionsByTxnId.remove(version.txnId());
    addRetainedBytes(-version.getRetainedBytes());
  }

  @CanIgnoreReturnValue
  private PendingWrite removePendingWrite(long txnId) {
    PendingWrite pending = pendingWritesByTxnId.remove(txnId);
    if (pending == null) {
      return new PendingWrite(ReceivedWrite.EMPTY, 0, /* oversized= */ false);
    }
    addRetainedBytes(-pending.getRetainedBytes());
    return pending;
  }

  private boolean isOlderThan(long timeNanos, Duration maxAge) {
    return context.loop().nanoTime() - timeNanos > maxAge.toNanos();
  }

  private void addRetainedBytes(long byteCount) {
    retainedBytes += byteCount;
    sizeListener.accept(byteCount);
  }
}
