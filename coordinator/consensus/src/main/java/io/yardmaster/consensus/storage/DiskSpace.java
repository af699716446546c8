package io.yardmaster.consensus.storage;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.io.File;

/** Attributes failures to a full disk. The Raft library's messages omit that cause. */
public final class DiskSpace {
  /** A failed write can leave this much unused, since the log preallocates its files. */
  private static final long MIN_USABLE_BYTES = 128 << 20;

  private DiskSpace() {}

  /** Returns {@code failure}, wrapped in an error that names the disk if that is full. */
  public static Throwable explainFailure(Throwable failure, File directory) {
    long usableBytes = directory.getUsableSpace();
    if (usableBytes >= MIN_USABLE_BYTES || !directory.exists()) {
      return failure;
    }
    return new YardmasterException(
        ErrorCode.UNAVAILABLE,
        "The disk of %s is full (usableBytes=%d); free some space and restart. %s"
            .formatted(directory, usableBytes, failure.getMessage()),
        failure);
  }
}
