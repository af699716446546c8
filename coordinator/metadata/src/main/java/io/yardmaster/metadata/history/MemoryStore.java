package io.yardmaster.metadata.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A {@link KeyValueStore} for one thread, as in the simulator and the warm-up of the master. */
public final class MemoryStore implements KeyValueStore {
  private static final String CHECKPOINT_FILE = "entries";

  private final NavigableMap<ByteString, ByteString> entries =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  @Override
  public @Nullable ByteString get(ByteString key) {
    return entries.get(key);
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> scanPrefix(
      ByteString prefix, ByteString startKey, int limit) {
    return entries.tailMap(startKey).entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(prefix))
        .limit(limit)
        .map(Map.Entry::copyOf)
        .toList();
  }

  @Override
  public void putAll(Map<ByteString, ByteString> newEntries) {
    entries.putAll(newEntries);
  }

  @Override
  public void saveCheckpoint(Path directory) throws IOException {
    try (OutputStream file =
        Files.newOutputStream(Files.createDirectory(directory).resolve(CHECKPOINT_FILE))) {
      CodedOutputStream output = CodedOutputStream.newInstance(file);
      for (Map.Entry<ByteString, ByteString> entry : entries.entrySet()) {
        output.writeBytesNoTag(entry.getKey());
        output.writeBytesNoTag(entry.getValue());
      }
      output.flush();
    }
  }

  @Override
  public void restoreCheckpoint(Path directory) throws IOException {
    entries.clear();
    CodedInputStream input =
        CodedInputStream.newInstance(Files.readAllBytes(directory.resolve(CHECKPOINT_FILE)));
    while (!input.isAtEnd()) {
      entries.put(input.readBytes(), input.readBytes());
    }
  }
}
