package io.yardmaster.ingest.format;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the keys of the objects at one path without decoding them again. A key is first compared
 * with the one that followed its predecessor last time, and else looked up by its bytes.
 *
 * @param <T> what a key stands for
 */
final class JsonKeyCache<T> {
  private static final CharMatcher ESCAPED_CHARACTERS =
      CharMatcher.inRange('\0', '\37').or(CharMatcher.anyOf("\"\\"));

  /** Bounds the cost of colliding keys. */
  private static final int MAX_CHAIN_LENGTH = 4;

  /** The memory that all caches of one load may still take. Further keys are decoded each time. */
  static final class Budget {
    private static final int BYTES_FOR_UNKNOWN_KEYS = 64 * 1024;
    private static final int OVERHEAD_BYTES_PER_KEY = 200;
    private static final int COPIES_PER_KEY = 3;

    private long freeBytes = BYTES_FOR_UNKNOWN_KEYS;

    void addExpectedKey(String name) {
      freeBytes += estimateBytes(name.length());
    }

    private static long estimateBytes(int keyLength) {
      return OVERHEAD_BYTES_PER_KEY + (long) COPIES_PER_KEY * keyLength;
    }
  }

  /** A key as the input spells it. */
  static final class Key<T> {
    final String name;
    final boolean isDeleteMarker;
    final @Nullable T value;
    private final BytePattern bytes;

    /** The key in quotes and its colon. Null if it needs an escape, or is not in the cache. */
    private @Nullable BytePattern spelling;

    private @Nullable Key<T> successor;
    private @Nullable Key<T> nextInChain;

    private Key(String name, BytePattern bytes, @Nullable T value) {
      this.name = name;
      this.bytes = bytes;
      this.value = value;
      isDeleteMarker = InputFields.isDeleteMarker(name);
    }
  }

  private final Budget budget;
  private final Function<String, @Nullable T> resolver;
  private final @Nullable Key<T>[] chains;

  /** Precedes the first key of each object. */
  private final Key<T> start = new Key<>("", BytePattern.of(""), null);

  private long reservedBytes;

  /** {@code resolver} returns null for an unknown key. */
  @SuppressWarnings("unchecked") // Java cannot create a generic array.
  JsonKeyCache(int expectedKeyCount, Budget budget, Function<String, @Nullable T> resolver) {
    this.budget = budget;
    this.resolver = resolver;
    chains = (Key<T>[]) new Key<?>[4 * Integer.highestOneBit(expectedKeyCount + 8)];
  }

  /** Consumes a key and its colon. {@code previous} is null for the first key of an object. */
  Key<T> readKey(JsonScanner scanner, @Nullable Key<T> previous) throws IOException {
    Key<T> predecessor = previous == null ? start : previous;
    Key<T> key = predecessor.successor;
    if (key == null || key.spelling == null || !scanner.trySkipText(key.spelling)) {
      key = lookUpKey(scanner);
      predecessor.successor = key.spelling == null ? null : key;
    }
    return key;
  }

  /** Forgets all keys. The current object must continue without a previous key. */
  void clear() {
    Arrays.fill(chains, null);
    start.successor = null;
    budget.freeBytes += reservedBytes;
    reservedBytes = 0;
  }

  private Key<T> lookUpKey(JsonScanner scanner) throws IOException {
    TextBuffer text = scanner.readKey();
    long hash = 0;
    for (int index = 0; index < text.length; index += Long.BYTES) {
      long word = Words.readWord(text.bytes, index) & Words.maskBytes(text.length - index);
      hash = (hash + word) * 0x9E3779B97F4A7C15L;
    }
    int chainIndex = (int) (hash >>> Long.numberOfLeadingZeros(chains.length - 1L));
    int chainLength = 0;
    for (Key<T> key = chains[chainIndex]; key != null; key = key.nextInChain) {
      if (key.bytes.getLength() == text.length && key.bytes.matchesAt(text.bytes, 0, text.length)) {
        return key;
      }
      chainLength++;
    }
    String name = text.decodeFrom(0);
    Key<T> key =
        new Key<>(
            name, new BytePattern(Arrays.copyOf(text.bytes, text.length)), resolver.apply(name));
    long keyBytes = Budget.estimateBytes(text.length);
    if (chainLength < MAX_CHAIN_LENGTH && keyBytes <= budget.freeBytes) {
      budget.freeBytes -= keyBytes;
      reservedBytes += keyBytes;
      if (ESCAPED_CHARACTERS.matchesNoneOf(name)) {
        key.spelling = BytePattern.of('"' + name + "\":");
      }
      key.nextInChain = chains[chainIndex];
      chains[chainIndex] = key;
    }
    return key;
  }
}
