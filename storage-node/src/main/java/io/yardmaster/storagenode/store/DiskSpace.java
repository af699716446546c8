package io.yardmaster.storagenode.store;

import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.log.SegmentSet;
import io.yardmaster.storagenode.rpc.RequestException;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;

/** The capacity left for the store. It is cached, so that a heartbeat touches no disk (H4). */
public final class DiskSpace {
  private final FileStore fileSystem;
  private final SegmentSet segments;
  private final long totalBytes;
  private final long minFreeBytes;

  /** The size to which the store can grow. */
  private volatile long capacityBytes;

  public DiskSpace(Path directory, SegmentSet segments, long quotaBytes, long minFreeBytes)
      throws IOException {
    this.segments = segments;
    this.minFreeBytes = minFreeBytes;
    fileSystem = Files.getFileStore(directory);
    totalBytes = Math.min(quotaBytes, fileSystem.getTotalSpace());
    refresh();
  }

  /** Takes account of what other programs have written to the file system. */
  public void refresh() throws IOException {
    capacityBytes = Math.min(totalBytes, segments.getSizeBytes() + fileSystem.getUsableSpace());
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  public long getAvailableBytes() {
    return Math.max(0, capacityBytes - segments.getSizeBytes());
  }

  /** Throws DISK_FULL if less than {@code min_free_bytes} would remain after {@code byteCount}. */
  public void checkRoomFor(long byteCount) {
    long availableBytes = getAvailableBytes();
    if (availableBytes - byteCount < Math.max(1, minFreeBytes)) {
      throw new RequestException(
          Status.DISK_FULL,
          "disk_available_bytes=%d, expected min_free_bytes=%d and %d for the data"
              .formatted(availableBytes, minFreeBytes, byteCount));
    }
  }
}
