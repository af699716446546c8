package io.yardmaster.resultcache.disk;

import io.yardmaster.admission.Budget;
import io.yardmaster.resultcache.proto.SnapshotHeader;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Iterator;
import java.util.List;

/** Writes one snapshot, a chunk at a time, so that the logs go on meanwhile. Not thread-safe. */
final class SnapshotWriter {
  /** The outcome of {@link #writeChunk}. */
  enum Progress {
    CONTINUING,
    FINISHED,
    OUT_OF_MEMORY
  }

  final PartitionFiles files;
  private final SnapshotHeader header;
  private final Iterator<byte[]> chunks;
  private final long workingBytes;
  private final WriteBudget budget;
  private long byteCount;

  SnapshotWriter(PartitionFiles files, Snapshot state, WriteBudget budget) throws IOException {
    this.files = files;
    this.budget = budget;
    header =
        SnapshotHeader.newBuilder()
            .setLogId(files.log.getId())
            .setName(state.key().name())
            .setVersion(state.version())
            .addAllColumns(state.columns())
            .build();
    chunks = state.chunks().iterator();
    workingBytes = state.workingBytes();
    Files.deleteIfExists(files.getTemporaryPath());
    appendRecord(header.toByteArray());
  }

  long getVersion() {
    return header.getVersion();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Only after {@link Progress#CONTINUING} may it be called again. */
  Progress writeChunk(Budget memory, long nowNanos) throws IOException {
    if (!memory.tryReserve(workingBytes)) {
      Files.deleteIfExists(files.getTemporaryPath());
      return Progress.OUT_OF_MEMORY;
    }
    try {
      if (chunks.hasNext()) {
        appendRecord(chunks.next());
      }
    } finally {
      memory.release(workingBytes);
    }
    if (chunks.hasNext()) {
      return Progress.CONTINUING;
    }
    appendRecord(new byte[0]);
    files.addSnapshot(header, nowNanos);
    return Progress.FINISHED;
  }

  private void appendRecord(byte[] record) throws IOException {
    long recordBytes = RecordFile.appendRecords(files.getTemporaryPath(), List.of(record));
    byteCount += recordBytes;
    budget.recordWrite(recordBytes);
  }
}
