package io.yardmaster.ingest;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.FairShare;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Reservation;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.admission.SpillSpace;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.TextRow;
import io.yardmaster.ingest.transaction.Chunk;

/**
 * Keeps the reservation of one load at what the load holds. Its methods throw {@code OVERLOADED} if
 * that is refused. Not thread-safe.
 *
 * <p>The reservation stays at its peak while rows arrive, so a load whose rows stay alike is
 * refused within its first chunk or not at all.
 */
public final class LoadMemory {
  /** A load that fits one such chunk is never streamed. */
  static final long MIN_CHUNK_BYTES = 512 * 1024;

  static final long DEFAULT_CHUNK_BYTES = 1 << 20;

  /** At the 6 to 16 versions a second that a partition merges, this allows 400 MB/s or more. */
  private static final long MAX_GROUP_BYTES = 64 << 20;

  /** Sharing a version takes priority over larger chunks. */
  private static final int BUFFER_HEADROOM_PERCENT = 40;

  /** Each chunk encodes each column for each tablet, which pays off from about 50 values. */
  private static final long CHUNK_BYTES_PER_ENCODED_COLUMN = 400;

  static final long FIXED_BYTES = 4 * 1024;

  /** Text is in the reader, in the current row and in the batch. */
  private static final int TEXT_COPY_COUNT = 3;

  /** Rows are in the buffer, and encoded in the chunks that replicas have not yet taken. */
  private static final int ROW_COPY_COUNT = 4;

  /** The state, items and replies of a tablet's replicas. */
  private static final long BYTES_PER_TABLET = 1024;

  /** The objects of one column of one tablet's item. */
  private static final long BYTES_PER_ENCODED_COLUMN = 80;

  /** Large loads leave this much of the budget free, for the micro-batches of the same user. */
  private static final int LARGE_LOAD_HEADROOM_PERCENT = 30;

  private static final long LARGE_LOAD_BYTES = 1 << 20;

  /** Memory that only makes a load faster is never taken from one that needs it. */
  private static final int SPARE_MEMORY_HEADROOM_PERCENT = 70;

  /** Divides {@link MemoryShare#LOADS} fairly between tables and between users. Thread-safe. */
  static final class Factory {
    private final Budget budget;
    private final SpillSpace spillSpace;

    // A table stops before its user does, so that the user's other tables still get memory.
    private final FairShare<Long> tables =
        new FairShare<>("tableId", /* multipleOfFreeAmount= */ 4);
    private final FairShare<String> users = new FairShare<>("user", /* multipleOfFreeAmount= */ 9);

    Factory(Admission admission) {
      budget = admission.getMemory(MemoryShare.LOADS);
      spillSpace = admission.getSpillSpace();
    }

    long getMaxGroupBytes() {
      return computeMaxGroupBytes(budget);
    }

    long getReservedBytes() {
      return budget.getUsedAmount();
    }

    LoadMemory createMemory(long tableId, String user, int columnCount) {
      return new LoadMemory(
          budget, spillSpace, columnCount, tables.getOwner(tableId), users.getOwner(user));
    }

    /** The coordinator that has forwarded the rows has applied their user's fair share. */
    LoadMemory reserveForwardedRows(long tableId, long rowBytes) {
      LoadMemory memory =
          new LoadMemory(budget, spillSpace, /* columnCount= */ 0, tables.getOwner(tableId));
      memory.growTo(estimateGroupedBytes(rowBytes));
      return memory;
    }
  }

  private final Budget budget;
  private final SpillSpace spillSpace;
  private final Reservation reservation;
  private final int columnCount;
  private long decoderBytes;
  private long indexBytes;
  private long textBytes;
  private long rowBytes;

  private long tabletCount;
  private long peakBytes;
  private boolean reservesInAdvance = true;
  private long chunkBytes = MIN_CHUNK_BYTES;

  private LoadMemory(
      Budget budget, SpillSpace spillSpace, int columnCount, FairShare.Owner... owners) {
    this.spillSpace = spillSpace;
    this.budget = budget;
    this.reservation = new Reservation(budget, owners);
    this.columnCount = columnCount;
  }

  /** Reserves in advance, so that no work is spent on a load that would be refused later. */
  public void expectInput(long byteCount) {
    if (reservesInAdvance) {
      growTo(
          decoderBytes
              + FIXED_BYTES
              + (TEXT_COPY_COUNT + ROW_COPY_COUNT) * Math.min(byteCount, MIN_CHUNK_BYTES));
    }
  }

  /** Returns what was reserved in advance, which a slow sender could keep unused for minutes. */
  public void stopExpectingInput() {
    reservesInAdvance = false;
    reservation.shrinkTo(peakBytes);
  }

  public void addDecoder(long byteCount) {
    decoderBytes += byteCount;
    reserveHeldBytes();
  }

  /**
   * Counts input until the next {@link #setBufferBytes}. Readers drop all but a row and a batch of
   * it.
   */
  public void addText(long byteCount) {
    textBytes = Math.min(textBytes + byteCount, TextRow.MAX_BYTES);
    reserveHeldBytes();
  }

