package io.yardmaster.metadata.history;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Makes a checkpoint that is written later restore the contents at an earlier moment. A forced
 * recovery can discard the entries in between and use their indexes again, which would make their
 * writes visible to a {@link VersionedStore}.
 */
public final class UndoLoggingStore implements KeyValueStore {
  private static final String UNDO_DIRECTORY = "history-undo";

  private final KeyValueStore store;
  private final List<UndoLog> openLogs = new CopyOnWriteArrayList<>();

  /** The previous value of each key that was written since {@link #openUndoLog}. Thread-safe. */
  public final class UndoLog implements AutoCloseable {
    private final MemoryStore previousValues = new MemoryStore();

    /** Call it after the checkpoint, so that it covers every write in the checkpoint. */
    public void writeTo(Path snapshotDirectory) throws IOException {
      MemoryStore copy = new MemoryStore();
      synchronized (this) {
        copyEntries(previousValues, copy);
      }
      copy.saveCheckpoint(snapshotDirectory.resolve(UNDO_DIRECTORY));
    }

    @Override
    public void close() {
      openLogs.remove(this);
    }

    /** A {@link VersionedStore} reads an empty value as an absent key. */
    private synchronized void recordValue(ByteString key) {
      if (previousValues.get(key) == null) {
        previousValues.putAll(
            Map.of(key, Objects.requireNonNullElse(store.get(key), ByteString.EMPTY)));
      }
    }
  }

  public UndoLoggingStore(KeyValueStore store) {
    this.store = store;
  }

  /** Reverts the later writes in a restored checkpoint. An earlier release wrote no undo log. */
  public static void applyUndoLog(Path snapshotDirectory, KeyValueStore store) throws IOException {
    Path directory = snapshotDirectory.resolve(UNDO_DIRECTORY);
    if (Files.exists(directory)) {
      MemoryStore previousValues = new MemoryStore();
      previousValues.restoreCheckpoint(directory);
      copyEntries(previousValues, store);
    }
  }

  /** Call it on the writing thread. */
  public UndoLog openUndoLog() {
    UndoLog log = new UndoLog();
    openLogs.add(log);
    return log;
  }

  @Override
  public void putAll(Map<ByteString, ByteString> entries) {
    openLogs.forEach(log -> entries.keySet().forEach(log::recordValue));
    store.putAll(entries);
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    return store.get(key);
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> scanPrefix(
      ByteString prefix, ByteString startKey, int limit) {
    return store.scanPrefix(prefix, startKey, limit);
  }

  @Override
  public void saveCheckpoint(Path directory) throws IOException {
    store.saveCheckpoint(directory);
  }

  @Override
  public void restoreCheckpoint(Path directory) throws IOException {
    store.restoreCheckpoint(directory);
  }

  private static void copyEntries(MemoryStore source, KeyValueStore target) {
    target.putAll(
        ImmutableMap.copyOf(
            source.scanPrefix(ByteString.EMPTY, ByteString.EMPTY, Integer.MAX_VALUE)));
  }
}
