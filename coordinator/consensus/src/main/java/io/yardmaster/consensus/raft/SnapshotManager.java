package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.consensus.proto.JournalIdentity;
import io.yardmaster.consensus.storage.DamagedFileException;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.JournalDirectory;
import io.yardmaster.consensus.storage.SnapshotDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to take a snapshot, and saves, verifies and loads them. After each snapshot the
 * library truncates the log up to the previous one. Thread-safe.
 */
final class SnapshotManager {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotManager.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final long NO_INDEX = -1;

  private final JournalStateMachine<?> stateMachine;
  private final RaftMember member;
  private final JournalDirectory directory;
  private final DurableState state;
  private final Consumer<Throwable> fatalErrorHandler;
  private final int maxEntryCount;
  private final long maxEntryBytes;
  private final long maxCatchUpBytes;
  private final FollowerPositions followers = new FollowerPositions();
  private final AtomicLong appliedBytes = new AtomicLong();
  private volatile long damagedSnapshotIndex = NO_INDEX;
  private volatile @Nullable SnapshotMeta savedMeta;
  private volatile CompletableFuture<Void> runningSnapshot =
      CompletableFuture.completedFuture(null);

  SnapshotManager(
      Settings settings,
      JournalStateMachine<?> stateMachine,
      RaftMember member,
      JournalDirectory directory,
      DurableState state,
      Consumer<Throwable> fatalErrorHandler) {
    this.stateMachine = stateMachine;
    this.member = member;
    this.directory = directory;
    this.state = state;
    this.fatalErrorHandler = fatalErrorHandler;
    maxEntryCount = settings.get(ConsensusSettings.SNAPSHOT_ENTRY_COUNT);
    maxEntryBytes = settings.get(ConsensusSettings.SNAPSHOT_ENTRY_BYTES);
    maxCatchUpBytes = settings.get(ConsensusSettings.CATCH_UP_LOG_BYTES);
  }

  FollowerPositions getFollowerPositions() {
    return followers;
  }

  void addAppliedBytes(int entryBytes) {
    appliedBytes.addAndGet(entryBytes);
  }

  /** Call it periodically, from one thread. */
  void startSnapshotIfDue(long appliedIndex) {
    if (runningSnapshot.isDone() && isSnapshotDue(appliedIndex)) {
      runningSnapshot =
          RaftMember.startOperation(member.node()::snapshot)
              .thenRun(this::recordSavedSnapshot)
              .exceptionallyCompose(
                  failure -> {
                    savedMeta = null;
                    logger.warn(
                        "Cannot save a snapshot: {}",
                        YardmasterException.from(failure).getMessage());
                    return CompletableFuture.runAsync(
                        () -> {},
                        CompletableFuture.delayedExecutor(
                            RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS));
                  });
    }
  }

  private boolean isSnapshotDue(long appliedIndex) {
    long snapshotIndex = state.getSnapshotIndex();
    boolean isLogLong =
        appliedIndex - snapshotIndex >= maxEntryCount || appliedBytes.get() >= maxEntryBytes;
    // Truncating entries that a follower still needs would force it to copy another snapshot.
    boolean isLogNeeded =
        followers.isAnyBehind(snapshotIndex) && appliedBytes.get() < maxCatchUpBytes;
    // After a power loss, only a snapshot shows that a removed voter need not be waited for.
    return appliedIndex > snapshotIndex
        && ((isLogLong && !isLogNeeded)
            || snapshotIndex == damagedSnapshotIndex
            || state.haveVotersChangedSinceSnapshot(appliedIndex));
  }

  /** Captures the state on the apply thread, which must be the caller, and writes it on another. */
  void saveSnapshot(SnapshotWriter writer, Closure done) {
    try {
      JournalStateMachine.Snapshot snapshot = stateMachine.captureSnapshot();
      appliedBytes.set(0);
      Thread.ofPlatform()
          .name("journal-snapshot")
          .daemon()
          .start(() -> done.run(writeSnapshot(snapshot, writer)));
    } catch (IOException | RuntimeException e) {
      done.run(convertSaveFailure(e));
    }
  }

  private Status writeSnapshot(JournalStateMachine.Snapshot snapshot, SnapshotWriter writer) {
    try {
      SnapshotDirectory files = new SnapshotDirectory(Path.of(writer.getPath()));
      snapshot.writeTo(files.createStateDirectory());
      files
          .sealFiles(
              writer.getCurrentMeta(),
              state.getCommittedIdentity(),
              getDirectory(state.getSnapshotIndex()),
              stateMachine)
          .forEach(writer::addFile);
      savedMeta = writer.getCurrentMeta();
      return Status.OK();
    } catch (DamagedFileException e) {
      // The live state is damaged. A restart rebuilds it from the previous snapshot and the log.
      fatalErrorHandler.accept(e);
      return convertSaveFailure(e);
    } catch (IOException | RuntimeException e) {
      return convertSaveFailure(e);
    }
  }

  /** Not {@code EIO}, which would stop the member: the log still has everything. */
  private static Status convertSaveFailure(Exception failure) {
    return new Status(RaftError.EINTERNAL, "%s", failure);
  }

  private void recordSavedSnapshot() {
    SnapshotMeta meta = savedMeta;
    try {
      if (meta != null) {
        state.addSnapshot(meta);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Loads the snapshot on the disk at start, or later one that was copied from the leader. */
  void loadSnapshot(SnapshotReader reader) throws IOException {
    SnapshotDirectory files = new SnapshotDirectory(Path.of(reader.getPath()));
    if (member.node().getNodeState() == State.STATE_UNINITIALIZED) {
      stateMachine.loadSnapshot(files.createStateDirectory()); // DiskInspection has verified it.
      return;
    }
    // The library does not close the reader of a copied snapshot, and so would never delete it.
    try (reader) {
      // Its copier fsyncs no subdirectory, and ignores a failed fsync of a file.
      files.syncFiles();
      SnapshotMeta meta = files.verifyFiles();
      files.verifyContents(stateMachine);
      Optional<JournalIdentity> identity = files.readIdentity();
      if (identity.isPresent()) {
        state.commitIdentity(identity.get());
      }
      state.addSnapshot(meta);
      stateMachine.loadSnapshot(files.createStateDirectory());
      appliedBytes.set(0);
      logger.info("Installed the leader's snapshot at index={}", state.getSnapshotIndex());
    }
  }

  /** Reads the whole snapshot. If it is damaged, throws and has it replaced with a new one. */
  void verifySnapshot(long index) {
    try {
      verifyOrReplaceSnapshot(index);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void verifyOrReplaceSnapshot(long index) throws IOException {
    try {
      getDirectory(index).verifyFiles();
      getDirectory(index).verifyContents(stateMachine);
      damagedSnapshotIndex = NO_INDEX;
    } catch (DamagedFileException e) {
      // An older snapshot lacks files because it is being deleted.
      if (directory.findLatestSnapshot().equals(Optional.of(getDirectory(index)))) {
        replaceSnapshot(index, e);
      }
      throw e;
    }
  }

  private void replaceSnapshot(long index, DamagedFileException damage) {
    long replacedIndex = damagedSnapshotIndex;
    if (replacedIndex != NO_INDEX && replacedIndex < index) {
      // The replacement is damaged too, so it links a damaged file of the live state.
      fatalErrorHandler.accept(damage);
      return;
    }
    logger.error("Replacing the snapshot at index={}: {}", index, damage.getMessage());
    damagedSnapshotIndex = index;
    member.appendEmptyEntry();
  }

  private SnapshotDirectory getDirectory(long index) {
    return new SnapshotDirectory(directory.snapshotDirectory(index));
  }
}
