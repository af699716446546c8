package io.yardmaster.cluster;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.history.KeyValueStore;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.history.UndoLoggingStore;
import io.yardmaster.metadata.history.VersionedStore;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.SettingOverrides;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.metadata.replay.JournalReplay;
import io.yardmaster.metadata.snapshot.SnapshotFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies the journal to this coordinator's image and history store. */
public final class MetadataStateMachine implements JournalStateMachine<AppliedEntry> {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(30);

  private record Waiter(
      Predicate<MetadataImage> condition, CompletableFuture<MetadataImage> future) {
    boolean completeIfSatisfied(MetadataImage image) {
      try {
        return future.isDone() || (condition.test(image) && future.complete(image));
      } catch (RuntimeException e) {
        return future.completeExceptionally(e);
      }
    }
  }

  private final UndoLoggingStore store;
  private final Consumer<Map<String, String>> settingsListener;
  private final ChangeFeed changes = new ChangeFeed();
  private final CatalogHistory catalogHistory = new CatalogHistory();
  private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
  private volatile MetadataImage image = MetadataImage.EMPTY;
  private volatile MetadataImage sampledImage = MetadataImage.EMPTY;
  private volatile ColumnHistory columnHistory = new ColumnHistory(0, /* command= */ null);
  private volatile ReplicaIndex replicaIndex = ReplicaIndex.EMPTY;
  private volatile long maxLevelOneIndex;
  private long sampledIntervalNumber;

  public MetadataStateMachine(KeyValueStore store) {
    this(store, _ -> {});
  }

  /** {@code settingsListener} gets the journaled settings before an image that changes them. */
  public MetadataStateMachine(KeyValueStore store, Consumer<Map<String, String>> settingsListener) {
    this.settingsListener = settingsListener;
    this.store = new UndoLoggingStore(store);
  }

  public ChangeFeed getChanges() {
    return changes;
  }

  public MetadataImage getImage() {
    return image;
  }

  /** Returns the index of {@code pinnedImage}, which it derives from the last one returned. */
  public ReplicaIndex getReplicaIndex(MetadataImage pinnedImage) {
    ReplicaIndex index = replicaIndex.withImage(pinnedImage);
    replicaIndex = index;
    return index;
  }

  /**
   * Returns the image after the first entry of the latest {@link #SAMPLE_INTERVAL}. Entries carry
   * the master's time, so all members sample the same journal indexes.
   */
  MetadataImage getSampledImage() {
    return sampledImage;
  }

  /**
   * Returns the history as of {@code pinnedImage}, which is the current image or an earlier one.
   */
  public TransactionStore getTransactionStore(MetadataImage pinnedImage) {
    return new TransactionStore(new VersionedStore(store, pinnedImage.journalIndex()), pinnedImage);
  }

  /**
   * Returns an upper bound of the journal indexes that were applied at feature level 1. It is exact
   * unless this member learned of the raise from a snapshot.
   */
  public long getMaxLevelOneIndex() {
    return maxLevelOneIndex;
  }

  CatalogHistory getCatalogHistory() {
    return catalogHistory;
  }

  ColumnHistory getColumnHistory() {
    return columnHistory;
  }

  /** Returns the first image that satisfies {@code condition}. Complete the future to give up. */
  CompletableFuture<MetadataImage> awaitImage(Predicate<MetadataImage> condition) {
    Waiter waiter = new Waiter(condition, new CompletableFuture<>());
    if (!waiter.completeIfSatisfied(image)) {
      waiters.add(waiter);
      // An entry may have been applied between the first check and the insertion.
      waiter.completeIfSatisfied(image);
    }
    return waiter.future();
  }

  @Override
  public AppliedEntry apply(long index, long term, ByteBuffer entry) {
    try {
      JournalEntry parsedEntry = JournalEntry.parseFrom(entry);
      AppliedEntry applied = JournalReplay.applyEntry(image, store, index, term, parsedEntry);
      long intervalNumber = parsedEntry.getTimeMillis() / SAMPLE_INTERVAL.toMillis();
      if (intervalNumber != sampledIntervalNumber) {
        sampledIntervalNumber = intervalNumber;
        sampledImage = applied.image();
      }
      if (!applied.versionChanges().isEmpty()) {
        changes.onVisible(applied.versionChanges());
      }
      for (int i = 0; i < applied.outcomes().size(); i++) {
        Command command = parsedEntry.getRecords(i).getCommand().getCommand();
        if (command.hasAlterTable() && applied.outcomes().get(i).getErrorCode().isEmpty()) {
          appendColumnHistory(index, command.getAlterTable());
        }
      }
      publishImage(applied.image());
      return applied;
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("Malformed journal entry at index=" + index, e);
    }
  }

  @Override
  public Snapshot captureSnapshot() {
    MetadataImage capturedImage = image;
    UndoLoggingStore.UndoLog undoLog = store.openUndoLog();
    return directory -> {
      try (undoLog) {
        SnapshotFiles.writeSnapshot(directory, capturedImage, store);
        undoLog.writeTo(directory);
      }
    };
  }

  @Override
  public void loadSnapshot(Path directory) throws IOException {
    MetadataImage snapshotImage = SnapshotFiles.readSnapshot(directory, store);
    appendColumnHistory(snapshotImage.journalIndex(), /* command= */ null);
    publishImage(snapshotImage);
  }

  @Override
  public boolean isCheckedOnRead(Path file) {
    return RocksDbStore.isTableFile(file);
  }

  @Override
  public Optional<String> findDamage(Path file) throws IOException {
    return RocksDbStore.findDamage(file);
  }

  @Override
  public boolean supportsJournalIdentity() {
    return image.supports(Feature.JOURNAL_IDENTITY);
  }

  @Override
  public int getFormatVersion() {
    return image.featureLevel();
  }

  @Override
  public int getMaxFormatVersion() {
    return FeatureLevel.HIGHEST;
  }

  private void appendColumnHistory(long journalIndex, Command.@Nullable AlterTable command) {
    ColumnHistory end = columnHistory.appendEntry(journalIndex, command);
    columnHistory = end;
  }

  private void publishImage(MetadataImage newImage) {
    if (image.featureLevel() == FeatureLevel.LOWEST) {
      maxLevelOneIndex = newImage.journalIndex();
    }
    SettingOverrides overrides = newImage.cluster().getSettingOverrides();
    if (!overrides.equals(image.cluster().getSettingOverrides())) {
      settingsListener.accept(overrides.getSettingsMap());
    }
    catalogHistory.addImage(newImage);
    image = newImage;
    waiters.removeIf(waiter -> waiter.completeIfSatisfied(newImage));
  }
}
