package io.yardmaster.ingest;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.FairShare;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Reservation;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.admission.SpillSpace;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import java.time.Duration;

/**
 * Divides {@link MemoryShare#LOADS} between tables, between users, and between the purposes of
 * {@link Headroom}. Thread-safe. See journal/load-memory.md.
 */
final class LoadMemoryPool {
  /** At the 6 to 16 versions a second that a partition merges, this allows 400 MB/s or more. */
  private static final long MAX_GROUP_BYTES = 64 << 20;

  private static final long MIN_GROUP_BYTES = 4 << 20;

  /** The share of the budget that a reservation must leave free for more urgent ones. */
  enum Headroom {
    /** A micro-batch from a fast sender, which returns its memory within milliseconds. */
    SMALL_LOAD(0),
    /** The objects of a load that waits to be admitted. This bounds the number of such loads. */
    WAITING_LOAD(5),
    /**
     * All that a load needs for its next chunk. Only {@link LoadMemoryQueue} grants this, so loads
     * that have grown in small steps cannot take it, and cannot deadlock.
     */
    RESUMED_LOAD(15),
    LARGE_LOAD(30),
    /** Memory that only makes a load faster, or that an idle load keeps. */
    SPARE(70);

    private final int percent;

    Headroom(int percent) {
      this.percent = percent;
    }
  }

  private final Budget budget;
  private final SpillSpace spillSpace;
  private final EventLoop loop;
  private final LoadMemoryQueue queue;
  private final Settings settings;

  // A table stops before its user does, so that the user's other tables still get memory.
  private final FairShare<Long> tables = new FairShare<>("tableId", /* multipleOfFreeAmount= */ 4);
  private final FairShare<String> users = new FairShare<>("user", /* multipleOfFreeAmount= */ 9);

  LoadMemoryPool(Admission admission, Settings settings, EventLoop loop) {
    this.loop = loop;
    budget = admission.getMemory(MemoryShare.LOADS);
    spillSpace = admission.getSpillSpace();
    queue = new LoadMemoryQueue(budget, loop);
    this.settings = settings;
  }

  LoadMemory createMemory(long tableId, String user, int columnCount, boolean twoPhase) {
    return new LoadMemory(
        this,
        new Reservation(budget, tables.getOwner(tableId), users.getOwner(user)),
        columnCount,
        twoPhase);
  }

  /**
   * Never waits: the coordinator that has forwarded the rows commits them itself after {@code
   * UNAVAILABLE}. It has also applied their user's fair share.
   */
  Reservation reserveForwardedRows(long tableId, long rowBytes, long entryBytes) {
    Reservation reservation = new Reservation(budget, tables.getOwner(tableId));
    long totalBytes = LoadMemory.estimateGroupedBytes(rowBytes) + entryBytes;
    Headroom headroom =
        totalBytes > LoadMemory.SMALL_LOAD_BYTES ? Headroom.LARGE_LOAD : Headroom.SMALL_LOAD;
    if (!reservation.tryGrowTo(totalBytes, getHeadroomBytes(headroom))) {
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "requestBytes=%d does not fit, with used=%d of max_load_memory=%d. Retry later"
              .formatted(totalBytes, budget.getUsedAmount(), budget.getLimit()));
    }
    return reservation;
  }

  /** For rows that wait for a client. They may use only {@link Headroom#SPARE}. */
  Reservation createIdleReservation() {
    return new Reservation(budget);
  }

  long getReservedBytes() {
    return budget.getUsedAmount();
  }

  long getMaxGroupBytes() {
    return Math.clamp(budget.getLimit() / 16, MIN_GROUP_BYTES, MAX_GROUP_BYTES);
  }

  /** Returns the size up to which the rows of one load are buffered for a group. */
  long getMaxBufferBytes() {
    return getMaxGroupBytes() / 2;
  }

  long getHeadroomBytes(Headroom headroom) {
    // Less than the limit is available while other shares hold the shared memory.
    long totalBytes =
        headroom == Headroom.SPARE
            ? budget.getLimit()
            : budget.getUsedAmount() + budget.getFreeAmount();
    return totalBytes * headroom.percent / 100;
  }

  boolean hasSpareMemory() {
    return budget.getFreeAmount() > getHeadroomBytes(Headroom.SPARE);
  }

  /** Throws {@code LIMIT_EXCEEDED} if neither a wait nor a retry could get {@code totalBytes}. */
  void checkLimit(long totalBytes) {
    if (totalBytes > budget.getLimit() * (100 - Headroom.LARGE_LOAD.percent) / 100) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "The load needs requestBytes=%d, too much for max_load_memory=%d. Send fewer partitions in one load, or raise the setting"
              .formatted(totalBytes, budget.getLimit()));
    }
  }

  /** {@code isCostlyToRetry} selects the longer of the two timeouts. */
  Duration getWaitTimeout(boolean isCostlyToRetry) {
    return settings.get(
        isCostlyToRetry ? IngestSettings.LOAD_COMMIT_TIMEOUT : IngestSettings.MAX_LOAD_QUEUE_DELAY);
  }

  LoadMemoryQueue getQueue() {
    return queue;
  }

  SpillFile createSpillFile() {
    return spillSpace.new QueryFiles().createFile();
  }

  long getNanoTime() {
    return loop.nanoTime();
  }
}
