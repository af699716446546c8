package io.yardmaster.ingest;

import io.yardmaster.admission.Reservation;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.ingest.LoadMemoryPool.Headroom;
import io.yardmaster.ingest.format.TextRow;
import io.yardmaster.ingest.lookup.KeyLookup;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the reservation of one load at what the load holds. Its methods block until the memory is
 * free, and throw {@code OVERLOADED} if that takes too long. Only the load's thread may call them.
 *
 * <p>A load reserves in advance, so that it waits or is refused before it is parsed, and keeps its
 * peak while rows arrive. Its sender may in turn wait for the loads that wait for this memory, as
 * Flink does at a checkpoint. So a load returns what it can whenever its sender stalls, and at
 * intervals while other loads wait.
 */
public final class LoadMemory {
  /** A load that fits one such chunk is streamed only if its sender stalls and memory is short. */
  static final long MIN_CHUNK_BYTES = 512 * 1024;

  static final long DEFAULT_CHUNK_BYTES = 1 << 20;

  static final long FIXED_BYTES = 4 * 1024;

  /** The largest reservation of {@link Headroom#SMALL_LOAD}. */
  static final long SMALL_LOAD_BYTES = 1 << 20;

  /** An estimate for the column mapping, readers and thread of a load that has no rows yet. */
  private static final long WAITING_LOAD_BYTES = 64 * 1024;

  /** Rows that are never flushed. It exceeds max_journaled_load_bytes. */
  private static final long MIN_FLUSH_BYTES = 128 * 1024;

  /** The time for which a load keeps a reservation while other loads wait. */
  private static final long TIME_SLICE_NANOS = Duration.ofSeconds(2).toNanos();

  /** About 1,000 values. With a tenth of that in each item, a node spends twice the CPU time. */
  private static final long CHUNK_BYTES_PER_ENCODED_COLUMN = 8_000;

  /**
   * With more tablets, even a large chunk leaves short runs, and {@link SpilledRows} sorts them.
   */
  private static final int MAX_TABLET_COUNT_FOR_LARGE_CHUNKS = 512;

  /** JSON with its keys is about three times the size of its rows. */
  private static final int MAX_TEXT_BYTES_PER_ROW_BYTE = 4;

  /** Text is in the reader, in the current row and in the batch. */
  private static final int TEXT_COPY_COUNT = 3;

  /** Rows are in the buffer, and encoded in the chunks that replicas have not yet taken. */
  private static final int ROW_COPY_COUNT = 4;

  /** The state, items and replies of a tablet's replicas. */
  private static final long BYTES_PER_TABLET = 1024;

  /** The objects of one column of one tablet's item. */
  private static final long BYTES_PER_ENCODED_COLUMN = 80;

  /** The load that holds the rows. */
  interface RowHolder {
    /** Returns whether the rows may be buffered beyond a chunk, to share a transaction. */
    boolean canJoinGroup();

    boolean mayLookUpKeys();

    /** Returns the memory for the index entries of {@code rowBytes} of its rows. */
    long estimateEntryBytes(long rowBytes);

    /**
     * Writes the buffered rows if they exceed {@code maxKeptBytes}, and waits for all writes.
     * Returns the bytes that are still buffered.
     */
    long flushRows(long maxKeptBytes);
  }

  private final LoadMemoryPool pool;
  private final Reservation reservation;
  private final int columnCount;
  private final boolean twoPhase;
  private @Nullable RowHolder rowHolder;
  private long decoderBytes;
  private long spareBytes;
  private Runnable spareMemoryReleaser = () -> {};
  private long indexBytes;
  private long textBytes;
  private long rowBytes;
  private long tabletCount;
  private long chunkBytes = MIN_CHUNK_BYTES;
  private long expectedInputBytes = -1;
  private long reservedBytes;
  private long sliceStartNanos;
  private boolean hasRows;
  private boolean hasStalled;

  LoadMemory(LoadMemoryPool pool, Reservation reservation, int columnCount, boolean twoPhase) {
    this.pool = pool;
    this.reservation = reservation;
    this.columnCount = columnCount;
    this.twoPhase = twoPhase;
    sliceStartNanos = pool.getNanoTime();
  }

  void setRowHolder(RowHolder rowHolder) {
    this.rowHolder = rowHolder;
  }

  /**
   * Reserves for a whole input of {@code byteCount} that can join a group, or else for a chunk.
   * {@link Long#MAX_VALUE} is a long input of unknown length.
   */
  public void expectInput(long byteCount) {
    if (hasStalled || byteCount <= expectedInputBytes) {
      return;
    }
    expectedInputBytes = byteCount;
    long firstChunkBytes = Math.min(byteCount, MIN_CHUNK_BYTES);
    long minBytes = estimateBytes(firstChunkBytes, firstChunkBytes);
    long preferredBytes =
        (byteCount <= pool.getMaxBufferBytes() && canJoinGroup())
            ? estimateBytes(byteCount, firstChunkBytes)
            : minBytes;
    if (!tryGrowAtOnce(preferredBytes)) {
      awaitGrowth(preferredBytes, minBytes);
    }
  }

