package io.yardmaster.resultcache.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Gauge;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.store.CacheEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which logs and snapshots are written, within the {@link WriteBudget}. Confined to the
 * thread of {@link DiskCache}.
 */
final class CacheSaver {
  /** For a partition whose log has exceeded the budget. */
  private static final Duration LOG_BACKOFF = Duration.ofMinutes(5);

  /** For one with a gap, which may have the next before its snapshots are written again. */
  private static final Duration GAP_BACKOFF = Duration.ofSeconds(10);

  private static final double LOG_BYTES_DECAY = 0.8;

  /** A step that may fail with the disk. */
  interface Task {
    void run() throws IOException;
  }

  private final CacheEnvironment environment;
  private final DiskContext context;
  private final CacheDirectory directory;
  private final Consumer<Task> taskRunner;
  private final DeltaSource deltas;
  private final Budget memory;
  private final WriteBudget budget;
  private final Map<Long, Long> backoffEndsByPartitionId = new HashMap<>();
  private final Queue<Snapshot> dueSnapshots = new ArrayDeque<>();
  private @Nullable SnapshotWriter writer;
  private boolean isStopping;

  /** {@code taskRunner} runs a task on the thread of {@link DiskCache}. */
  CacheSaver(
      CacheEnvironment environment,
      DiskContext context,
      CacheDirectory directory,
      Consumer<Task> taskRunner) {
    this.environment = environment;
    this.context = context;
    this.directory = directory;
    this.taskRunner = taskRunner;
    deltas = environment.deltas();
    memory = environment.admission().getMemory(MemoryShare.CACHE_MERGES);
    budget =
        new WriteBudget(
            environment.settings(),
            context.directory(),
            environment.meterRegistry().counter(DiskCache.METRIC_PREFIX + "written_bytes"),
            getNanoTime());
    Gauge.builder(DiskCache.METRIC_PREFIX + "bytes", budget::getUsedBytes)
        .register(environment.meterRegistry());
  }

  /** Lifts the limit on the write rate, and rewrites no snapshot that has a log. */
  void beginStop() {
    isStopping = true;
    backoffEndsByPartitionId.clear();
  }

  /** Deletes the files that are not of the history of {@code image}, which must not lag. */
  void deleteForeignFiles(MetadataImage image) throws IOException {
    ByteString origin = context.computeOrigin(image);
    for (PartitionFiles files : directory.listFiles()) {
      Partition partition = CacheDirectory.findPartition(image, files.getPartitionId());
      if (partition == null || !files.isHistoryOf(partition, origin, deltas)) {
        directory.deleteFiles(files);
      }
    }
  }

  /**
   * Creates and deletes logs for the {@code states} in use, and queues the snapshots that are due.
   *
   * @param followsAll see {@link PartitionFiles#recordUses}
   * @return whether each state that can have a snapshot has one
   */
  boolean planWrites(List<Snapshot> states, boolean followsAll) throws IOException {
    MetadataImage image = environment.newestImage().get();
    long nowNanos = getNanoTime();
    deleteForeignFiles(image);
    backoffEndsByPartitionId.values().removeIf(endNanos -> nowNanos - endNanos > 0);
    List<Snapshot> candidates =
        states.stream().filter(state -> isWorthSaving(state, image)).toList();
    ListMultimap<Long, Snapshot> statesByPartitionId =
        Multimaps.index(candidates, state -> state.key().partitionId());
    for (long partitionId : statesByPartitionId.keySet()) {
      if (directory.findFiles(partitionId) == null) {
        Partition partition = image.getPartition(partitionId);
        long txnId = deltas.findTxnId(partitionId, partition.visibleVersion()).orElse(0);
        directory.createFiles(
            partitionId,
            context.computeOrigin(image),
            DeltaLog.createStamp(partition, txnId),
            nowNanos);
      }
    }

    for (PartitionFiles files : directory.listFiles()) {
      files.recentLogBytes *= LOG_BYTES_DECAY;
      if (files.recordUses(statesByPartitionId.get(files.getPartitionId()), followsAll, nowNanos)) {
        files.deleteOldSegments(
            writer != null && writer.files.equals(files) ? writer.getVersion() : Long.MAX_VALUE,
            nowNanos);
      } else {
        directory.deleteFiles(files);
      }
    }
    measureSpace();

    dueSnapshots.clear();
    candidates.stream()
        .filter(state -> isDue(state, nowNanos))
        .sorted(
            Comparator.comparingDouble((Snapshot state) -> -computeUrgency(state, nowNanos))
                .thenComparingLong(Snapshot::byteCount))
        .forEach(dueSnapshots::add);
    return dueSnapshots.isEmpty() && writer == null;
  }

