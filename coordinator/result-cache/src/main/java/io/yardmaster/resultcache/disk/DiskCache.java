package io.yardmaster.resultcache.disk;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import com.google.common.collect.Collections2;
import io.micrometer.core.instrument.Counter;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.store.CacheEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the states of a result cache in the background, and restores those of the previous process
 * when queries ask for them. Thread-safe, and never blocks.
 *
 * <p>Each snapshot is restored at most once, so a state that proves wrong or depleted is scanned.
 */
public final class DiskCache {
  static final String METRIC_PREFIX = "yardmaster.query.result_cache.disk_";

  private static final Logger logger = LoggerFactory.getLogger(DiskCache.class);

  /** A kill loses the deltas of this long, and with them the partitions that they changed. */
  private static final Duration STEP_INTERVAL = Duration.ofMillis(250);

  private static final int STEPS_PER_PLAN = 8;

  /** For this long after the start, the logs also go on for the snapshots that are not restored. */
  private static final Duration RECOVERY_DURATION = Duration.ofMinutes(6);

  private static final Duration ERROR_BACKOFF = Duration.ofMinutes(5);
  private static final Duration MAX_STOP_DURATION = Duration.ofSeconds(10);

  /** For the last loads of coordinators that stop at the same time. */
  private static final Duration MAX_STOP_WAIT_FOR_LOADS = Duration.ofSeconds(2);

  /** The states in memory. */
  public interface StateSource {
    /** Returns those that queries use. */
    List<Snapshot> listStates();

    /** Starts to advance them to the newest versions. */
    void refreshStates();
  }

  private final CacheEnvironment environment;
  private final DiskContext context;
  private final StateSource source;
  private final EventLoop clock;
  private final CacheDirectory directory;
  private final CacheSaver saver;
  private final long startNanos;
  private final Counter restores;
  private final Counter failedRestores;

  /** The snapshots of the previous process that no query has asked for, with their columns. */
  private final Map<Snapshot.Key, List<Column>> restorableColumns = new ConcurrentHashMap<>();

  private volatile Map<Snapshot.Key, List<Column>> initialColumns = Map.of();
  private volatile Set<String> initialNames = Set.of();

  private final CompletableFuture<Boolean> stopEnd = new CompletableFuture<>();

  // Confined to the executor.
  private @Nullable CompletableFuture<MetadataImage> readBarrier;
  private boolean hasCurrentImage;
  private boolean wereLogsCurrent;
  private long stepCount;
  private long backoffEndNanos;
  private @Nullable Long stopStartNanos;

  public DiskCache(CacheEnvironment environment, DiskContext context, StateSource source) {
    this.source = source;
    this.environment = environment;
    this.context = context;
    clock = environment.admission().getClock();
    directory = new CacheDirectory(context.directory());
    saver = new CacheSaver(environment, context, directory, this::submitTask);
    startNanos = clock.nanoTime();
    backoffEndNanos = startNanos;
    restores =
        environment.meterRegistry().counter(METRIC_PREFIX + "restores", "result", "restored");
    failedRestores =
        environment.meterRegistry().counter(METRIC_PREFIX + "restores", "result", "failed");
  }

  /** Deletes the files of a coordinator whose cache is turned off. */
  public static void deleteFiles(DiskContext context) {
    try {
      PartitionFiles.deleteDirectory(context.directory());
    } catch (IOException e) {
      logger.warn("Cannot delete the cached results in {}", context.directory(), e);
    }
  }

  /** Reads the directory, and then saves the states until {@link #stop}. */
  public void start() {
    submitTask(this::openDirectory);
    scheduleStep();
  }

  /** Saves what has no snapshot yet, and completes within about 10 s. */
  public CompletableFuture<?> stop() {
    submitTask(
        () -> {
          stopStartNanos = clock.nanoTime();
          saver.beginStop();
          runStep();
        });
    return stopEnd;
  }

  /** Returns the columns of the snapshot that {@link #restoreState} would read, if there is one. */
  public Optional<List<Column>> findRestorableColumns(Snapshot.Key key) {
    return Optional.ofNullable(restorableColumns.get(key));
  }

  /** Like {@link #findRestorableColumns} at the start, if that was in the last minutes. */
  public Optional<List<Column>> findRecentColumns(Snapshot.Key key) {
    return Optional.ofNullable(isRecovering() ? initialColumns.get(key) : null);
  }

  /** Returns whether any partition had a snapshot with this name at the start. */
  public boolean wasSaved(String name) {
    return initialNames.contains(name);
  }

  /** Returns the state at the version of {@code partition}, or fails. */
  public <T> CompletableFuture<T> restoreState(
      String name, Partition partition, StateCodec<T> codec) {
    return CompletableFuture.supplyAsync(
            () -> startRestore(name, partition, codec), context.executor())
        .thenCompose(state -> state)
        .whenComplete(
            (_, failure) -> {
              (failure == null ? restores : failedRestores).increment();
              if (failure != null) {
                logger.debug(
                    "Cannot restore {} of partitionId={}: {}",
                    name,
                    partition.id(),
                    Throwables.getRootCause(failure).toString());
              }
            });
  }

  /** For states that may be wrong. Those that are built later are saved again. */
  public void deleteAllFiles() {
    restorableColumns.clear();
    submitTask(saver::deleteAllFiles);
  }

