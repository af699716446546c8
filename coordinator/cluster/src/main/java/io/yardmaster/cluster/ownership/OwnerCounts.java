package io.yardmaster.cluster.ownership;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.concurrent.ConcurrentMap;

/**
 * Chooses how many coordinators group the loads of a table. They divide its versions, so each
 * further one lengthens the wait, and is added only when the others cannot take the table's bytes.
 * Thread-safe. See journal/large-groups.md.
 */
final class OwnerCounts {
  /** Half of the full groups that the nodes merge at least, which leaves room for bursts. */
  private static final int FULL_GROUPS_PER_SECOND = 3;

  /**
   * An owner sends three to four times its rows' bytes. At twice this rate, those writes filled the
   * network link of a machine of 8 cores.
   */
  private static final long BYTES_PER_CORE_SECOND = 6 << 20;

  private static final double AVERAGING_NANOS = (double) Duration.ofSeconds(4).toNanos();
  private static final int MAX_TABLE_COUNT = 1_000;

  private record ByteRate(double bytesPerSecond, long updateNanos) {
    ByteRate plus(ByteRate later) {
      double decay = Math.exp((updateNanos - later.updateNanos) / AVERAGING_NANOS);
      return new ByteRate(bytesPerSecond * decay + later.bytesPerSecond, later.updateNanos);
    }
  }

  private final ConcurrentMap<Long, ByteRate> ratesByTableId =
      CacheBuilder.newBuilder().maximumSize(MAX_TABLE_COUNT).<Long, ByteRate>build().asMap();

  private final int coreCount;

  /** {@code coreCount} is that of this coordinator, which stands for the owners'. */
  OwnerCounts(int coreCount) {
    this.coreCount = coreCount;
  }

  /**
   * Counts a load that has arrived here, and returns the owner count of its table. It assumes that
   * all {@code coordinatorCount} get as many bytes. If they get fewer, fewer of the owners are
   * used.
   */
  int recordLoad(
      long tableId, long rowBytes, long maxGroupBytes, int coordinatorCount, long nowNanos) {
    ByteRate rate =
        ratesByTableId.merge(
            tableId, new ByteRate(rowBytes * 1e9 / AVERAGING_NANOS, nowNanos), ByteRate::plus);
    double tableBytesPerSecond = rate.bytesPerSecond() * coordinatorCount;
    long bytesPerOwnerSecond =
        Math.min(FULL_GROUPS_PER_SECOND * maxGroupBytes, BYTES_PER_CORE_SECOND * coreCount);
    return 1 + (int) (tableBytesPerSecond / bytesPerOwnerSecond);
  }
}
