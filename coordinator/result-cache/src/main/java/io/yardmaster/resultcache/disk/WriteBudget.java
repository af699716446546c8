package io.yardmaster.resultcache.disk;

import io.micrometer.core.instrument.Counter;
import io.yardmaster.common.Settings;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The space and the write rate of a {@link DiskCache}, as two token buckets: the logs have their
 * own, so that the debt after a large snapshot does not end them. Not thread-safe.
 */
final class WriteBudget {
  /** The journal is on the same disk, and a coordinator stops if it cannot write to that. */
  private static final long MIN_USABLE_BYTES = 2L << 30;

  /** The rest always remains for snapshots, without which the logs would only grow. */
  private static final double MAX_LOG_SHARE = 0.75;

  private static final double BURST_SECONDS = 4;

  private final Path directory;
  private final long maxBytes;
  private final double bytesPerSecond;
  private final Counter writtenBytes;

  private double credit;
  private double logCredit;
  private long lastRefillNanos;
  private long freeBytes;
  private volatile long usedBytes;

  WriteBudget(Settings settings, Path directory, Counter writtenBytes, long nowNanos) {
    this.directory = directory;
    this.writtenBytes = writtenBytes;
    maxBytes = settings.get(DiskSettings.MAX_BYTES);
    bytesPerSecond = settings.get(DiskSettings.WRITE_RATE);
    logCredit = BURST_SECONDS * MAX_LOG_SHARE * bytesPerSecond;
    lastRefillNanos = nowNanos;
  }

  void refillCredit(long nowNanos) {
    double addedBytes =
        bytesPerSecond * (nowNanos - lastRefillNanos) / Duration.ofSeconds(1).toNanos();
    lastRefillNanos = nowNanos;
    credit = Math.min(credit + addedBytes, bytesPerSecond);
    logCredit =
        Math.min(
            logCredit + MAX_LOG_SHARE * addedBytes, BURST_SECONDS * MAX_LOG_SHARE * bytesPerSecond);
  }

  /** Thread-safe. */
  long getUsedBytes() {
    return usedBytes;
  }

  /** Records the size of all files, and measures the free space of the disk. */
  void setUsedBytes(long byteCount) {
    usedBytes = byteCount;
    freeBytes =
        Math.min(maxBytes - byteCount, directory.toFile().getUsableSpace() - MIN_USABLE_BYTES);
  }

  /** Snapshots leave an eighth of the space to the logs. */
  boolean hasSpaceForSnapshot(long byteCount) {
    return byteCount + usedBytes / 7 < freeBytes;
  }

  boolean hasSpace() {
    return freeBytes > 0;
  }

  boolean hasSnapshotCredit() {
    return credit > 0;
  }

  boolean hasLogCredit() {
    return logCredit > 0;
  }

  void recordLogWrite(long byteCount) {
    logCredit -= byteCount;
    recordWrite(byteCount);
  }

  /** Forgives the debt of a log that has been deleted for it, so that the others go on. */
  void resetLogCredit() {
    logCredit = Math.max(logCredit, MAX_LOG_SHARE * bytesPerSecond);
  }

  void recordWrite(long byteCount) {
    credit -= byteCount;
    freeBytes -= byteCount;
    writtenBytes.increment((double) byteCount);
  }
}
