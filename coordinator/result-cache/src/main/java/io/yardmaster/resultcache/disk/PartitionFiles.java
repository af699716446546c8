package io.yardmaster.resultcache.disk;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.proto.SnapshotHeader;
import io.yardmaster.resultcache.proto.VersionStamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one partition: a {@link DeltaLog}, and the snapshots that it continues. Confined
 * to the thread of {@link DiskCache}.
 */
final class PartitionFiles {
  private static final String SNAPSHOT_SUFFIX = ".snapshot";

  /** Outlasts the refresh interval of a dashboard. */
  private static final Duration UNUSED_RETENTION = Duration.ofMinutes(16);

  /** Replaying less than this takes tens of milliseconds. */
  private static final long MIN_LOG_BYTES_TO_REWRITE = 8 << 20;

  /** One complete snapshot file. */
  static final class SavedSnapshot {
    final Path path;
    final SnapshotHeader header;
    final long byteCount;
    private final long savedNanos;
    private long lastUseNanos;

    private SavedSnapshot(Path path, SnapshotHeader header, long nowNanos) throws IOException {
      this.path = path;
      this.header = header;
      byteCount = Files.size(path);
      savedNanos = nowNanos;
      lastUseNanos = nowNanos;
    }
  }

  final DeltaLog log;

  /** Whether the deltas after the log's head have been requested. */
  boolean isReading;

  /** The bytes that the log has taken lately, with a weight that falls with their age. */
  double recentLogBytes;

  private final Path directory;
  private final Map<String, SavedSnapshot> snapshotsByName = new HashMap<>();

  /** For each logged column, the version after which all deltas have it. */
  private final Map<Column, Long> startVersions = new LinkedHashMap<>();

  private Set<Column> neededColumns = Set.of();
  private DeltaSource.@Nullable Subscription subscription;

  /** Of the states in use, and at most that of the log. */
  private long minUsedVersion;

  private boolean isFollowed;

  PartitionFiles(Path directory, DeltaLog log) {
    this.directory = directory;
    this.log = log;
  }

  /** Deletes each file that is neither a segment nor a snapshot of the log. */
  static PartitionFiles openFiles(Path directory, long maxRecordBytes, long nowNanos)
      throws IOException {
    List<Path> paths = new ArrayList<>(MoreFiles.listFiles(directory));
    List<Path> segments =
        paths.stream().filter(path -> path.toString().endsWith(DeltaLog.SUFFIX)).toList();
    paths.removeAll(segments);
    PartitionFiles files =
        new PartitionFiles(directory, DeltaLog.openLog(directory, segments, maxRecordBytes));
    for (Path path : paths) {
      SnapshotHeader header = findHeader(path, maxRecordBytes);
      if (header != null
          && header.getLogId().equals(files.log.getId())
          && path.equals(files.getSnapshotPath(header.getName()))
          && header.getVersion() <= files.log.getHead().getVersion()) {
        files.snapshotsByName.put(header.getName(), new SavedSnapshot(path, header, nowNanos));
      } else {
        Files.delete(path);
      }
    }
    return files;
  }

  static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  long getPartitionId() {
    return log.getId().getPartitionId();
  }

  long countBytes() {
    return log.countBytesAfter(0)
        + snapshotsByName.values().stream().mapToLong(saved -> saved.byteCount).sum();
  }

  Map<String, SavedSnapshot> getSnapshots() {
    return snapshotsByName;
  }

  /** Returns whether the log ends with a version that {@code partition} has, or has had. */
  boolean isHistoryOf(Partition partition, ByteString origin, DeltaSource deltas) {
    VersionStamp head = log.getHead();
    long txnId = deltas.findTxnId(partition.id(), head.getVersion()).orElse(0);
    return log.getId().getOrigin().equals(origin)
        && head.getVersion() <= partition.visibleVersion()
        && (txnId == 0 || head.getTxnId() == 0 || txnId == head.getTxnId())
        && (head.getVersion() < partition.visibleVersion()
            || head.getStatisticsHash() == 0
            || head.getStatisticsHash() == DeltaLog.createStamp(partition, 0).getStatisticsHash());
  }