  /** Returns all memory that the load can spare, which a slow sender could hold for minutes. */
  public void stopExpectingInput() {
    spareMemoryReleaser.run();
    spareBytes = 0;
    if (rowHolder != null) {
      rowBytes = rowHolder.flushRows(pool.hasSpareMemory() ? DEFAULT_CHUNK_BYTES : MIN_FLUSH_BYTES);
    }
    hasStalled = true;
    sliceStartNanos = pool.getNanoTime();
    chunkBytes = Math.max(MIN_CHUNK_BYTES, rowBytes);
    shrinkTo(estimateHeldBytes());
  }

  public void addDecoder(long byteCount) {
    decoderBytes += byteCount;
    reserveHeldBytes();
  }

  /** Reserves memory that only makes the load faster, if it is plentiful. Never waits. */
  public boolean tryAddSpareBytes(long byteCount) {
    if (!tryGrowTo(reservedBytes + byteCount, Headroom.SPARE)) {
      return false;
    }
    spareBytes += byteCount;
    return true;
  }

  /** {@code releaser} drops what {@link #tryAddSpareBytes} has allowed, on the load's thread. */
  public void setSpareMemoryReleaser(Runnable releaser) {
    spareMemoryReleaser = releaser;
  }

  /**
   * Counts input until the next {@link #setBufferBytes}. Readers drop all but a row and a batch of
   * it. Like {@link #stopExpectingInput}, it may write the buffered rows.
   */
  public void addText(long byteCount) {
    if (pool.getQueue().hasWaiters() && pool.getNanoTime() - sliceStartNanos > TIME_SLICE_NANOS) {
      stopExpectingInput();
    }
    textBytes = Math.min(textBytes + byteCount, TextRow.MAX_BYTES);
    reserveHeldBytes();
  }

  void setBufferBytes(long bufferBytes) {
    textBytes = 0;
    rowBytes = bufferBytes;
    reserveHeldBytes();
    hasRows = true;
  }

  /** For a load with a transaction of its own, or with enough rows to fill a group's tablets. */
  void setTabletCount(long tabletCount) {
    this.tabletCount = tabletCount;
    reserveHeldBytes();
  }

  SpillFile createSpillFile() {
    return pool.createSpillFile();
  }

  /** Sets the memory for the index of {@link SpilledRows}. */
  void setIndexBytes(long indexBytes) {
    this.indexBytes = indexBytes;
    reserveHeldBytes();
  }

  /** Returns the declared size of the body, or at most 0 if it has none. */
  long getDeclaredInputBytes() {
    return expectedInputBytes == Long.MAX_VALUE ? 0 : expectedInputBytes;
  }

  long getChunkBytes() {
    return chunkBytes;
  }

  long getMaxChunkBytes() {
    return (tabletCount > MAX_TABLET_COUNT_FOR_LARGE_CHUNKS
            || (rowHolder != null && rowHolder.mayLookUpKeys()))
        ? KeyLookup.MAX_LOOKUP_BYTES
        : Math.max(KeyLookup.MAX_LOOKUP_BYTES, pool.getMaxBufferBytes());
  }

  /** Returns false for a load that is likely to stream, in a transaction of its own. */
  boolean expectsToJoinGroup() {
    return canJoinGroup() && !hasStalled && expectedInputBytes <= pool.getMaxBufferBytes();
  }

  /** Returns whether the buffered rows are at least a chunk. */
  boolean isChunkFull() {
    return rowBytes >= chunkBytes;
  }

  /** Makes room for more buffered rows. Returns false if the load must write them instead. */
  boolean tryGrowChunk() {
    return (canJoinGroup() && !isInputTooLargeForGroup()) ? tryGrowBuffer() : tryDoubleChunk();
  }

  /** Returns what a load has reserved for a group, once the replicas have its first rows. */
  void shrinkBuffer() {
    if (chunkBytes <= getPreferredChunkBytes() || rowHolder == null) {
      return;
    }
    rowBytes = rowHolder.flushRows(Long.MAX_VALUE);
    chunkBytes = getPreferredChunkBytes();
    shrinkTo(estimateBytes(chunkBytes, Math.max(textBytes, MIN_CHUNK_BYTES)));
  }

  /** Keeps only what the commit needs. */
  void finishInput() {
    decoderBytes = 0;
    spareBytes = 0;
    indexBytes = 0;
    textBytes = 0;
    shrinkTo(estimateHeldBytes());
  }

  /** May be called on another thread, once the load has ended. */
  void release() {
    reservation.release();
  }

  /** Returns the memory of a load that waits for its group. */
  static long estimateGroupedBytes(long rowBytes) {
    return FIXED_BYTES + ROW_COPY_COUNT * rowBytes;
  }

