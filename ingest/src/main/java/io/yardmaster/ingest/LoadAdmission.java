package io.yardmaster.ingest;

import com.google.common.util.concurrent.AtomicLongMap;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;

/**
 * Bounds the memory of all loads, fairly between tables and between users. Thread-safe.
 *
 * <p>A table or user may hold at most a multiple of the memory that is still free, as ports do in a
 * shared-memory switch. One alone can use most of it; under contention the largest are refused
 * first, and some memory is always left for one that holds none.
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
  private final AtomicLongMap<Long> bytesByTable = AtomicLongMap.create();
  private final AtomicLongMap<String> bytesByUser = AtomicLongMap.create();
  private long reservedBytes;

  LoadAdmission(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  Reservation openReservation(long tableId, String user) {
    return new Reservation(tableId, user);
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  private long getMaxBytes(double occupancy) {
    return (long) (occupancy * capacityBytes);
  }

  /** The memory of one load. */
  final class Reservation {
    private final long tableId;
    private final String user;
    private long ownBytes;

    private Reservation(long tableId, String user) {
      this.tableId = tableId;
      this.user = user;
    }

    /**
     * Raises the reservation to at least {@code totalBytes}. Throws {@code OVERLOADED}, or {@code
     * LIMIT_EXCEEDED} if no retry could succeed.
     */
    void growTo(long totalBytes) {
      synchronized (LoadAdmission.this) {
        long addedBytes = totalBytes - ownBytes;
        if (addedBytes <= 0) {
          return;
        }
        if (totalBytes > getMaxBytes(MAX_OCCUPANCY_FOR_LARGE_LOADS)) {
          throw new YardmasterException(
              ErrorCode.LIMIT_EXCEEDED,
              "The load needs requestBytes=%d, too much for max_load_memory=%d. Send fewer partitions in one load, or raise the setting"
                  .formatted(totalBytes, capacityBytes));
        }
        long freeBytes = capacityBytes - reservedBytes - addedBytes;
        if (bytesByTable.get(tableId) + addedBytes > TABLE_MULTIPLE_OF_FREE_BYTES * freeBytes
            || bytesByUser.get(user) + addedBytes > USER_MULTIPLE_OF_FREE_BYTES * freeBytes
            || (totalBytes > LARGE_LOAD_BYTES
                && reservedBytes + addedBytes > getMaxBytes(MAX_OCCUPANCY_FOR_LARGE_LOADS))) {
          throw new YardmasterException(
              ErrorCode.OVERLOADED,
              ("Cannot reserve requestBytes=%d: loads hold %d of max_load_memory=%d, of which this"
                      + " table holds %d and this user %d. Retry later")
                  .formatted(
                      totalBytes,
                      reservedBytes,
                      capacityBytes,
                      bytesByTable.get(tableId),
                      bytesByUser.get(user)));
        }
        addBytes(addedBytes);
      }
    }

    boolean tryGrowFromSpare(long totalBytes) {
      synchronized (LoadAdmission.this) {
        long addedBytes = Math.max(0, totalBytes - ownBytes);
        boolean fits = reservedBytes + addedBytes <= getMaxBytes(MAX_OCCUPANCY_FOR_SPARE_MEMORY);
        if (fits) {
          addBytes(addedBytes);
        }
        return fits;
      }
    }

    void release() {
      shrinkTo(0);
    }

    void shrinkTo(long totalBytes) {
      synchronized (LoadAdmission.this) {
        addBytes(Math.min(0, totalBytes - ownBytes));
        bytesByTable.removeIfZero(tableId);
        bytesByUser.removeIfZero(user);
      }
    }

    private void addBytes(long byteCount) {
      ownBytes += byteCount;
      reservedBytes += byteCount;
      bytesByTable.addAndGet(tableId, byteCount);
      bytesByUser.addAndGet(user, byteCount);
    }
  }
}