  void setBufferBytes(long bufferBytes) {
    textBytes = 0;
    rowBytes = bufferBytes;
    reserveHeldBytes();
  }

  /** For a load with a transaction of its own. A partition has only one shared one at a time. */
  void setTabletCount(long tabletCount) {
    this.tabletCount = tabletCount;
    reserveHeldBytes();
  }

  SpillFile createSpillFile() {
    return spillSpace.new QueryFiles().createFile();
  }

  /** Sets the memory for the index of {@link SpilledRows}. */
  void setIndexBytes(long indexBytes) {
    this.indexBytes = indexBytes;
    reserveHeldBytes();
  }

  long getChunkBytes() {
    return chunkBytes;
  }

  /** Returns whether the buffered rows are at least a chunk. */
  boolean isChunkFull() {
    return rowBytes >= chunkBytes;
  }

  /** Doubles the chunk size if that makes the load faster and memory is plentiful. */
  boolean tryGrowChunk() {
    long preferredBytes =
        Math.clamp(
            tabletCount * columnCount * CHUNK_BYTES_PER_ENCODED_COLUMN,
            DEFAULT_CHUNK_BYTES,
            Chunk.MAX_BYTES);
    long totalBytes = Math.max(peakBytes, estimateBytes(2 * chunkBytes, MIN_CHUNK_BYTES));
    if (2 * chunkBytes > Chunk.MAX_BYTES
        || chunkBytes >= preferredBytes
        || !reservation.tryGrowTo(
            totalBytes, budget.getLimit() * SPARE_MEMORY_HEADROOM_PERCENT / 100)) {
      return false;
    }
    peakBytes = totalBytes;
    chunkBytes *= 2;
    return true;
  }

  /** Makes room for more rows of a load that can still join a group, if memory is free. */
  boolean tryGrowBuffer() {
    long bufferBytes = rowBytes + MIN_CHUNK_BYTES;
    long totalBytes = Math.max(peakBytes, estimateBytes(bufferBytes, MIN_CHUNK_BYTES));
    if (bufferBytes > computeMaxGroupBytes(budget) / 2
        || !reservation.tryGrowTo(totalBytes, budget.getLimit() * BUFFER_HEADROOM_PERCENT / 100)) {
      return false;
    }
    peakBytes = totalBytes;
    chunkBytes = bufferBytes;
    return true;
  }

  /** Returns what a load has reserved for a group, after it has written its rows as chunks. */
  void shrinkBuffer() {
    if (chunkBytes > Chunk.MAX_BYTES) {
      chunkBytes = Chunk.MAX_BYTES;
      peakBytes = estimateBytes(chunkBytes, MIN_CHUNK_BYTES);
      reservation.shrinkTo(peakBytes);
    }
  }

  /** Keeps only what the commit needs. */
  void finishInput() {
    decoderBytes = 0;
    indexBytes = 0;
    textBytes = 0;
    reservation.shrinkTo(estimateTotalBytes());
  }

  void release() {
    reservation.release();
  }

  /** Throws {@code LIMIT_EXCEEDED} instead of {@code OVERLOADED} if no retry could succeed. */
  private void growTo(long totalBytes) {
    if (totalBytes > budget.getLimit() * (100 - LARGE_LOAD_HEADROOM_PERCENT) / 100) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "The load needs requestBytes=%d, too much for max_load_memory=%d. Send fewer partitions in one load, or raise the setting"
              .formatted(totalBytes, budget.getLimit()));
    }
    // Less than the limit is available while other shares hold the shared memory.
    long availableBytes = budget.getUsedAmount() + budget.getFreeAmount();
    reservation.growTo(
        totalBytes,
        totalBytes > LARGE_LOAD_BYTES ? availableBytes * LARGE_LOAD_HEADROOM_PERCENT / 100 : 0);
  }

  private static long computeMaxGroupBytes(Budget budget) {
    return Math.clamp(budget.getLimit() / 16, Chunk.MAX_BYTES, MAX_GROUP_BYTES);
  }

  /** Returns the memory of a load that waits for its group. */
  private static long estimateGroupedBytes(long rowBytes) {
    return FIXED_BYTES + ROW_COPY_COUNT * rowBytes;
  }

  private void reserveHeldBytes() {
    peakBytes = Math.max(peakBytes, estimateTotalBytes());
    growTo(peakBytes);
  }

  private long estimateTotalBytes() {
    return estimateBytes(Math.min(rowBytes, chunkBytes), textBytes);
  }

  private long estimateBytes(long rowBytes, long textBytes) {
    long encodedColumnCount = Math.min(columnCount * tabletCount, rowBytes / Long.BYTES);
    return estimateGroupedBytes(rowBytes)
        + decoderBytes
        + indexBytes
        + TEXT_COPY_COUNT * textBytes
        + BYTES_PER_TABLET * tabletCount
        + BYTES_PER_ENCODED_COLUMN * encodedColumnCount;
  }
}