  /** Sharing a version is worth a wait, but never a refusal. */
  private boolean tryGrowBuffer() {
    long bufferBytes = rowBytes + MIN_CHUNK_BYTES;
    if (bufferBytes > pool.getMaxBufferBytes()) {
      return false;
    }
    long totalBytes = estimateBytes(bufferBytes, MIN_CHUNK_BYTES);
    if (!tryGrowAtOnce(totalBytes)) {
      awaitGrowth(totalBytes, reservedBytes);
    }
    if (reservedBytes < totalBytes) {
      return false;
    }
    chunkBytes = bufferBytes;
    return true;
  }

  private boolean tryDoubleChunk() {
    long doubledBytes = Math.min(2 * chunkBytes, getPreferredChunkBytes());
    if (chunkBytes >= doubledBytes
        || !tryGrowTo(estimateBytes(doubledBytes, MIN_CHUNK_BYTES), Headroom.SPARE)) {
      return false;
    }
    chunkBytes = doubledBytes;
    return true;
  }

  private long getPreferredChunkBytes() {
    return Math.clamp(
        tabletCount * columnCount * CHUNK_BYTES_PER_ENCODED_COLUMN,
        DEFAULT_CHUNK_BYTES,
        getMaxChunkBytes());
  }

  private void reserveHeldBytes() {
    long heldBytes = estimateHeldBytes();
    if (!tryGrowAtOnce(heldBytes)) {
      // With a whole chunk's memory, it will not wait again before it can return some.
      long wholeChunkBytes = estimateBytes(MIN_CHUNK_BYTES, MIN_CHUNK_BYTES);
      awaitGrowth(isSmall(heldBytes) ? heldBytes : Math.max(heldBytes, wholeChunkBytes), heldBytes);
    }
  }

  private boolean tryGrowAtOnce(long totalBytes) {
    if (totalBytes <= reservedBytes) {
      return true;
    }
    if (isSmall(totalBytes)) {
      return tryGrowTo(totalBytes, Headroom.SMALL_LOAD);
    }
    return (isAdmitted() || !pool.getQueue().hasWaiters())
        && tryGrowTo(totalBytes, Headroom.LARGE_LOAD);
  }

  private void awaitGrowth(long preferredBytes, long minBytes) {
    pool.checkLimit(minBytes);
    if (!isAdmitted()) {
      reservedBytes = Math.max(reservedBytes, WAITING_LOAD_BYTES);
      reservation.growTo(reservedBytes, pool.getHeadroomBytes(Headroom.WAITING_LOAD));
    }
    Headroom headroom =
        isSmall(preferredBytes)
            ? Headroom.SMALL_LOAD
            : isAdmitted() ? Headroom.RESUMED_LOAD : Headroom.LARGE_LOAD;
    long grantedBytes =
        pool.getQueue()
            .awaitGrant(
                new LoadMemoryQueue.Request(
                    totalBytes ->
                        reservation.tryGrowTo(totalBytes, pool.getHeadroomBytes(headroom)),
                    preferredBytes,
                    minBytes,
                    /* hasPriority= */ isAdmitted(),
                    pool.getWaitTimeout(/* isCostlyToRetry= */ twoPhase || isAdmitted())));
    reservedBytes = Math.max(reservedBytes, grantedBytes);
    sliceStartNanos = pool.getNanoTime();
  }

  private boolean tryGrowTo(long totalBytes, Headroom headroom) {
    if (!reservation.tryGrowTo(totalBytes, pool.getHeadroomBytes(headroom))) {
      return false;
    }
    reservedBytes = Math.max(reservedBytes, totalBytes);
    return true;
  }

  private void shrinkTo(long totalBytes) {
    reservation.shrinkTo(totalBytes);
    reservedBytes = Math.min(reservedBytes, totalBytes);
  }

  /** A full buffer would become one chunk, for whose write the reading would have to pause. */
  private boolean isInputTooLargeForGroup() {
    return expectedInputBytes != Long.MAX_VALUE
        && expectedInputBytes > MAX_TEXT_BYTES_PER_ROW_BYTE * pool.getMaxBufferBytes();
  }

  private boolean canJoinGroup() {
    return rowHolder != null && rowHolder.canJoinGroup();
  }

  /** Returns whether a refusal would waste the work that has been spent on the load. */
  private boolean isAdmitted() {
    return hasRows || hasStalled;
  }

  private boolean isSmall(long totalBytes) {
    return totalBytes <= SMALL_LOAD_BYTES && !hasStalled;
  }

  private long estimateHeldBytes() {
    return estimateBytes(Math.min(rowBytes, chunkBytes), textBytes);
  }

  private long estimateBytes(long rowBytes, long textBytes) {
    long encodedColumnCount = Math.min(columnCount * tabletCount, rowBytes / Long.BYTES);
    return estimateGroupedBytes(rowBytes)
        + (rowHolder == null ? 0 : rowHolder.estimateEntryBytes(rowBytes))
        + decoderBytes
        + spareBytes
        + indexBytes
        + TEXT_COPY_COUNT * textBytes
        + BYTES_PER_TABLET * tabletCount
        + BYTES_PER_ENCODED_COLUMN * encodedColumnCount;
  }
}
