package io.yardmaster.ingest.group;

import java.time.Duration;

/**
 * Limits the bytes that a partition's groups write at once to what the nodes have recently taken in
 * 10 s. Concurrent writes share the nodes, so without a limit overloaded nodes would write a part
 * of each group, and all of them would time out.
 */
final class GroupWindow {
  /**
   * A third of the default {@code load_commit_timeout}. A smaller window only prevents timeouts:
   * while the duration is latency, it lowers the throughput.
   */
  private static final long TARGET_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long MIN_BYTES = 1 << 20;

  private final long maxGroupBytes;
  private long byteCount;

  GroupWindow(long maxGroupBytes) {
    this.maxGroupBytes = maxGroupBytes;
    byteCount = maxGroupBytes;
  }

  long getByteCount() {
    return byteCount;
  }

  long getMaxGroupBytes() {
    return Math.min(maxGroupBytes, byteCount);
  }

  /**
   * A short duration can only widen the window, because that of a small group is mostly latency.
   *
   * @param inFlightBytes the rows of the group and of its predecessors
   * @param isWritten whether a majority took all rows; otherwise the duration is a lower bound
   */
  void recordGroup(long inFlightBytes, long durationNanos, boolean isWritten) {
    long targetBytes = (long) ((double) inFlightBytes * TARGET_NANOS / Math.max(1, durationNanos));
    if (durationNanos > TARGET_NANOS) {
      byteCount = Math.clamp(targetBytes, MIN_BYTES, byteCount);
    } else if (isWritten) {
      byteCount = Math.max(byteCount, targetBytes);
    }
  }
}
