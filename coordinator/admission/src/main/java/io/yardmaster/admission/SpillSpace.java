package io.yardmaster.admission;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.PrivateDirectories;
import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The disk space for the rows of queries that do not fit in memory. Thread-safe. */
public final class SpillSpace {
  /** The journal may be on the same disk, and a coordinator stops if it cannot write to that. */
  private static final long MIN_USABLE_BYTES = 1L << 30;

  private final Path directory;
  private final Budget budget;
  private final Counter writtenBytes;

  SpillSpace(Settings settings, MeterRegistry registry) {
    directory =
        settings
            .get(CoordinatorSettings.DATA_DIRECTORY)
            .resolve(settings.get(AdmissionSettings.SPILL_DIRECTORY));
    Setting<Long> limit = AdmissionSettings.MAX_SPILL_BYTES;
    budget = new Budget("spill_space", limit.name(), settings.get(limit), registry);
    writtenBytes =
        Counter.builder("yardmaster.query.spilled")
            .baseUnit("bytes")
            .description("Bytes that queries have written to query_spill_directory.")
            .register(registry);
  }

  /** The files of one query. Thread-safe. */
  public final class QueryFiles {
    private long heldBytes;
    private long totalBytes;

    /** The file is unlinked while it is open, so a crash leaves nothing behind. */
    public SpillFile createFile() {
      try {
        Path path =
            Files.createTempFile(
                PrivateDirectories.createDirectories(directory), "query-", ".spill");
        return new SpillFile(
            FileChannel.open(
                path,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE),
            this);
      } catch (IOException e) {
        throw translateFailure(e);
      }
    }

    /** Returns the bytes written, including those of closed files. */
    public synchronized long getTotalBytes() {
      return totalBytes;
    }

    synchronized void reserveBytes(long byteCount) {
      if (heldBytes + byteCount > budget.getLimit()) {
        throw new YardmasterException(
            ErrorCode.MEMORY_LIMIT,
            "The query does not fit in memory, and spilledBytes=%d + requestedBytes=%d exceeds %s=%d"
                .formatted(
                    heldBytes,
                    byteCount,
                    AdmissionSettings.MAX_SPILL_BYTES.name(),
                    budget.getLimit()));
      }
      long usableBytes = directory.toFile().getUsableSpace();
      if (usableBytes - byteCount < MIN_USABLE_BYTES) {
        throw budget.reject(
            RejectedException.Reason.EXHAUSTED,
            "the disk of query_spill_directory has usableBytes=%d, and %d must remain"
                .formatted(usableBytes, MIN_USABLE_BYTES));
      }
      budget.reserve(byteCount);
      heldBytes += byteCount;
      totalBytes += byteCount;
      writtenBytes.increment((double) byteCount);
    }

    synchronized void releaseBytes(long byteCount) {
      budget.release(byteCount);
      heldBytes -= byteCount;
    }

    YardmasterException translateFailure(IOException failure) {
      return new YardmasterException(
          ErrorCode.INTERNAL_ERROR,
          "Cannot use query_spill_directory=%s: %s".formatted(directory, failure),
          failure);
    }
  }
}
