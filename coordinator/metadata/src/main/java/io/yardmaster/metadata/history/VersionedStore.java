package io.yardmaster.metadata.history;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.yardmaster.metadata.proto.HistoryValue;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view of a {@link KeyValueStore} at one journal index, with a buffer for the next entry's
 * writes.
 *
 * <p>Each value carries the index that wrote it, and a view ignores later ones. So a reader always
 * agrees with its image, and a checkpoint can be taken at any time after the snapshot's index
 * without pausing replay.
 */
public final class VersionedStore {
  private static final int ENTRIES_PER_PAGE = 1_000;

  private enum WriteMode {
    APPEND,
    OVERWRITE,
    REPLACE_IN_ALL_VIEWS,
    DELETE
  }

  private record Write(ByteString content, WriteMode mode) {}

  private final KeyValueStore store;
  private final long journalIndex;
  private final Map<ByteString, Write> bufferedWrites = new LinkedHashMap<>();
  private final List<ByteString> unhashedKeys = new ArrayList<>();

  public VersionedStore(KeyValueStore store, long journalIndex) {
    this.store = store;
    this.journalIndex = journalIndex;
  }

  /** Stores the buffered writes as those of the entry at {@code writeIndex}. */
  public void flush(long writeIndex) {
    Map<ByteString, ByteString> values = LinkedHashMap.newLinkedHashMap(bufferedWrites.size());
    bufferedWrites.forEach((key, write) -> values.put(key, encodeValue(key, write, writeIndex)));
    if (!values.isEmpty()) {
      store.putAll(values);
      bufferedWrites.clear();
      unhashedKeys.clear();
    }
  }

  /**
   * Returns the sum of the hashes of the writes since the last call whose key starts with {@code
   * keyKind}.
   */
  long hashNewWrites(byte keyKind) {
    long sum = 0;
    for (ByteString key : unhashedKeys) {
      if (key.byteAt(0) == keyKind) {
        ByteString content = requireNonNull(bufferedWrites.get(key)).content();
        sum +=
            Hashing.farmHashFingerprint64().hashBytes(key.concat(content).toByteArray()).asLong();
      }
    }
    unhashedKeys.clear();
    return sum;
  }

  void put(ByteString key, MessageLite value) {
    bufferWrite(key, value.toByteString(), WriteMode.APPEND);
  }

  /** Like {@link #put}, without its read of the store. No earlier view may read {@code key}. */
  void overwrite(ByteString key, MessageLite value) {
    bufferWrite(key, value.toByteString(), WriteMode.OVERWRITE);
  }

  /** Replaces every version of {@code key}, for earlier views too. */
  void replaceInAllViews(ByteString key, MessageLite value) {
    bufferWrite(key, value.toByteString(), WriteMode.REPLACE_IN_ALL_VIEWS);
  }

  /** Deletes {@code key}, for earlier views too. Until the flush it reads as an empty message. */
  void delete(ByteString key) {
    bufferWrite(key, ByteString.EMPTY, WriteMode.DELETE);
  }

  private void bufferWrite(ByteString key, ByteString content, WriteMode mode) {
    bufferedWrites.put(key, new Write(content, mode));
    unhashedKeys.add(key);
  }

  private ByteString encodeValue(ByteString key, Write write, long writeIndex) {
    if (write.mode() == WriteMode.DELETE) {
      return ByteString.EMPTY;
    }
    return HistoryValue.newBuilder()
        .addAllVersions(
            write.mode() == WriteMode.APPEND ? getVisibleVersions(store.get(key)) : List.of())
        .addVersions(
            HistoryValue.Version.newBuilder()
                .setJournalIndex(write.mode() == WriteMode.REPLACE_IN_ALL_VIEWS ? 0 : writeIndex)
                .setContent(write.content()))
        .build()
        .toByteString();
  }

  <T> Optional<T> find(ByteString key, Parser<T> parser) {
    return Optional.ofNullable(bufferedWrites.get(key))
        .map(Write::content)
        .or(() -> findVisibleContent(store.get(key)))
        .map(content -> parse(content, parser));
  }

  /** Returns each value of {@code key} by the journal index that wrote it. */
  <T> NavigableMap<Long, T> findVersions(ByteString key, Parser<T> parser) {
    NavigableMap<Long, T> versions = new TreeMap<>();
    for (HistoryValue.Version version : getVisibleVersions(store.get(key))) {
      versions.put(version.getJournalIndex(), parse(version.getContent(), parser));
    }
    Write buffered = bufferedWrites.get(key);
    if (buffered != null) {
      versions.put(journalIndex + 1, parse(buffered.content(), parser));
    }
    return versions;
  }

  /** Scans flushed values only, lazily and in pages. */
  <T> Stream<T> scanPrefix(ByteString prefix, ByteString startKey, Parser<T> parser) {
    return Stream.iterate(
            store.scanPrefix(prefix, startKey, ENTRIES_PER_PAGE),
            page -> !page.isEmpty(),
            page ->
                store.scanPrefix(prefix, getSuccessor(page.getLast().getKey()), ENTRIES_PER_PAGE))
        .flatMap(List::stream)
        .flatMap(entry -> findVisibleContent(entry.getValue()).stream())
        .map(content -> parse(content, parser));
  }

  /** Returns the lowest key above {@code key}. */
  static ByteString getSuccessor(ByteString key) {
    return key.concat(ByteString.copyFrom(new byte[1]));
  }

  private Optional<ByteString> findVisibleContent(@Nullable ByteString value) {
    List<HistoryValue.Version> versions = getVisibleVersions(value);
    return versions.isEmpty() ? Optional.empty() : Optional.of(versions.getLast().getContent());
  }

  private List<HistoryValue.Version> getVisibleVersions(@Nullable ByteString value) {
    if (value == null) {
      return List.of();
    }
    return parse(value, HistoryValue.parser()).getVersionsList().stream()
        .filter(version -> version.getJournalIndex() <= journalIndex)
        .toList();
  }

  private static <T> T parse(ByteString content, Parser<T> parser) {
    try {
      return parser.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("The label index holds a malformed value", e);
    }
  }
}
