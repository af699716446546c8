package io.yardmaster.resultcache.disk;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.proto.LogId;
import io.yardmaster.resultcache.proto.LoggedDelta;
import io.yardmaster.resultcache.proto.SegmentHeader;
import io.yardmaster.resultcache.proto.VersionStamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The deltas of consecutive versions of one partition, in segment files. Not thread-safe. */
final class DeltaLog {
  static final String SUFFIX = ".log";

  /** Deltas, and so deleted rows, leave the disk only with their whole segment. */
  static final Duration MAX_SEGMENT_AGE = Duration.ofMinutes(10);

  private static final long FULL_SEGMENT_BYTES = 4 << 20;

  private final Path directory;
  private final LogId id;

  /** By the version before the first delta of each segment. */
  private final NavigableMap<Long, Long> segmentBytes = new TreeMap<>();

  private VersionStamp head;

  /** False for the last segment of an earlier process, which may end with a torn record. */
  private boolean isAppendable;

  private long segmentStartNanos;

  private DeltaLog(Path directory, LogId id, VersionStamp head) {
    this.directory = directory;
    this.id = id;
    this.head = head;
  }

  static DeltaLog createLog(Path directory, LogId id, VersionStamp head, long nowNanos)
      throws IOException {
    DeltaLog log = new DeltaLog(directory, id, head);
    log.startSegment(nowNanos);
    return log;
  }

  /** Reads only the last segment. Throws {@link RuntimeException} too if the files are no log. */
  static DeltaLog openLog(Path directory, List<Path> segments, long maxRecordBytes)
      throws IOException {
    NavigableMap<Long, Long> segmentBytes = new TreeMap<>();
    for (Path segment : segments) {
      segmentBytes.put(
          Long.parseLong(segment.getFileName().toString().replace(SUFFIX, "")),
          Files.size(segment));
    }
    try (RecordFile.Reader reader =
        new RecordFile.Reader(getPath(directory, segmentBytes.lastKey()), maxRecordBytes)) {
      SegmentHeader header = SegmentHeader.parseFrom(reader.readRecord());
      DeltaLog log = new DeltaLog(directory, header.getLogId(), header.getStart());
      log.segmentBytes.putAll(segmentBytes);
      for (byte[] record = reader.findRecord(); record != null; record = reader.findRecord()) {
        log.head = LoggedDelta.parseFrom(record).getStamp();
      }
      return log;
    }
  }

  /** {@code txnId} is 0 if it is unknown. */
  static VersionStamp createStamp(Partition partition, long txnId) {
    return VersionStamp.newBuilder()
        .setVersion(partition.visibleVersion())
        .setTxnId(txnId)
        .setStatisticsHash(
            Hashing.farmHashFingerprint64()
                .newHasher()
                .putLong(partition.tableId())
                .putLong(partition.writes().lastLoadIndex())
                .putLong(partition.statistics().loadedRowCount())
                .putLong(partition.statistics().updateTimeMillis())
                .hash()
                .asLong())
        .build();
  }

  LogId getId() {
    return id;
  }

  /** Returns the version before the first delta. */
  long getStartVersion() {
    return segmentBytes.firstKey();
  }

  VersionStamp getHead() {
    return head;
  }

