package io.yardmaster.ingest;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of all loads, fairly between tables and between users. Thread-safe.
 *
 * <p>A table or user may hold at most a multiple of the memory that is still free, as ports do in a
 * shared-memory switch. One alone can use most of it; under contention the largest are refused
 * first, and some memory is always left for one that holds none.
 *
 * <p>It takes no lock: an event loop that queues for one behind virtual threads waits until each of
 * them has been scheduled, which in a burst takes hundreds of milliseconds.
 */
final class LoadAdmission {
  /** A table stops before its user does, so that the user's other tables still get memory. */
  private static final int TABLE_MULTIPLE_OF_FREE_BYTES = 4;

  private static final int USER_MULTIPLE_OF_FREE_BYTES = 9;

  /** Large loads stop earlier, which leaves room for the micro-batches of the same user. */
  private static final long LARGE_LOAD_BYTES = 1 << 20;

  private static final double MAX_OCCUPANCY_FOR_LARGE_LOADS = 0.7;

  /** Memory that only makes a load faster is never taken from one that needs it. */
  private static final double MAX_OCCUPANCY_FOR_SPARE_MEMORY = 0.3;

  private final long capacityBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  // A counter lives as long as a reservation refers to it.
  private final LoadingCache<Long, AtomicLong> bytesByTable = createCounters();
  private final LoadingCache<String, AtomicLong> bytesByUser = createCounters();

  LoadAdmission(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  Reservation openReservation(long tableId, String user) {
    return new Reservation(bytesByTable.getUnchecked(tableId), bytesByUser.getUnchecked(user));
  }

  long getReservedBytes() {
    return reservedBytes.get();
  }

  private static <K> LoadingCache<K, AtomicLong> createCounters() {
    return CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new AtomicLong()));
  }

  private long getMaxBytes(double occupancy) {
    return (long) (occupancy * capacityBytes);
  }

  /** The memory of one load, used by one thread at a time. */
  final class Reservation {
    private final AtomicLong tableBytes;
    private final AtomicLong userBytes;
    private long ownBytes;

    private Reservation(AtomicLong tableBytes, AtomicLong userBytes) {
      this.tableBytes = tableBytes;
      this.userBytes = userBytes;
    }

    /**
     * Raises the reservation to at least {@code totalBytes}. Throws {@code OVERLOADED}, or {@code
     * LIMIT_EXCEEDED} if no retry could succeed.
     */
    void growTo(long totalBytes) {
      long maxLargeLoadBytes = getMaxBytes(MAX_OCCUPANCY_FOR_LARGE_LOADS);
      if (totalBytes > maxLargeLoadBytes) {
        throw new YardmasterException(
            ErrorCode.LIMIT_EXCEEDED,
            "The load needs requestBytes=%d, too much for max_load_memory=%d. Send fewer partitions in one load, or raise the setting"
                .formatted(totalBytes, capacityBytes));
      }
      if (!tryGrowTo(
          totalBytes, totalBytes > LARGE_LOAD_BYTES ? maxLargeLoadBytes : capacityBytes)) {
        throw new YardmasterException(
            ErrorCode.OVERLOADED,
            ("Cannot reserve requestBytes=%d: loads hold %d of max_load_memory=%d, of which this"
                    + " table holds %d and this user %d. Retry later")
                .formatted(
                    totalBytes,
                    reservedBytes.get(),
                    capacityBytes,
                    tableBytes.get(),
                    userBytes.get()));
      }
    }

    boolean tryGrowFromSpare(long totalBytes) {
      return tryGrowTo(totalBytes, getMaxBytes(MAX_OCCUPANCY_FOR_SPARE_MEMORY));
    }

    void shrinkTo(long totalBytes) {
      long addedBytes = Math.min(0, totalBytes - ownBytes);
      reservedBytes.addAndGet(addedBytes);
      addToShares(addedBytes);
    }

    void release() {
      shrinkTo(0);
    }

    /** The total is exact. A table or user can exceed its share by concurrent requests. */
    private boolean tryGrowTo(long totalBytes, long maxReservedBytes) {
      long addedBytes = totalBytes - ownBytes;
      while (addedBytes > 0) {
        long previousBytes = reservedBytes.get();
        long freeBytes = capacityBytes - previousBytes - addedBytes;
        if (previousBytes + addedBytes > maxReservedBytes
            || tableBytes.get() + addedBytes > TABLE_MULTIPLE_OF_FREE_BYTES * freeBytes
            || userBytes.get() + addedBytes > USER_MULTIPLE_OF_FREE_BYTES * freeBytes) {
          return false;
        }
        if (reservedBytes.compareAndSet(previousBytes, previousBytes + addedBytes)) {
          addToShares(addedBytes);
          break;
        }
      }
      return true;
    }

    private void addToShares(long byteCount) {
      ownBytes += byteCount;
      tableBytes.addAndGet(byteCount);
      userBytes.addAndGet(byteCount);
    }
  }
}