  /**
   * Deletes what has long been unused, and decides which columns are logged from now on.
   *
   * @param states those of this partition that queries use
   * @param followsAll whether the log also goes on for snapshots that no query has asked for yet
   * @return false if nothing remains
   */
  boolean recordUses(Collection<Snapshot> states, boolean followsAll, long nowNanos)
      throws IOException {
    neededColumns = new LinkedHashSet<>();
    minUsedVersion = log.getHead().getVersion();
    for (Snapshot state : states) {
      neededColumns.addAll(state.columns());
      SavedSnapshot saved = snapshotsByName.get(state.key().name());
      if (saved != null) {
        saved.lastUseNanos = nowNanos;
      }
      minUsedVersion = Math.min(minUsedVersion, state.version());
    }
    for (SavedSnapshot saved : List.copyOf(snapshotsByName.values())) {
      boolean isUsed = followsAll || saved.lastUseNanos == nowNanos;
      if (isUsed) {
        neededColumns.addAll(saved.header.getColumnsList());
      } else if (nowNanos - saved.lastUseNanos > UNUSED_RETENTION.toNanos()
          || saved.header.getVersion() < log.getHead().getVersion()) {
        // It would retain the log, which no longer has its columns.
        snapshotsByName.remove(saved.header.getName());
        Files.deleteIfExists(saved.path);
      }
    }
    isFollowed = !states.isEmpty() || (followsAll && !snapshotsByName.isEmpty());
    return isFollowed || !snapshotsByName.isEmpty();
  }

  /** Keeps the deltas after the present states, and those after {@code writtenVersion}. */
  void deleteOldSegments(long writtenVersion, long nowNanos) throws IOException {
    long version = Math.min(writtenVersion, minUsedVersion);
    for (SavedSnapshot saved : snapshotsByName.values()) {
      version = Math.min(version, saved.header.getVersion());
    }
    log.deleteSegmentsUpTo(version, nowNanos);
  }

  /** Returns the columns of the next deltas, or null if none are logged. Call it between reads. */
  @Nullable List<Column> subscribeColumns(DeltaSource deltas) {
    if (!isFollowed) {
      closeSubscription();
      startVersions.clear();
      return null;
    }
    if (subscription == null || !startVersions.keySet().equals(neededColumns)) {
      startVersions.keySet().retainAll(neededColumns);
      neededColumns.forEach(
          column -> startVersions.putIfAbsent(column, log.getHead().getVersion()));
      DeltaSource.Subscription next =
          deltas.subscribe(getPartitionId(), List.copyOf(neededColumns));
      closeSubscription();
      subscription = next;
    }
    return List.copyOf(startVersions.keySet());
  }

  /** Returns whether the log has, or will have, the deltas after {@code state}. */
  boolean canContinue(Snapshot state) {
    return state.version() >= log.getStartVersion()
        && state.columns().stream()
            .allMatch(
                column -> startVersions.getOrDefault(column, Long.MAX_VALUE) <= state.version());
  }

  /** Returns 1 or more if {@code state} should be written, and infinity if it has no file. */
  double computeUrgency(Snapshot state, long nowNanos) {
    SavedSnapshot saved = snapshotsByName.get(state.key().name());
    if (saved == null || !saved.header.getColumnsList().equals(state.columns())) {
      return Double.POSITIVE_INFINITY;
    }
    return saved.header.getVersion() >= state.version()
        ? 0
        : Math.max(
            (double) log.countBytesAfter(saved.header.getVersion())
                / Math.max(MIN_LOG_BYTES_TO_REWRITE, state.byteCount()),
            (double) (nowNanos - saved.savedNanos) / DeltaLog.MAX_SEGMENT_AGE.toNanos());
  }

  /** Where a snapshot is written before {@link #addSnapshot}. */
  Path getTemporaryPath() {
    return directory.resolve("snapshot.tmp");
  }

  void addSnapshot(SnapshotHeader header, long nowNanos) throws IOException {
    Path path = getSnapshotPath(header.getName());
    Files.move(getTemporaryPath(), path, StandardCopyOption.ATOMIC_MOVE);
    snapshotsByName.put(header.getName(), new SavedSnapshot(path, header, nowNanos));
  }

  void deleteFiles() throws IOException {
    closeSubscription();
    deleteDirectory(directory);
  }

  void closeSubscription() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }

  private Path getSnapshotPath(String name) {
    return directory.resolve(name + SNAPSHOT_SUFFIX);
  }

  private static @Nullable SnapshotHeader findHeader(Path path, long maxRecordBytes) {
    try (RecordFile.Reader reader = new RecordFile.Reader(path, maxRecordBytes)) {
      return SnapshotHeader.parseFrom(reader.readRecord());
    } catch (IOException _) {
      return null;
    }
  }
}