  /** Requests the deltas that the logs lack. Returns whether all have the newest version. */
  boolean followLogs() {
    MetadataImage image = environment.newestImage().get();
    budget.refillCredit(getNanoTime());
    boolean isCurrent = true;
    for (PartitionFiles files : directory.listFiles()) {
      List<Column> columns = files.isReading ? null : files.subscribeColumns(deltas);
      Partition partition = image.partitions().get(files.getPartitionId());
      long headVersion = files.log.getHead().getVersion();
      if (columns != null && partition != null && partition.visibleVersion() > headVersion) {
        files.isReading = true;
        var _ =
            deltas
                .readDeltas(partition.id(), headVersion, partition.visibleVersion(), columns)
                .thenAccept(
                    read -> taskRunner.accept(() -> appendDeltas(files, read, columns, partition)));
      }
      isCurrent &= !files.isReading;
    }
    return isCurrent;
  }

  /** Writes the due snapshots, until the credit or {@code timeout} ends. */
  void writeSnapshots(Duration timeout) throws IOException {
    long startNanos = getNanoTime();
    while ((isStopping || budget.hasSnapshotCredit())
        && getNanoTime() - startNanos < timeout.toNanos()) {
      if (writer != null) {
        if (!directory.containsFiles(writer.files)
            || writer.writeChunk(memory, getNanoTime()) != SnapshotWriter.Progress.CONTINUING) {
          writer = null;
        }
      } else if (dueSnapshots.isEmpty()) {
        return;
      } else {
        Snapshot state = dueSnapshots.remove();
        PartitionFiles files = directory.findFiles(state.key().partitionId());
        if (files != null && files.canContinue(state) && isDue(state, getNanoTime())) {
          writer = new SnapshotWriter(files, state, budget);
        }
      }
    }
  }

  void deleteAllFiles() throws IOException {
    writer = null;
    dueSnapshots.clear();
    directory.deleteAllFiles();
    measureSpace();
  }

  private boolean isWorthSaving(Snapshot state, MetadataImage image) {
    Partition partition = CacheDirectory.findPartition(image, state.key().partitionId());
    return partition != null
        && partition.rowCount() >= environment.settings().get(DiskSettings.MIN_ROW_COUNT)
        && state.workingBytes() <= memory.getLimit() / 2
        && !backoffEndsByPartitionId.containsKey(partition.id());
  }

  private boolean isDue(Snapshot state, long nowNanos) {
    double urgency = computeUrgency(state, nowNanos);
    return (isStopping ? Double.isInfinite(urgency) : urgency >= 1)
        && budget.hasSpaceForSnapshot(state.byteCount());
  }

  private double computeUrgency(Snapshot state, long nowNanos) {
    return requireNonNull(directory.findFiles(state.key().partitionId()))
        .computeUrgency(state, nowNanos);
  }

  private void appendDeltas(
      PartitionFiles files, Optional<List<Delta>> read, List<Column> columns, Partition partition)
      throws IOException {
    files.isReading = false;
    if (!directory.containsFiles(files)) {
      return;
    }
    if (read.isEmpty() || !budget.hasSpace() || !read.get().stream().allMatch(this::fitsLog)) {
      abandonFiles(files, read.isEmpty() ? GAP_BACKOFF : LOG_BACKOFF);
      return;
    }
    long previousBytes = files.log.countBytesAfter(0);
    files.log.appendDeltas(read.get(), columns, partition, getNanoTime());
    long addedBytes = Math.max(0, files.log.countBytesAfter(0) - previousBytes);
    files.recentLogBytes += addedBytes;
    budget.recordLogWrite(addedBytes);
    if (!isStopping && !budget.hasLogCredit()) {
      abandonFiles(
          Collections.max(
              directory.listFiles(), Comparator.comparingDouble(other -> other.recentLogBytes)),
          LOG_BACKOFF);
      budget.resetLogCredit();
    }
  }

  private boolean fitsLog(Delta delta) {
    return delta.removed().getRetainedBytes() + delta.added().getRetainedBytes()
        < Math.min(DiskContext.MAX_DELTA_BYTES, memory.getLimit() / 8);
  }

  private void abandonFiles(PartitionFiles files, Duration backoff) throws IOException {
    backoffEndsByPartitionId.put(files.getPartitionId(), getNanoTime() + backoff.toNanos());
    directory.deleteFiles(files);
  }

  private void measureSpace() {
    budget.setUsedBytes(
        directory.listFiles().stream().mapToLong(PartitionFiles::countBytes).sum()
            + (writer == null ? 0 : writer.getByteCount()));
  }

  private long getNanoTime() {
    return environment.admission().getClock().nanoTime();
  }
}