  private void openDirectory() throws IOException {
    directory.openFiles(startNanos);
    for (PartitionFiles files : directory.listFiles()) {
      // The first loads must find a subscription.
      var _ = files.recordUses(List.of(), /* followsAll= */ true, startNanos);
      var _ = files.subscribeColumns(environment.deltas());
      files
          .getSnapshots()
          .forEach(
              (name, saved) ->
                  restorableColumns.put(
                      new Snapshot.Key(files.getPartitionId(), name),
                      saved.header.getColumnsList()));
    }
    initialColumns = Map.copyOf(restorableColumns);
    initialNames = Set.copyOf(Collections2.transform(initialColumns.keySet(), Snapshot.Key::name));
  }

  private <T> CompletableFuture<T> startRestore(
      String name, Partition partition, StateCodec<T> codec) {
    PartitionFiles files = directory.findFiles(partition.id());
    PartitionFiles.SavedSnapshot saved = files == null ? null : files.getSnapshots().get(name);
    boolean isRestorable = restorableColumns.remove(new Snapshot.Key(partition.id(), name)) != null;
    if (files == null || saved == null || !isRestorable) {
      throw new IllegalStateException("The snapshot has been deleted or restored");
    }
    MetadataImage image = environment.newestImage().get();
    long version = partition.visibleVersion();
    checkState(
        files.isHistoryOf(
                image.getPartition(partition.id()),
                context.computeOrigin(image),
                environment.deltas())
            && saved.header.getVersion() <= version,
        "The snapshot is not of the history of version=%s",
        version);

    long logVersion = Math.min(version, files.log.getHead().getVersion());
    DeltaLog.Reader log = files.log.createReader(saved.header.getVersion());
    CompletableFuture<Optional<List<Delta>>> laterDeltas =
        logVersion == version
            ? completedFuture(Optional.of(List.of()))
            : environment
                .deltas()
                .readDeltas(partition.id(), logVersion, version, saved.header.getColumnsList());
    return laterDeltas.thenApplyAsync(
        deltas ->
            SnapshotRestore.readState(
                saved,
                log,
                logVersion,
                deltas.orElseThrow(
                    () -> new IllegalStateException("There is a gap after version=" + logVersion)),
                codec,
                environment.admission().getMemory(MemoryShare.CACHE_MERGES)),
        environment.buildExecutor());
  }

  private void scheduleStep() {
    clock.schedule(
        STEP_INTERVAL,
        () ->
            submitTask(
                () -> {
                  if (!stopEnd.isDone()) {
                    scheduleStep();
                    runStep();
                  }
                }));
  }

  private void runStep() throws IOException {
    if (!checkImage() || clock.nanoTime() - backoffEndNanos < 0) {
      if (stopStartNanos != null) {
        stopEnd.complete(true);
      }
      return;
    }
    boolean isSaved = false;
    if (stopStartNanos != null || stepCount++ % STEPS_PER_PLAN == 0) {
      isSaved = saver.planWrites(source.listStates(), /* followsAll= */ isRecovering());
      restorableColumns.keySet().removeIf(key -> !hasSnapshot(key));
    }
    boolean areLogsCurrent = saver.followLogs();
    saver.writeSnapshots(STEP_INTERVAL);
    if (stopStartNanos != null) {
      long stopNanos = clock.nanoTime() - stopStartNanos;
      boolean isQuiet = (areLogsCurrent && wereLogsCurrent) || directory.listFiles().isEmpty();
      boolean awaitsLoads = !isQuiet && stopNanos < MAX_STOP_WAIT_FOR_LOADS.toNanos();
      wereLogsCurrent = areLogsCurrent;
      if ((isSaved && !awaitsLoads) || stopNanos > MAX_STOP_DURATION.toNanos()) {
        stopEnd.complete(true);
      } else if (!isSaved) {
        source.refreshStates(); // A new log continues only the states of its own version.
      }
    }
  }

  private boolean isRecovering() {
    return clock.nanoTime() - startNanos < RECOVERY_DURATION.toNanos();
  }

  private boolean hasSnapshot(Snapshot.Key key) {
    PartitionFiles files = directory.findFiles(key.partitionId());
    return files != null && files.getSnapshots().containsKey(key.name());
  }

  /** An image that lags lacks the newest partitions and versions, whose files would be deleted. */
  private boolean checkImage() {
    if (!hasCurrentImage) {
      if (readBarrier == null || readBarrier.isCompletedExceptionally()) {
        readBarrier = context.readBarrier().get();
      }
      hasCurrentImage = readBarrier.state() == CompletableFuture.State.SUCCESS;
    }
    return hasCurrentImage;
  }

  /** After any failure the files may be inconsistent with their objects, or fill the disk. */
  private void submitTask(CacheSaver.Task task) {
    try {
      context
          .executor()
          .execute(
              () -> {
                try {
                  task.run();
                } catch (IOException | RuntimeException e) {
                  handleFailure(e);
                }
              });
    } catch (RejectedExecutionException _) {
      stopEnd.complete(true); // The coordinator has stopped.
    }
  }

  private void handleFailure(Exception failure) {
    logger.warn(
        "Cannot save cached results in {}, and will try again after {}",
        context.directory(),
        ERROR_BACKOFF,
        failure);
    backoffEndNanos = clock.nanoTime() + ERROR_BACKOFF.toNanos();
    restorableColumns.clear();
    try {
      saver.deleteAllFiles();
    } catch (IOException e) {
      logger.warn("Cannot delete the cached results in {}", context.directory(), e);
    }
  }
}
