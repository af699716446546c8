package io.yardmaster.ingest.rewrite;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.admission.SpillSpace;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.proto.RewriteLogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The records of one coordinator's {@link RewriteLog}, in spill files. Not thread-safe. */
final class RewriteLogFiles {
  private static final long TARGET_FILE_BYTES = 64 << 20;

  /** An entry takes about 250 bytes of the heap. */
  private static final int MAX_ENTRY_COUNT = 50_000;

  record EntryKey(long txnId, long partitionId) {}

  private static final class SharedFile {
    final SpillFile file;
    long byteCount;
    int recordCount;

    SharedFile(SpillFile file) {
      this.file = file;
    }
  }

  private record Location(SharedFile file, SpillFile.Extent extent, HashCode checksum) {}

  private static final class Entry {
    final List<Location> records = new ArrayList<>(1);
    long rowCount;
  }

  private final SpillSpace space;
  private final long maxBytes;
  private final Map<EntryKey, Entry> entries = new LinkedHashMap<>();
  private @Nullable SharedFile lastFile;
  private long totalBytes;

  RewriteLogFiles(SpillSpace space, long maxBytes) {
    this.space = space;
    this.maxBytes = maxBytes;
  }

  /** Throws if there is no space. The entry then has fewer rows than its transaction. */
  void appendRecord(EntryKey key, RewriteLogRecord record) {
    if (totalBytes + record.getSerializedSize() > maxBytes || entries.size() >= MAX_ENTRY_COUNT) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "The log has entryCount=%d and totalBytes=%d".formatted(entries.size(), totalBytes));
    }
    if (lastFile == null || lastFile.byteCount >= TARGET_FILE_BYTES) {
      lastFile = new SharedFile(space.new QueryFiles().createFile());
    }
    SharedFile shared = lastFile;
    byte[] bytes = record.toByteArray();
    SpillFile.Extent extent;
    try {
      extent = shared.file.appendBytes(bytes);
    } catch (YardmasterException e) {
      // Later extents would have wrong offsets after a partial write.
      lastFile = null;
      closeIfUnused(shared);
      throw e;
    }
    shared.byteCount += extent.length();
    shared.recordCount++;
    totalBytes += extent.length();
    Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
    entry.records.add(new Location(shared, extent, Hashing.crc32c().hashBytes(bytes)));
    entry.rowCount +=
        record.getRowsList().stream().mapToLong(rows -> rows.getBatch().getRowCount()).sum();
  }

  List<EntryKey> listKeys() {
    return List.copyOf(entries.keySet());
  }

  long getRowCount(EntryKey key) {
    return getEntry(key).rowCount;
  }

  int getRecordCount(EntryKey key) {
    return getEntry(key).records.size();
  }

  /** Removes an entry that the disk has damaged, so that its partition is copied again. */
  RewriteLogRecord readRecord(EntryKey key, int index) {
    Location location = getEntry(key).records.get(index);
    try {
      byte[] bytes = location.file().file.readBytes(location.extent());
      if (!Hashing.crc32c().hashBytes(bytes).equals(location.checksum())) {
        throw new IOException("the checksum of " + location.extent() + " differs");
      }
      return RewriteLogRecord.parseFrom(bytes);
    } catch (IOException | YardmasterException e) {
      removeEntry(key);
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "Cannot read %s of the rewrite log: %s".formatted(key, e.getMessage()),
          e);
    }
  }

  void removeEntry(EntryKey key) {
    for (Location location : getEntry(key).records) {
      location.file().recordCount--;
      closeIfUnused(location.file());
    }
    entries.remove(key);
  }

  private void closeIfUnused(SharedFile shared) {
    if (shared.recordCount == 0) {
      shared.file.close();
      totalBytes -= shared.byteCount;
      if (shared.equals(lastFile)) {
        lastFile = null;
      }
    }
  }

  private Entry getEntry(EntryKey key) {
    Entry entry = entries.get(key);
    if (entry == null) {
      throw new YardmasterException(ErrorCode.UNAVAILABLE, "The rewrite log no longer has " + key);
    }
    return entry;
  }
}