  /** Returns the size of the segments that have the deltas after {@code version}. */
  long countBytesAfter(long version) {
    return getSegmentsAfter(version).values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Appends {@code deltas}, which have {@code columns} and end at the version of {@code partition}.
   */
  void appendDeltas(List<Delta> deltas, List<Column> columns, Partition partition, long nowNanos)
      throws IOException {
    if (!isAppendable || segmentBytes.lastEntry().getValue() >= FULL_SEGMENT_BYTES) {
      startSegment(nowNanos);
    }
    for (Delta delta : deltas) {
      VersionStamp stamp =
          delta.version() == partition.visibleVersion()
              ? createStamp(partition, delta.txnId())
              : VersionStamp.newBuilder()
                  .setVersion(delta.version())
                  .setTxnId(delta.txnId())
                  .build();
      appendRecord(
          LoggedDelta.newBuilder()
              .setStamp(stamp)
              .addAllColumns(columns)
              .setRemoved(BatchCodec.encode(delta.removed()))
              .setAdded(BatchCodec.encode(delta.added()))
              .build()
              .toByteArray());
      head = stamp;
    }
  }

  /** Deletes the segments that have no delta after {@code version}. */
  void deleteSegmentsUpTo(long version, long nowNanos) throws IOException {
    if (segmentBytes.lastKey() < head.getVersion()
        && nowNanos - segmentStartNanos > MAX_SEGMENT_AGE.toNanos()) {
      startSegment(nowNanos);
    }
    while (segmentBytes.size() > getSegmentsAfter(version).size()) {
      Files.deleteIfExists(getPath(directory, segmentBytes.pollFirstEntry().getKey()));
    }
  }

  /** Returns a reader of the present deltas after {@code version}, which any thread may use. */
  Reader createReader(long version) {
    return new Reader(
        id,
        getSegmentsAfter(version).keySet().stream()
            .map(start -> getPath(directory, start))
            .toList(),
        version);
  }

  record Reader(LogId id, List<Path> segments, long fromVersion) {
    /** Passes each delta up to {@code toVersion} to {@code consumer}, or fails at a gap. */
    void readDeltas(
        long toVersion, List<Column> columns, long maxRecordBytes, Consumer<Delta> consumer)
        throws IOException {
      long version = fromVersion;
      for (int index = 0; index < segments.size() && version < toVersion; index++) {
        try (RecordFile.Reader reader =
            new RecordFile.Reader(segments.get(index), maxRecordBytes)) {
          if (!SegmentHeader.parseFrom(reader.readRecord()).getLogId().equals(id)) {
            throw new IOException("path=%s belongs to another log".formatted(segments.get(index)));
          }
          for (byte[] record = reader.findRecord();
              record != null && version < toVersion;
              record = reader.findRecord()) {
            LoggedDelta logged = LoggedDelta.parseFrom(record);
            if (logged.getStamp().getVersion() == version + 1) {
              consumer.accept(decodeDelta(logged, columns));
              version++;
            }
          }
        }
      }
      if (version < toVersion) {
        throw new IOException(
            "The log of partitionId=%d lacks version=%d"
                .formatted(id.getPartitionId(), version + 1));
      }
    }
  }

  private static Delta decodeDelta(LoggedDelta logged, List<Column> columns) throws IOException {
    List<Integer> indexes = Lists.transform(columns, logged.getColumnsList()::indexOf);
    if (indexes.contains(-1)) {
      throw new IOException(
          "The logged delta of version=%d lacks a column"
              .formatted(logged.getStamp().getVersion()));
    }
    List<Batch> batches = new ArrayList<>();
    for (ColumnBatch rows : List.of(logged.getRemoved(), logged.getAdded())) {
      batches.add(
          BatchCodec.decode(
              ColumnBatch.newBuilder()
                  .setRowCount(rows.getRowCount())
                  .addAllColumns(Lists.transform(indexes, rows::getColumns))
                  .build(),
              Lists.transform(columns, Column::getType)));
    }
    return new Delta(
        logged.getStamp().getVersion(),
        logged.getStamp().getTxnId(),
        /* removed= */ batches.getFirst(),
        /* added= */ batches.getLast());
  }

  private Map<Long, Long> getSegmentsAfter(long version) {
    Long start = segmentBytes.floorKey(version);
    return start == null ? segmentBytes : segmentBytes.tailMap(start, true);
  }

  private void startSegment(long nowNanos) throws IOException {
    Files.deleteIfExists(getPath(directory, head.getVersion()));
    segmentBytes.put(head.getVersion(), 0L);
    appendRecord(SegmentHeader.newBuilder().setLogId(id).setStart(head).build().toByteArray());
    isAppendable = true;
    segmentStartNanos = nowNanos;
  }

  private void appendRecord(byte[] record) throws IOException {
    long start = segmentBytes.lastKey();
    segmentBytes.merge(
        start, RecordFile.appendRecords(getPath(directory, start), List.of(record)), Long::sum);
  }

  private static Path getPath(Path directory, long startVersion) {
    return directory.resolve(startVersion + SUFFIX);
  }
}
