package io.yardmaster.metadata.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A sorted byte map. One thread writes, any thread reads. Only checkpoints are durable. */
public interface KeyValueStore {
  @Nullable ByteString get(ByteString key);

  /** Returns the first {@code limit} entries from {@code startKey} on that have {@code prefix}. */
  List<Map.Entry<ByteString, ByteString>> scanPrefix(
      ByteString prefix, ByteString startKey, int limit);

  /** Stores {@code entries} atomically. An empty value reads as absent, and may delete its key. */
  void putAll(Map<ByteString, ByteString> entries);

  /** Writes the current contents to {@code directory}, which must not exist. Any thread. */
  void saveCheckpoint(Path directory) throws IOException;

  /** Replaces the contents with a checkpoint, which it leaves unchanged. */
  void restoreCheckpoint(Path directory) throws IOException;
}
